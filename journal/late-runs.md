# Runs that outlast an error

Fabric 6 left out three kinds of run, and named them under `Assumes`. A ring that only they broke was `safe`: [dead adapters and late results](bugs/050-k6-runs-that-the-model-lacks.md),
and [the denial of an accepted read](bugs/050-new-accepted-read-is-never-denied.md). Fabric 7 has them. The risk was the other error: to accuse every failover of what no adapter does.

## What the sources say

All are Linux drivers, read in excerpts. No adapter was tried. A search found no text of the InfiniBand specification, and nothing on how EFA dies.

| claim | source | rule |
|---|---|---|
| A dead adapter accepts new packets. | `mlx5_enter_error_state` sets a flag, ends the firmware commands and tells its clients. The reset is a later call, `mlx5_error_sw_reset`. | It serves until its end is closed or reset. |
| It does so after a `close` too. | `mlx5_internal_err_ret_value` then answers `DESTROY_QP` and `DESTROY_MKEY` with success, and does not ask the device. | [Only with `dead_close = ignored`](#a-close-that-is-ignored). |
| It places some of what it has accepted. | The same: the reset comes at any moment. | One later step loses the rest. It is final, since PCIe keeps a queue pair's writes in order: no flag lands behind lost data. |
| It works on `srd` and `ud`. | `ud` shares mlx5's path. For `srd` there is no source either way. | As after a `close`. |
| A result lands after a time-out. | ibv_post_send(3) gives a buffer back only with its completion. rxe, hfi1 and qib [land nothing after the completion of the time-out](failed-requests.md#a-second-reading). | It lands until that completion, so `failed` gives no buffer back. |
| An accepted read is denied whatever its requester does. | rxe's `read_reply` calls `rxe_recheck_mr` for each later packet of a reply. | The responder keeps it as an *orphan*. |

## A death in two steps

| option | outcome |
|---|---|
| More ways to die, one for each count of items that stay. | Not built. It gives no new accepts, and the counts depend on an order that `srd` sorts away. |
| `failed` turns true early, and the old death follows. | Not built. It is one flag, but a ring that learns of the death from a completion would still be `safe`. |
| The death fails only the requester's half of each end. A second, free fault is the old loss. | Kept. Between the two, the responder is like one behind a failed link, which every reduction already knew. |

We expected this to double the states again, as the last rule for deaths did. It made them fewer. A death no longer cuts off any accept or placing, so it pulls none, and the stop is a step only when it loses something.
The ways that lost or kept everything at once are gone, but for old traces.

| variant | states before | after |
|---|---|---|
| the example `cursor-rewind`, `ADAPTER_FAILURES=1 MESSAGES=3` | 46,441 | 39,035 |
| the same, `SLOTS=3 MESSAGES=5` | 388,522 | 299,393 |
| the wide night's, `ADAPTER_FAILURES=1 SLOTS=4 MESSAGES=24` | 1,223,092 | 794,463 |
| `faa-revoke`, 4 slots, window 2, 12 messages | 53,119 | 53,119 |
| `failback-arm`, `reconnect` and `rendezvous`, as they stand | 1,133, 4,113 and 143 | the same |

These are the states of `check` on one thread, with all three rules.

Random runs draw their faults' moments from the budgets, so few took the stop, which has none. At five large sizes of `BUG=NO_VALIDATION` they then needed 4.1 to 8.6 s, against 0.7 to 7.7 s before. Half of all deaths now give it a moment, and they need 0.7 to 6.4 s. Those are single runs on a busy machine.
The same runs showed that the example's `back` was one place short beside a death even before these rules: its two threads can take each other's completions.

A first version let a dead adapter stop at an end that had been reset, with nothing to lose. That made `failed` true again by itself, and broke `dead-adapter-cannot-be-reset`, which no source asks for.

## Results

To let every result land until its own completion [breaks `faa-revoke`](failed-requests.md#the-wrong-guess), by a run that no driver has. So the first error completion ends them all.
The window shows only to a thread that learns of the error another way. A peer that times out for free and then tells of it could as well have paid for the first time-out. So a direction gets late errors for this only beside `failed`, `drained` or a reset, and most rings pay nothing.

## Orphans

[Putting the read back in flight](bugs/050-new-recalled-read-blocks-later-writes.md) had failed, since it blocked the packets behind it. So would a mark at the tail, for a failed request that still sends.
An orphan has no effect but its denial, so the responder keeps only the set of their regions, or one value once a key is wrong. The set is cleared by the step in which late packets vanish, so `drained` and `quiet()` wait for it, and it needs no event of its own.
An accept before the error and one after it leave the same set, so no pull changed. The set exists only where the responder posts, or tests `failed` or `drained`.

## A read that is sent again

rxe's `duplicate_request` replays a read that it has served, and `read_reply` then looks its key up again, through `rxe_recheck_mr`. A miss puts the responder in error. The requester need not have lost the first reply, so its read can have completed long before.
The repaired losses do not cover that: they sample a read anew only while it waits. An owner that was told "done" on another queue pair, revoked, and asserted that its end had not failed was `safe`.

| option | outcome |
|---|---|
| Show that a time-out of the responder covers it. | It does for a responder that only posts, but for the status: `FLUSHED` in place of `RETRY_EXC`. It does not beside `failed`. |
| A copy in flight, which each later packet waits behind, as in rxe. | Not built. It needs a place in the queue, and a rule in each reduction. It would also be stricter than the model is with the first read, which later packets pass. |
| The copy is an orphan. | Kept. One step, `resend_read`, and no new state. |

The step costs what a time-out would, so a variant without faults is as before. An orphan can wait for ever, so the step is needed only before the read is sampled, and no engine has to keep a served read's key.
It exists only where a read's region can be revoked, the queue pair can have a fault, and the responder's error can show. None of the examples or public benchmarks is such. It has no event.
At first such a queue pair therefore pulled no steps at all (f91efade). A second reader (a model) measured what that costs. Now its steps are explicit only while a read with a key has yet to be sampled.

| `faa-revoke` with a receiver that tests `failed`, 8 slots, 12 messages | states |
|---|---|
| without the step | 798,279 |
| with it, and no pulls | 4,176,045 |
| with it, as it is now | 796,153 |

A ring that reads each message from a region that can be revoked still has explicit steps most of the time.

## A `close` that is ignored

`mlx5_internal_err_ret_value` answers `2ERR_QP`, `2RST_QP` and `DESTROY_MKEY` with success once the device is in error, and nothing in `mlx5_enter_error_state` stops its DMA. So the sources do not rule the run out. Nor do they show it: mlx4 resets the device first, and mlx5's own teardown takes those answers at their word.

Both engines have it under `dead_close = ignored`. That is not the default. With it `cursor-rewind` has a `duplicate` after 37 steps, and it has no mend: the receiver has closed and settled, and no verb waits for the driver's reset.
A default that accuses each such failover would teach users only to switch it off. So it is a weakening, as `placement = any` is: `Assumes` names the setting, and `--assumptions` tries it.
A `reset` and a `revoke` still reach a dead adapter, and `Assumes` says so.

## The regions of orphans

The set was one word with a flag, so regions 61 to 63 shared a bit, and a `revoke` of one denied an orphan of another: a false violation, which `orphan-of-the-last-region.ring` shows. The flag now has a field of its own.

## What the comparisons found

`scripts/compare --late-runs` aims at these rules. Two of its first 288 variants showed that a new rule for dead values depended on the order of the ends, so that the engines counted differently. It now has a pass of its own.
One of the next 900 showed that the rule missed an abandoned end behind a doorbell, whose error another rule forgets. Neither changed a verdict.

Since then the engines agree on 600 such variants against literal steps and 1,500 as proofs, and on 160 each of `--giving-up`, `--pieces`, `--rails`, `--leftovers` and `--crashes`. A search without the new rules found 314 violations in 600 more, with assertions added, and each is still one.
120 traces that 0.6.0 made of its litmus tests with deaths, regions or fresh resets still replay. A second reader (a model) read the rules for deaths, results and orphans, tried 80 variants of its own, and found nothing. Nobody else has read the rule for an old connection's atomic.

`--unheeded` aims at the read that is sent again and the ignored `close`. The engines agree on 400 such variants against small steps and 600 as proofs. `tests/mutants/bugs/late-runs.toml` has ten planted bugs, one or more for each rule on this page. Each is caught: nine by seed 39, and the wrong orphan that is pulled by seed 527.

Random variants also showed that a stop empties a pool, which a `post_recv` can feel, though it was a step only with something accepted to lose. Merged steps place an unread write at once, so `--all-kinds` lacked a kind. A pool of its own now counts as something to lose.
