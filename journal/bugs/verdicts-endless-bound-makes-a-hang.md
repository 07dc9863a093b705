# An endless bound made a hang that 45 places end

State: fixed

Found by a tester (a model).

A loop ended only if a write stayed unplaced behind 45 others, and could add any number more. It was `stuck` with no bound stated, and `safe` with `unplaced = 120`.
A hang in which an endless bound waits was confirmed with about 32 places, and then shipped.

**The first fix** had the seeded runs that starve a queue look for progress from the stuck state, with 255 places. What they find is a real way out, so they take no true hang away.
The variant became `incomplete`, as every other with an endless bound and no violation.

- A depth-first search of 5,000 states with that room found nothing: it placed the first write at once, and never came back to that choice.
- The runs found nothing either at first. They drained a queue only if no other step was enabled, and a thread that spins always has one. A thread whose guard was just false no longer counts.

That cost a hang beside a heartbeat up to 2 s, and still missed a way out that needs 50 places and 24 lucky choices.

**The second fix** replaces those runs with a proof. The hang ships only if [loose runs](../../docs/design/methods.md#default-bounds), which have no queues, make no progress.

| option | why not |
|---|---|
| `incomplete` whenever an endless bound waits | Each deadlock whose thread also watches a heartbeat loses its `stuck`. |
| Ship it if no stuck thread reads what the queue carries | Loses `await (beat == 1 && never)`, and each watchdog. |
| Loose runs from the first stuck state | Loses a lost wake-up: the word still holds the value that is about to be overwritten. |
| **Loose runs from the end of the continuation** | |

The same reading showed a second guess. If a hang's states passed 16 MiB, seeded runs stood in for the rest in telling whether a bound waits. Such a hang is now listed whole, unless loose runs settle it.

Tests: `tests/cli/test_hangs_with_any_room.py`. Its variants with a long way out were `stuck`.
A tester (a model) held loose runs against random real ones, from 72,783 quiet states of 4,000 variants, and found no place that they miss. Each of 13 planted bugs showed within 260 seeds.

**What it costs.** Loose runs know no order. A true hang that rests on the order of values which keep changing, and in which an endless bound waits, is `incomplete` until that bound is stated.
To measure that, 123 true hangs of the test variants each got a heartbeat that their first process reads. 115 stayed violations, six became `incomplete`, one took over 15 s, and one did so before too.
Three of the six waited at a full queue of a stated size, which loose runs now know of. Two rest on a reset that the peer never answers, and one on `quiet()`.
