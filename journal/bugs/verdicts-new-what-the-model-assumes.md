# Adapters can do things that the model leaves out
State: partly fixed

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

## Still left out

| what | why |
|---|---|
| A duplicate atomic gets the result of one on another word, or of one that has run, as all have under `atomics = ordered`. | That needs a saved result in the state, through which values flow between words. Ranges, dead values and forms would each need a new argument. The duplicate times out instead. |
| A new read or flush takes the response to a stale one, which has its sequence number and no address. A tester of the fabric (a model) found that `Assumes` had lost its phrase for this, which is back. | Values would flow between words in the same way. |
| A responder resets with a request unacknowledged, and runs its retransmission again. | Not attempted: a request keeps no copy of what it has sent. No source was checked. |
| EFA's doorbell is a posted write, which a later store may pass on x86 too. | Not attempted. `cpu = arm` has those runs. |
| Torn words, UC, ranged flushes and host crashes. | The language has no way to say them. |

`reuse = fresh` rules out the first three.

**Expected to fail.** `test_a_duplicate_atomic_gets_the_result_of_another_word` in tests/known_issues.
