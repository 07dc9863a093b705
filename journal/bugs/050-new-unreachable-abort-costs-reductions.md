# An `abort` that no run can reach switched reductions off

State: fixed

**Found by** the simulator, whose night 140 of `--walks` ran out of time.

**How it showed.** Without pulled steps, `cursor-rewind` with `NO_SKIP` had 95,367 states where it had had 19,790. The job kept closing levels, and no verdict was wrong.

**Cause.** [The new rule](../when-a-protocol-may-give-up.md) made every `abort` of a service avoidable, even one behind an assertion that the parameters make false. Beside an avoidable `abort`, a search for fair runs has no eager steps.
We first suspected the scheduler, and then the logs of errors. But the count was just that of `--without eager-steps`.

**Fix.** An `abort` to which every way leads through such an assertion is not avoidable. A run that goes that way is a violation before it gets there. The job has 19,790 states again, and the night takes 187 of its 690 seconds. The simulator is unchanged.

**Cost.** None.

**Test.** `test_an_abort_behind_a_false_assertion_costs_no_reduction`, and `Simulator.AJobThatBarelyFitsShipsItsViolationWhateverStrikesTheWalk`.
