# Failed requests

Up to version 4 of the fabric, an error did everything in one step: each request got its completion, and nothing was
fetched or landed afterwards. A refusal also cleared all that was in flight. Testers (models) turned each of those into a
false `safe`, on x86 and RC: [completions](bugs/verdicts-error-completions-at-once.md),
[local words](bugs/verdicts-adapter-outlives-close.md) and [refusals](bugs/verdicts-refused-send-arrives.md).

Fabric 7 has [more such runs](late-runs.md).

## What the sources say

No adapter was tried. The sources are rdma-core at d9e66c23, and Linux's rxe driver (`drivers/infiniband/sw/rxe`) at the commits given.

| claim | source | outcome |
|---|---|---|
| Error completions come one by one, after the error. | `rxe_qp_error` sets the state and only schedules the tasks (rxe_qp.c, 02827b67). The completer later posts one completion for each request (rxe_comp.c, 02fcfc12). `__ib_drain_sq` (core/verbs.c) moves the queue pair to error, posts a marker and waits for that. rdma_disconnect(3) promises a flush, and no time for it. | Holds. |
| A source is read after the error. | ibv_post_send(3) gives a buffer back only with its completion. `rxe_requester` tests for an error at the top of its loop, and copies the source later (rxe_req.c, 00134533). Older `rxe_xmit_packet` then drops the packet. Since it tests `qp_state(qp) < IB_QPS_RTS`, an end in error passes, and the packet goes out. | Holds, after any error. |
| A result lands after a `close`. | The same page. `rxe_completer` tests for an error only on entry, and then copies a response that it already has. The responder's task can put the end in error in the same way, over a wrong key. | Holds, for what was served before. |
| A result lands after a time-out, a refusal or a denial of the end's own request. | The completer is the only task that lands results, and it is the one that gives up. It sets the error, and on its next entry throws away all responses before it flushes. | **Refuted, and left out.** |
| A refused send arrives. | On `RESPST_ERR_RNR` the responder sends a NAK and keeps waiting for the same packet (rxe_resp.c). The requester resends on its timer. In [perftest's issue 251](https://github.com/linux-rdma/perftest/issues/251), a ConnectX-5 resends each request five times over a link that only delays it. | Holds. |
| A reset stops all of it. | `rxe_qp_reset` disables the tasks and waits for them. | Holds; no change. |

rxe gives the first completion of a time-out just before it sets the error. The model lets `failed` see the error first, since the verbs
promise no order between the two, and one rule for all completions is simpler. rxe lands at most one response late, and completes it with `OK`. The model goes by the manual, and lets each request land until its own completion.

**Flushed receives** need no rule. A variant cannot see their completions: `recv` gives only notices. A notice that was accepted before the error already comes late, and `settle` is the marker that waits for it.

## A second reading

A tester (a model) read the sources again, and **agrees that no result lands after the requester has given up**.

- In rxe_comp.c at 02fcfc12, only the completer's `do_read` and `do_atomic` write a result. A time-out, a refusal and a denial all end in `COMPST_ERROR`, which completes the request, sets the error and leaves. The next entry
  drains the responses. Later patches split that drain in two, and keep it at the entry.
- Omni-Path's driver is a second witness. hfi1's `rc_rcv_resp` drops the send lock to copy a read's data, but its caller holds the receive lock, and `rvt_rc_timeout` takes both.
- ibv_post_send(3) does promise less. So this is a fact about two drivers, and no contract, and no adapter that does its transport in hardware was tried.

No result said so. `Assumes` now names each of these where a variant can feel it, and so does the manual:

| left out | a variant that is `safe` by it | what the sources say |
|---|---|---|
| A result after a time-out, a refusal, a denial or a death, or one that is served after a `close` | `faa-revoke` | Refuted for rxe, but for a death, which it does not have. |
| A result after any error, under `landing = ordered` | It stores to a read's word behind a `close`, and expects that to stay. | rxe can. The setting asks for more than hardware gives. |
| An `OK` that is made after the error | `close(q); if (!has_completion(q)) { assert(poll(q) != OK); }` | **rxe can**, for the one response that it has in hand. The model gives that request its `OK` before the `close`, or `FLUSHED` after it. |
| A source that a dead adapter reads | It refills the source once `failed` is true. | Nothing. |
| A copy of a refused `srd` notice | It takes `RNR_EXC` for proof that nothing arrived. | EFA's retransmission was not checked. |
| An `srd` time-out that `failed` shows before its completion | `await (failed(q)); assert(has_completion(q));` | The verbs order no event with a completion. |

The [late `OK`](bugs/verdicts-ok-after-a-close.md) was the one most worth a rule, and [now has one](late-successes.md). That ends the second row, and the third but for a death.

## The wrong guess

The first version let results land after every error, as the manual alone allows. That broke `faa-revoke` of the coupled night: a read
of the head, behind an add that had timed out, landed on the standby's read of the tail. It also cost 1.5 to 1.9 times the states of `rendezvous`,
1.9 times those of a safe `faa-revoke`, and 1.08 times those of `mpsc-tickets`. The trace sent us back to rxe, which cannot do that. The ring does break
the manual's contract there, and `ownership = true` does not say so, since it watches only stores.

## Making it cheap

| option | outcome |
|---|---|
| Prove from the text that no buffer is reused early. | Not built. `failback-arm` is right only by its count of open requests. |
| Let a poll pull the time-out, and a later step the completion. | Not built. A state in which an end has failed unnoticed is what pulling avoids. |
| Completions at once, unless the direction has [late errors](../docs/design/reductions.md#small-steps). | Kept. Such a direction has the very states that it had. |
| Under late errors, one event for each request: "time out with this one as the oldest, and complete it". | Kept. The other completions stay pending until a poll pulls them. |
| Complete a failed request eagerly, once nobody will poll and it has nothing left to do. | Kept. Otherwise the number of those would stay in the state for good. |

## What it costs

These are the states of safe jobs, with late errors switched off in the plan, which gives the old search, and with them on.

| protocol | off | on | cause |
|---|---|---|---|
| `failback-arm`, 6 slots, window 2, 12 messages | 30,108 | 31,442 | sources |
| `failback-arm`, 4 slots, window 4, 8 messages, 2 faults | 30,358 | 33,834 | sources; 1.27 times the transitions |
| the example `cursor-rewind`, 3 slots, 5 messages, a death | 1,006,601 | 1,033,403 | silence |
| the example `nccl-port-failover` | 40,985 | 40,985 | |
| `rendezvous` of the wide night, 4 slots, window 3, 8 messages | 1,747 | 1,747 | |
| `mirrored-log`, `gpu-inbox` and `replica-chain` | 131, 448 and 3,940 | the same | |

Against 0.4.0, the `expect` lines of the examples, the field bugs and the benchmarks keep their verdicts. Only those of `failback-arm` (1.01 to 1.04 times) and of
`cursor-rewind` with a death (1.05) have more states when they are safe. Times and the nights' full sizes were not measured.
A `reset` in error pulls each choice of the unread sources, where all of them would do. That may be most of what `failback-arm` pays; it was not tried.

## What the comparisons found

- An `srd` end forgot nothing of its pieces while failed requests owned them. So a value that was dead before the error was alive after it, and the two engines counted differently.
- A pull forgets nothing on its way, so a path could hold a completion that small steps had taken eagerly, and did not replay. `spell_out.cc` now leaves those out.
- The key kept a read's result that nothing could read.
- The forms of a length of `any` [did not count a failed request's result](bugs/verdicts-forms-miss-failed-results.md), which was a false `safe`. No random variant has such a length.

The first random variants let 9 of 15 planted bugs live, for want of aim: a thread's later look overwrote its earlier one, so no state tied a status to a word. Now each
thread keeps all that it has seen, and `scripts/compare --failures` catches all 15, the last at seed 955. The engines agree on 440 of those variants and 416 of the first kind, and
on 2,080 of the other kinds.
