# A ring that was dead on every schedule was `safe` beside a live one

State: fixed

Found by a tester of 0.4.0 (a model). One of two endless rings got no credit after its first message.

**Cause.** Any one `progress` kept a state from being `stuck`.

**Fix.** The statements form goals: one for each thread, and one for each name in `progress(NAME)`. `stuck` is asked for each goal that still has a thread, and as before for any progress at all.

| choice | why |
|---|---|
| Goals are judged only once no message or end of a process is owed. | A goal that is out of reach stays so. Asking earlier finds nothing more, and would search through all the finite work each time. |
| The end of one of a goal's threads is a way. | "All have ended" could need threads of several teams, which are searched alone. The state after that end is judged in its turn. |
| The old question stays. | Without it, a variant whose threads all return after an error would have become `safe`. |
| A statement behind `await (false)` is owed, and one inside `if (false)` is not. | Goals are found before constants are folded. After that, the first is gone too, and its thread would owe nothing. |
| A goal has a coverage point, which its statements reach. | Both engines then tell a way as they did for any progress, and no state has a new bit. |

**Cost.** No state is added. With k goals, and k above 1, each quiet state takes k + 1 walks where it took one. A variant with one goal is searched as before.

**Outside the rule.** An excused `abort` is a way [only for its own thread's goals](verdicts-live-ring-may-abort-beside-a-dead-one.md). A thread that serves several lanes with one bare `progress` has one goal.

**Tests.** `progress-of-each-thread`, `progress-of-a-standby` and `progress-of-each-lane` in `tests/litmus`, `test_a_message_names_who_is_to_blame`, and a third of `scripts/compare --excuses`.
One test of a proof for any length had a watchdog whose `progress` idles until a fault, and now names a goal.
