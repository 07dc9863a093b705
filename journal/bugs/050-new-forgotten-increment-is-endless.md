# A process that forgets to count was taken to be endless

State: fixed

**Found by** a tester of the fix of [bug 15](050-15-bounded-loop-excuses-deadlock.md) (a model). 0.5.0 rightly says `stuck`.

**How it showed.** `var sent: 0..N = 0; while (sent < N) { ...; progress; }` was `safe` without its `sent += 1`. With a shared goal, so was such a process that was dead in an `await`.

**Cause.** `is_endless` took a variable that starts at a literal for a constant. It takes any `progress` for work, even one that another thread serves.

**Fix.** Beside a `progress`, such a variable is state wherever a wait of a process reads it. Its time was not measured. A correct process in `while (running)`, whose flag nothing clears, is `stuck` again, as in 0.5.0; the violation says to make it a `service`.

**Cost.** Not measured.

**Test.** `tests/litmus/variable-that-nothing-moves-excuses-no-hang.ring`.

A count that starts at a parameter or a `const` was still endless, until [each `var` became state](050-22-switched-off-lane-is-a-goal.md) (the row `A_COUNT_FROM_A_CONST`).
That made a new false `safe`, which `test_a_proof_for_any_length_exempts_no_process_that_one_length_holds_to_its_end` caught: a loop that a `var` switches off seemed to be on, and so made its process endless. A process must now be endless both with each `var` as state and with its true value.

**Left.** One of the tester's dead processes stays `safe`: it has a shared goal, and is in a loop that an argument closes. The manual calls that endless. `test_a_process_whose_count_is_an_argument_that_nothing_moves_is_not_endless` is expected to fail.

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: only an `exempt` lifts a duty. No process is endless (`tests/cli/test_exempt.py`).
