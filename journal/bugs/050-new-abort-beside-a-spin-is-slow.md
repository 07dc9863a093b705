# A process's `abort` beside a polling consumer multiplies the states

State: partly fixed; the rest: open

**Found by** a tester of [the rules for `abort`](../when-a-protocol-may-give-up.md#the-rules-as-they-stand) (a model). It is new since 0.5.0.

**How it showed.** A ring of 16 slots and 200 messages went from 25,041 states to 38,527,634. With 64 slots it had no verdict after 60 s, where it had taken 4 s.
The result says that a run can put off an `abort`, which is untrue there, and does not name `fair abort`, which gives the old count.

**Cause.** `find_avoidable_aborts` marks each `abort` of a process, and a thread that spins then switches eager steps off.

**Fix.** A cycle now leaves no doubt if it has no quiet state, or starves a thread whose waits no eager step can change. That ring takes 46,001 states. [The entry of the change that caused it](050-new-probe-in-a-process.md) has the other figures, and a wrong first idea.

**Cost.** The ring still takes about twice the states that it does with `fair abort`.

**Test.** `tests/cli/test_avoidable_aborts.py`.

**Left.** A thread on the way to the `abort` that has a declared timer, a send queue that another polls, or an early test under `arm` can still need every step. A job that is then too large names `fair abort`.
`test_a_timer_that_puts_no_abort_off_keeps_the_eager_steps` is expected to fail. It [replaces a test](../changed-tests/abort-beside-a-spin.md) that never showed this bug.
