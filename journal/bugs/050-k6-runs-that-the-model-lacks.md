# A dead adapter stopped at once

State: partly fixed; the rest: no fix possible

Found by a reading of "What the model assumes" (a model). A ring that took `failed` as leave to reuse a buffer was `safe` beside `nic_failures`.

**Sources.** All are Linux drivers, read in excerpts of several versions. No adapter was tried, and the InfiniBand specification was not at hand.

| claim | source | outcome |
|---|---|---|
| A dead adapter can still use memory. | `mlx5_enter_error_state` sets a flag, ends the firmware commands and tells its clients. It stops no DMA. `mlx5_pci_err_detected` resets and disables the device only after that call. | Nothing rules it out, so it is added. |
| | `mlx4_enter_error_state` resets the device first, and then tells its clients. | Not on mlx4. |
| A result lands after a time-out. | The restart routines of ipath, qib and hfi1 complete the request with `RETRY_EXC`, and only then put the end in error. So does rxe, and [it and hfi1 land nothing later](../failed-requests.md). siw's `siw_qp_llp_close` sets the error under the lock that its receive path holds while it places data, and that path tests the state. | Refuted for those drivers, and left out. There is no source on a transport in hardware. |

Adding the last [breaks `faa-revoke`](../failed-requests.md#the-wrong-guess).

**Fix.** On RC, a death does to an end's requests what a `close` does. Until its completion, each can read its source, land a result that was served, or succeed. A direction that can die therefore has late successes on the same terms.
A death pulls what a `close` does, and also what a time-out does if the end can fall silent at once, since that still stops all.

`Assumes` lacked these, and now names each where a variant can feel it: a `poll` or `recv` as other threads see it, keys across a crash, copies after a reset, a result that lands twice, and what is left below.

**A second fix.** A death lost all that its responders had accepted, so a ring that reused a slot on `failed`, with no `settle`, was `safe`. A death now has further ways, in which the adapter still places all of that, as an end that is closed does. That holds on every transport.

We chose all or nothing. A count of the items that stay would depend on their order, which the fast engine sorts away, and would multiply the states by the length of the queue. A later step that loses the rest would be exact, but each reduction would need a rule for it.

It costs states only with `nic_failures`. `cursor-rewind` keeps its verdicts with `ADAPTER_FAILURES=1`, which 48 of the full night's 300 jobs have:

| file and parameters | states before | after |
|---|---|---|
| the example, `MESSAGES=3` | 53,590 | 69,395 |
| the night's, `SLOTS=4 MESSAGES=24` | 1,221,482 | 2,036,546 |
| the night's, `SLOTS=6 MESSAGES=24` | 4,000,121 | 7,938,862 |
| the night's, `SLOTS=8 WINDOW=4 MESSAGES=24` | 13,037,470 | 29,881,928 |

**A third fix**, in fabric 7: a dead adapter [serves, places only some, and works on `srd` and `ud`](../late-runs.md), and a result lands until the completion of a time-out.

**What is left.** The same source lets a dead adapter accept after a `close`, which it does only with [`dead_close = ignored`](../late-runs.md#a-close-that-is-ignored), and use a request's words with no completion to come, or after one that `mlx5_ib_poll_sw_comp` has made up.
No verb waits for the end of that, so with those runs every ring that reuses memory after a death would be a violation, with no mend. `Assumes` names them.

**Cost of the first fix.** Not measured. The `expect` lines of `cursor-rewind` and `nccl-port-failover` keep their verdicts.

**What failed.** An unsignaled request that succeeded on a silent end left a count in the fast engine's state that the reference had dropped. Three of 240 random variants showed it.

**Tests.** `tests/litmus/dead-adapter-finishes-its-requests.ring`, of which four cases were `safe`, and `Grounds` in `tests/report/grounds_test.cc`. `dead-adapter-still-places.ring` has four more. The third fix has `dead-adapter-still-accepts`, `dead-adapter-places-only-some`, `dead-adapter-works-on-srd-and-ud` and `result-lands-after-a-time-out`.
