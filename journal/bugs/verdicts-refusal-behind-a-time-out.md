# Under `srd`, a routine refusal behind a time-out takes an `abort`'s excuse away

State: fixed

Foreseen by the author of [the rule](../named-aborts.md), before any release had it. It is a false violation.

A sender has two requests out, retries refusals, and aborts on a time-out. One request times out, and the other is refused before the `abort` runs.

**Cause.** An `abort` goes by its queue pair's latest error. An `srd` queue pair works on behind a time-out, so its latest error need have no part in the `abort`.

**Options.** Only the last was built.

| rule | verdict |
|---|---|
| A bit for each request: it was posted before the strike. | It does not mend the case. The sender can retry an older refusal after the strike, before it polls the time-out. |
| The same, but before the time-out was polled. | A second sender, or the peer with its credits, still takes the excuse away. Polls would write shared state. |
| A refusal counts once it is polled. | A false `safe`: a retry is refused, nobody polls, and a timer gives up. |
| No refusal counts against a name. | A false `safe` for a sender that retries the time-out and gives up on the refusal. |
| No refusal counts against an `abort` that the code shows to answer the time-out. | Built, and taken out again. |

**The attempt.** 5b9ddcc3 added a pass that found the aborts to which only the time-out leads. It mended the plain case, but not one whose news comes by a packet, or that has a second sender.
Both engines took the pass's answer, so 2,000 random variants agreed. A tester (a model) then read it, and had four false `safe`s within ten minutes: among them a sender that asks its peer what arrived, a flush that a `close` caused, and an `abort` that names another lane.
Each needed a further special case, and nobody could say that they were the last. So the pass was reverted. No release had it.

Ending the run with `assume(status != RETRY_EXC);` avoids the bug.

**Tests.** tests/cli/test_late_refusals.py, and tests/litmus/abort-answers-a-refusal-behind-a-time-out.ring, which has the tester's cases.
