# An endless bound made a hang that 45 places end

State: partly fixed

Found by a tester (a model).

A loop ended only if a write stayed unplaced behind 45 others, and could add any number more. It was `stuck` with no bound stated, and `safe` with `unplaced = 120`.
A hang in which an endless bound waits was confirmed with about 32 places, and then shipped.

Before it ships, the seeded runs that starve a queue now look for progress from the stuck state, with 255 places. What they find is a real way out, so they take no true hang away.
The variant is now `incomplete`, as every other with an endless bound and no violation.

- A depth-first search of 5,000 states with that room found nothing: it placed the first write at once, and never came back to that choice.
- The runs found nothing either at first. They drained a queue only if no other step was enabled, and a thread that spins always has one. A thread whose guard was just false no longer counts.

A hang beside a heartbeat takes up to 2 s longer. Test: `test_an_endless_bound_makes_no_hang_that_a_long_queue_ends` in `tests/cli/test_first_wait.py`.

**What is left.** A way out that needs more than 255 places, or more than 32 and a schedule that the runs miss.
