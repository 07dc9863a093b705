# A trace of 0.5.0 did not replay beside a standby that was switched off

State: fixed

**Found by** a tester of the rules (a model).

**How it showed.** A trace that ends in a `final` after a crash was refused, if a `deliver` lay behind an `await` that a parameter closes.

**Cause.** The fix of bug 21 let what follows a closed `await` owe its stream, under the old rules too. So the last state was no longer done.

**Fix.** Under fabric 5 and before, only code that can be reached owes a stream.

**Cost.** None.

**Test.** `OldTraces.KeepTheStreamsThatACrashExcused`, with a trace that 0.5.0 wrote.
