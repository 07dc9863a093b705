# A standby that forgot to take over owed nothing

State: fixed

**Found by** a tester of the rules (a model).

**How it showed.** A standby with `var active: bool = false`, whose `active = true` was missing, was `safe` after the primary's crash. So was one that forgot to change its `lane`, and a lane whose routine forgot its `return true`. 0.5.0 rightly says `stuck`, so the fixes of [21](050-21-dead-hosts-stream-stays-owed.md) and [22](050-22-switched-off-lane-is-a-goal.md) caused it.

**Cause.** Streams were excused by the settled constants and by ranges, to both of which a variable that nothing moves is a constant. Goals and endless processes were guarded against that, each in its own way, and only within a wait.

**Fix.** One function, `settled_for_duties`, now gives the code by which all three are decided. In it, a variable or result that only ever gets one literal can have any value, from the thread's first step or loop on. The code that is searched is settled alike in every thread.

**Cost.** A correct variant that names its one stream by such a variable, beside a host that crashes, is `stuck` as in 0.5.0; a `const` mends that. Time was not measured.

**Test.** `tests/litmus/standby-that-forgets-to-take-over-owes-its-stream.ring`, and two more rows of `variable-that-nothing-moves-excuses-no-hang.ring`. Six rows failed before the fix.

I first meant such a variable to be state everywhere. But `var off: bool = false; if (off) { ... }` at the top of a thread is how the rewriting test adds dead code, and before its first step a thread has seen nothing that could move the variable.

**A tester of this fix** (a model) showed that a copy of such a variable, made at the top of the thread, was still a constant. The opening now ends at the first copy (`A_COPY`).

The same tester showed that a standby whose variable starts at a `param`, a `const` or its thread's index still owed only what that value selects. Now [each `var` is state](050-22-switched-off-lane-is-a-goal.md), and the exception for the top of a thread is gone.
A `var` that a statement sets can select any stream that its type allows, too, so a standby that moves to the wrong lane owes the right one. The last four rows of the test failed before that.
A correct receiver with `var me: 0..1 = i;` is `stuck` beside a crash, as in 0.5.0. The violation says to make that a `const`.

**Left.** A standby whose lane is a routine's own parameter, which nothing sets, owes only that lane. That is the text of bug 21's `hand_over(me)`. [Bug 22](050-22-switched-off-lane-is-a-goal.md) has the expected failure for arguments.

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: only an `exempt` lifts a duty. No crash excuses a stream by itself (`tests/cli/test_exempt.py`).
