# The fabric lacked executions that hardware has
State: fixed

Found by a reading of the journal and the documents (a model). A ring that only these executions break was `safe`. Each row was first held against public sources. None was tried on an adapter.

| what hardware can do | source | in the fabric | litmus test |
|---|---|---|---|
| A `post_recv` takes effect late. | mlx5's ends in a plain store to a doorbell record, with a barrier before it and none behind. EFA's ends in a posted write. | It is a store to a hidden word. | `load-passes-late-receive`, `credit-follows-late-receive` |
| `revoke` returns before words with the new key are visible. | None was found that promises otherwise. | Its first step marks the words that it waits for. | `revoke-waits-for-no-word-with-the-new-key` |
| An atomic runs after its responder's error or reset. | None was found that promises otherwise, and accepted writes already could. | It stays, and runs or is dropped. | `atomic-runs-after-its-responder-stops`, `closed-end-drops-a-passed-atomic` |
| A dead adapter completes a later post, and then falls silent. | The kernel's mlx5 driver makes up completions after a fatal error. Nothing says for how long they come. | Each end falls silent in a step of its own. | `dead-adapter-falls-silent-later` |
| An `srd` time-out fails one request. | `SRD.txt`: remote errors leave the queue pair's state alone, and a time-out raises an event. EFA has a status for it. | That request's pieces become late. | `srd-time-out-fails-one-request` |
| A stale packet takes the place of a new one. | rxe's `duplicate_request` acknowledges a write or a send, and does nothing else. | Each stale packet lets one be discarded. | `stale-write-displaces-new-write` |
| An `srd` notice passes an older write of its word. | **Refuted.** `ibv_reg_mr(3)`: even in relaxed memory, a completion makes the data of prior transfers visible. | No change. A write that has not arrived could already be passed. | `srd-notice-follows-what-has-arrived` |

The cap on stale requests is [raised like the other defaults](verdicts-new-notices-of-a-pool.md) now.

**Reductions.** Each new step is explicit and commutes with nothing. A queue pair pulls nothing while one can be taken, except for falling silent, which only a post can see.

**Wrong guesses.**

- Late receives in every search looked too costly, and no static rule could exempt an event loop, which loads a slot right after its `post_recv`. So a job searches with them only once a notice has
  found a pool empty. My first argument for that forgot that on Arm a later store passes the doorbell, so there the search always follows.
- At first `failed` stayed false after an `srd` time-out. That made a hang of every watchdog that waits for it, though SRD has an event for just that. So `failed`, `drained` and `abort` see a time-out.
  A post can then make `drained` false again, which the audit of the tables noticed, so such a post is neither eager nor a fence.
- Falling silent is the first fault that costs no budget. The reference checker rules out faults by emptying the budgets, so it took that step for a way out of a hang. One random variant in 900 showed that,
  and `falling-silent-is-no-way-out` tests it.
- I kept a late `srd` request after its notice had arrived, and the completions of an abandoned end. `srd-reorder.ring` then had 144,297 states, and one of its bugs outgrew the test of lengths.
  Forgetting those completions gave 95,021, and dropping such a request the rest.
- The rule that puts an abandoned end in error left its mark of a time-out, so the engines counted differently. Two random variants in 400 showed that, and `srd-end-times-out-and-is-abandoned` tests it.

**What remained** has [an entry of its own](verdicts-new-what-the-model-assumes.md), which also replaces the rule for duplicates.

**Cost**, in states, at the files' default sizes unless it says otherwise:

| variant | before | after | for |
|---|---|---|---|
| `srd-reorder.ring` | 27,860 | 82,781, after a first round of nearly as many | time-outs of single requests; late receives alone gave 29,468 |
| the same, with three messages and two faults | 30,596 | 255,366, likewise | |
| `mpsc-tickets.ring` | 7,087 | 12,646 | atomics after an error |
| `fetch-add-tail.ring` | 139 | 157 | the same |
| `faa-revoke.ring` | 18,375 | 18,501 | |
| `cursor-rewind.ring`, with an adapter's death | 33,072 | 33,779 | falling silent |

The other examples and the other rings of the coupled night keep their counts, and all keep their verdicts. The tutorial's proof grew from 115,974 to 148,234 states in its last round, and passed
its budget of 125,000. So a round with raised bounds may now always have 8 times the states of the first, and no longer 4. Whole nights were not measured.

**Tests.** The litmus tests above, `EnginesAgreeOnAftermaths`, and the two tests of late receives in `tests/cli/test_default_bounds.py`. The program from before the fix calls the broken variant of each of the six rows `safe`.
Two older litmus tests changed. `arm-recv-orders-no-write-before-its-post-recv` was mended by a `load_fence`, which does not hold a load behind a doorbell, and now has an `mfence`.
`retry-loop-on-a-failed-path` resets for ever, and now states its `depth`. The test that a profile has the states of the search now gives both `srd-reorder`'s late receives.
