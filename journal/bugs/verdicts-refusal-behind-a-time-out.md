# Under `srd`, a routine refusal behind a time-out takes an `abort`'s excuse away

State: fixed

Foreseen by the author of [the rule](../named-aborts.md), before any release had it. It is a false violation.

A sender has two requests out, retries refusals, and aborts on a time-out. One request times out, and the other is refused before the `abort` runs.

**Cause.** An `abort` goes by its queue pair's latest error. An `srd` queue pair works on behind a time-out, so its latest error need have no part in the `abort`.

**Options.** These came first. Only the last was built.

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

**The fix** asks the runs, and not the code. The searches keep the old rule, so no reduction changed. A trace whose `abort` lacks its excuse only for such refusals is then judged on the literal fabric, where a refusal can be *forgiven*: its notice arrives, and it completes with `OK`.

| once it is forgiven | verdict |
|---|---|
| No run with the trace's faults gives up. | The violation stands. All the tester's cases are of this kind. |
| Every fair run gives up, and so it does if the request is refused or never answered. That holds for each such refusal of the variant. | `safe`, by a literal search that blames none of them. It covers the plain case, a second sender and news by a packet. |
| Anything else, or over 500,000 literal states. | `incomplete`, with the cause `maybe_excused` and the remedy. A real violation that the literal search meets is reported instead. |

Three guesses were wrong:

- *It is enough that the `abort` is also reached without the refusal.* A timer that can fire early does that, beside a retry that never works.
- *It is enough that every forgiven run gives up.* A tester (a model) named a loop that breaks at a refusal, and aborts at its one exit. Forgiven, it delivers everything first. So the request must also be free to stay unanswered. The price is that a sender which drains its queue before the `abort` is undecided.
- *The forgiven runs may use the faults that are left.* Then a second time-out reaches the same `abort`, and a true violation is undecided.

**Tests.** tests/cli/test_late_refusals.py, and tests/litmus/abort-answers-a-refusal-behind-a-time-out.ring, which has the tester's cases.
