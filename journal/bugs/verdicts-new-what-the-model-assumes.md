# Adapters can do things that the model leaves out
State: partly fixed; the rest: open

Found by a reading of the list "What the model assumes" in docs/fabric.md (a model), after [core-06](core-06-executions-that-the-fabric-lacks.md). A ring that only such an execution breaks is `safe`.
The source for duplicates is `duplicate_request` in Linux's rxe driver. Nothing was tried on an adapter.

## Modelled now

| what a responder does under `reuse = same` | litmus test |
|---|---|
| It drops a duplicate read, flush or atomic for which it has no saved result, so the requester times out with no fault. | `duplicate-flush-times-out` |
| It answers a duplicate atomic with the saved result of the stale one, and does not run it. | `duplicate-atomic-gets-a-stale-result` |
| Until it has reset, it takes the packets of a peer that has for duplicates. | `unreset-peer-discards-a-write` |
| What it accepts between its own reset and its peer's uses numbers of the next connection. This was not on the list. | `stale-write-displaces-new-write`, with `DRAIN=1` |
| Once it accepts a new packet in order, it discards no more. The count used to outlive that, which gave false violations. | `accepted-packet-ends-the-duplicates` |

The count of used numbers became one bit, since a word of the model says nothing about how many real packets it takes. A duplicate atomic needs no saved result: its request takes over the stale atomic that
has yet to run. So no value reaches a word that it could not reach before, and no analysis of values needs a new argument. The step stays explicit and commutes with nothing, and a queue pair pulls nothing while the bit is set or an accept could set it.

**The earlier advice was wrong.** Waiting for `drained` before one's own reset does not mend such a ring if the peer resets sooner. `DRAIN=1` expected `safe` and now expects the violation, and `DRAIN=2` is the mended ring.

`simulate` had no late receives, and now always has them: `test_random_runs_have_late_receives`.

**Cost.** Only for a variant that resets under `reuse = same`, which no example and no ring of the nights does. Not measured. These rules made two false `safe`s of their own, by [answered reads](verdicts-new-answered-read-ends-the-duplicates.md) and by [endless discards](verdicts-new-endless-discards-hide-a-hang.md).

The program from before gives the other verdict on each of these tests.

## No bug

- **An `srd` time-out fails one request.** One `loss` is one request. After a link failure any number fail.
- **Only `placement = any` lets a write overtake**, and **a word of a result lands once**. The first is a setting. No source was looked for on the second.
- **`recv` without a pool gives its receive back at once.** That describes the user's code. Code that calls `ibv_post_recv` is written with a pool, whose receives are late.
- **A CPU atomic under `cpu = arm` keeps its order with stores.** Every release has documented that it waits for the store buffer, and rings rely on it. It is weaker than an atomic with acquire and release, and stronger than a relaxed one.
  `Assumes` now says so. A relaxed atomic would be a new statement.

## No longer `safe`

| what | source in rxe |
|---|---|
| A duplicate atomic gets the result of one on another word, or of one that has run. | `find_resource` looks only at the sequence number. |
| A new read or flush takes the response to an old one. | The completer's `check_psn` and `check_ack` look only at the sequence number and the kind of request. |
| A responder resets with a request unacknowledged, and runs its retransmission again. | None was read. It follows from a responder knowing a duplicate only by its number. |
| A needless retransmission of a request that is then acknowledged outlives a reset. | `retransmit_timer` fires whether an acknowledgement is lost or only late. |
| [A write takes an old acknowledgement](verdicts-new-write-takes-an-old-acknowledgement.md). | `check_psn`. |

To follow these runs, values would have to flow between words, and a request would have to keep what it has sent. Instead a search notes when a run comes to where they begin, and a variant with no violation is then
`incomplete`, with the mend in its reason. docs/fabric.md has the rules, under "Strays". They take one bit of state, which a post sets, a step of its own clears, and `drained` waits for. So a ring that waits for `drained` stays
decided, even if its requests were all accepted. A queue pair with that bit pulls nothing.

The first version left the bit out of the three shortcuts for idle ends, in literal, merged and pulled steps. The random variants showed each.

**Cost.** A correct ring that resets under `reuse = same` after it has sent something, and does not wait for `drained`, is `incomplete`. No litmus test, example or ring of the nights is.

**Tests.** tests/cli/test_strays.py, whose undecided rings were all `safe`. `discard-ends-the-duplicates` and `error-leaves-no-strays` are planted bugs for `scripts/compare --aftermaths`.

## Still left out

| what | why |
|---|---|
| A credit on another path outruns EFA's doorbell for a receive. | It has [its own entry](verdicts-new-credit-outruns-efas-doorbell.md), which refutes the rest of the claim that a later store passes a doorbell. |
| Torn words, UC, ranged flushes and host crashes. | The language has no way to say them. |

**Expected to fail.** Copies and old acknowledgements are [now followed](../following-strays.md). For what is left of the cost, `test_an_old_response_that_can_do_no_harm_leaves_a_ring_safe` in tests/known_issues.

Time-outs and dead adapters have [their own entry](050-k6-runs-that-the-model-lacks.md).
