# A lease that nobody stops held a longer timer back for ever

State: partly fixed

Found by a tester with protocols from the field (a model). A leader that forgot to step down was `safe`, since its standby could never take over.

**Cause.** A timer waited for a `stop` that no thread could still run.

**Fix.** A timer holds nothing back once each of its holders has left it: by ending, by waiting with no `stop` or `expired` ahead, or by looping or polling with no `stop` ahead. The first fix counted only loops with no exit, until a tester of the fix (a model) hid the bug behind an `abort`. Another hid it in a loop that could renew the lease, so a loop that can go round with no `start` now counts as a wait, unless it is a `for`. Steps at those places are explicit.

**Cost.** None without `outlasts`.

**Test.** `tests/litmus/timer-that-is-left-running-holds-nothing-back.ring`, which fails on 0.5.0.

**What is left.** Whether a `stop` lies ahead is read from the code. A holder that waits for ever before one still holds the longer timer back, which is what `outlasts` claims and what each result assumes. So does one in a `poll` that never returns, if a `start` lies ahead. A `while` that always ends still counts as a wait, which can give a false violation if only a `start` follows.

**Options.** Letting go as soon as no `stop` can follow would blame a holder that steps down and ends. `timer-outlasts-an-earlier-one.ring` with `STOPS=0` is one. It expected `stuck`, and is now `safe`.

A test in `tests/known_issues/test_false_safes.py` is expected to fail for what is left.
