# Leases past the budget

Two tests of `tests/cli/test_starvation.py` demanded what [the budget for a lease's cycles](../bugs/050-16-lease-stops-time.md) gave. Each successor demands more.

| before | now |
|---|---|
| A large correct lease is `safe`, with a caveat. | The same variants, at the same limits, are `safe` with no caveat. The small variant beside them is a row of `tests/job/letting_go_test.cc`. |
| The `starved` trace of a broken lease replays at a large size with status 3. | Its `stuck` trace, which passed before, replays at that size as `starved`, with status 1. |

A second reader (a model) found, by reading, that both successors are at least as strict.
