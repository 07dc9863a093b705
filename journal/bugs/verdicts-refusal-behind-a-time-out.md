# Under `srd`, a routine refusal behind a time-out took an `abort`'s excuse away

State: partly fixed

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
| No refusal counts against an `abort` that the code shows to answer the time-out. | Chosen. |

**Fix.** `passes/time_out_aborts.cc` states the rule. Where it cannot show that the `abort` answers the failure, refusals count as before.
It adds nothing to a state and changes no step of the fabric, so it needs no pulled event. Both engines take the pass's answer, so only litmus tests check the pass itself.

**What is left.** Refusals still count where the pass cannot follow the news of the time-out:

- it comes by a packet, through two flags, or in a word that is no `bool`;
- a thread reads `failed` or the flag only after other waits, while some thread goes on;
- the thread fails over, and another thread also sends on the failed queue pair, or the failover picks from an array;
- another thread has a `close` of it that does not answer the failure.

Ending the run with `assume(status != RETRY_EXC);` avoids those.

**Tests.** In tests/litmus: `abort-on-a-time-out-ahead-of-a-refusal`, `abort-answers-an-srd-time-out` and `abort-answers-a-failed-srd-lane`. `scripts/compare --refusals` aims at it.
