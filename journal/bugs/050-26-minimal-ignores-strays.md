# A trace was `minimal` though a stray gives a shorter one

State: fixed

**Found by** a tester of the lists of promises and bugs (a model).

**How it showed.** An assertion at depth 30 was `minimal`, and a retransmitted add broke an invariant at depth 9.

**Cause.** Only a round with no violation asked whether a reset had met strays.

**Fix.** A job that has a violation follows them too, up to its depth. That search may have a million states, or 16 times those of the first, since strays can multiply states by 200 and the violation is already shown. If it is cut short, or any search met a stray or an Arm load that the model cannot follow, `minimal` is false and `doubt` is `left_out_runs`. Chosen steps follow them likewise.

A search with strays pulls no steps, so its depths count smaller steps. `minimal` compares the depths that the tool would report. The first fix kept the still smaller steps of a search for hangs, and a tester (a model) showed that it missed a violation for that.

`test_a_trace_needs_numbers_that_fit` demanded `minimal` of three variants whose searches come to runs that are not followed. It now demands that doubt of them.

**Cost.** One more search for a violating variant whose reset can meet a stray.

**Test.** `test_a_stray_gives_the_shortest_violation` in `tests/cli/test_open_runs.py`.
