# A finished search can give a trace that is not `minimal`

State: tried and failed

**Found by** a reader (a model) who held the manual against the promises of 0.5.0. The brief promises the least depth of every breadth-first search. The result is honest, and gives its `doubt`.

| doubt | cause | what was tried |
|---|---|---|
| `default_bound` | Each mix of the sizes of full queues needs a search, and they share a budget. | [With no budget](050-new-minimal-beside-a-visible-bound.md), one job went from 5 s to over 6 minutes. 0.5.0 searched no mix, and called such a trace `minimal`, at times wrongly. |
| `undecided_hang` | A search for a way out passed its 128 MiB at a lesser depth. | [A split by teams of threads](verdicts-31-deadlock-beside-heartbeats.md) made that rarer. |
| `left_out_runs` | Some runs with strays or [late loads](verdicts-new-many-late-loads-are-undecided.md) are not followed. | Nothing more. |
| `first_cycle` | The search for fair cycles ends at the first that it finds. | Nothing. |

**Test.** `test_a_finished_search_beside_full_queues_gives_a_minimal_trace` shows the first, and is expected to fail.
