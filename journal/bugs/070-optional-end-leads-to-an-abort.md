# An end that need never come led to an `abort` that hid a hang

State: partly fixed; the rest: open

Found by the author of [stated intent](../stated-intent.md) (a model), by attacking its argument. 0.6.0 has it too.

**How it showed.** A fault kills a lane. An operator, which is a process, may idle for ever or end. Only once it has ended is a watchdog sure to give up. The variant was `safe`.

**Cause.** While an end or a message is owed, any one is a way out, and the rest is judged behind it. That assumes that a stuck state stays stuck. Behind the operator's end, every fair run is cut, so no state there is.

**Fix.** Beside an avoidable end, each goal is asked for in each state (`optional-end-leads-to-no-abort-that-rescues-a-goal.ring`). So is a stream or process whose `exempt` reads a word, which covers a real shutdown.

**Left.** A stream or process with no such line. To ask for each by itself would make every state walk to the end of each process, which is the whole run, and a proof for any length could not do it.
Not tried: ask only in states whose tally permits an `abort`, and only where runs are not finite. `test_a_process_that_need_never_end_leads_to_no_abort_that_rescues_a_stream` is expected to fail.
