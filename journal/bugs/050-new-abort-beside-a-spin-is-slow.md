# A process's `abort` beside a polling consumer multiplies the states

State: open

**Found by** a tester of [the rules for `abort`](../when-a-protocol-may-give-up.md#the-rules-as-they-stand) (a model). It is new since 0.5.0.

**How it showed.** A ring of 16 slots and 200 messages went from 25,041 states to 38,527,634. With 64 slots it had no verdict after 60 s, where it had taken 4 s.
The result says that a run can put off an `abort`, which is untrue there, and does not name `fair abort`, which gives the old count.

**Cause.** `find_avoidable_aborts` marks each `abort` of a process, and a thread that spins then switches eager steps off.

**Fix.** None yet.

**Test.** `test_an_abort_that_no_run_can_put_off_costs_as_little_as_a_fair_one` is expected to fail.
