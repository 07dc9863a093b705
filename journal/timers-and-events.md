# Ordered timers, and armed queues

**The problem.** Eight cases from public bug reports were to get their true verdicts with no stand-in. Rewritten with the features of 0.5.0, two still could not be said.

| case | needs | now |
|---|---|---|
| armed-queue-is-not-polled-again | events | `tests/field-bugs`. At 8 messages it has 1,598 states. |
| ghost-write-after-failover | ordered timers | `tests/field-bugs`. At 8 writes it has 1,211. |
| log-tail-passes-the-flush | persistent words | `tests/field-bugs`. At 8 entries it has 2,767. |
| stale-handshake-meets-a-rebuilt-queue-pair | named connections | `tests/field-bugs/stale-handshake.ring` |
| busy-completions-starve-the-connects | a fair goal | `tests/starved`. Its flood has no flow control, so it states `notices`. |
| new-leader-ignores-the-last-proposal | `suspects` | `tests/cli`. With heartbeats in its place, the fix was not decided in 3 minutes on three busy cores. |
| loser-of-the-drain-lock-returns-early | nothing | Right as it was. |
| repeated-connect-reply-rewinds-the-window | a stated `depth` | With `depth = 2` the fix is `safe` in 404,807 states. Without it, the search was still raising bounds after a minute. |

None needs `reset` on `srd`, or a first sequence number of its own, so neither was built.

## Events

`ibv_req_notify_cq(3)` gives one event for each call, when a new entry is added. In Linux's rxe, `rxe_req_notify_cq` sets a flag, and `rxe_cq_post` clears it and calls the handler.

| option | verdict |
|---|---|
| Lower it to `has_notice` | That cannot tell a new entry behind an old one, which gives a false `stuck`. |
| Move the old entries into hidden variables | It frees their places early, which hides an `overflow` or a refusal. |
| Fire in each rule that adds an entry | Both engines have many such rules. |
| Count the entries at the arming | Chosen. Only `poll`, `recv` and `reset` must keep the count. |

Events that nobody takes count as one, since a loop that arms and then finds work would pile them up without bound. Solicited events are left out.

## Timers

| option | verdict |
|---|---|
| The long timer waits until the holder has left a `lease` block | That is the stand-in's oracle again. It hides a renewal that is taken up late, which `RENEWS=1` shows to be a real bug. |
| It waits until the short timer has expired | The holder has not yet reacted then, so every fix would fail. |
| It waits for the `stop` of a short timer that started before it | Chosen. |

## Reductions

At first the steps on events claimed to commute with nothing, which was meant to be the safe default. No instruction had ever used it, and the layout of a state crashed on it. They now are two-way tests of the end's completions and notices.
Neither feature has a pulled event: an arming sees how many entries have come, and a timer orders threads that share nothing else. So pulling is off beside both, and dead values beside events. Nobody has worked out what passes these steps on Arm, so that is refused.

At first `start` and `arm` never waited for the store buffer. A tester (a model) got a false `safe` from that, before it was merged: they told another thread of a receive that was still buffered, which the first round of a search assumes nothing can.
They now wait if another thread can tell, and only then, so that a lone poller's `arm` is no fence.

`scripts/compare 0 960 --signals` had one disagreement, which lay in the comparison: it dropped an end's entries while one of them still stood for an event. Each of five planted bugs was caught within 15 seeds.
