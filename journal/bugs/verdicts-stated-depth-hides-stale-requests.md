# A stated `depth` hid a violation behind endless stale requests

State: partly fixed

Found by a tester (a model).

A sender with `depth = 1` failed if three of its writes arrived after their resets. That was found. If the sender then went on resetting for ever, it was `safe`:
once the runs called `stale` endless, it went back to twice `depth` and was never tried with more.

| option | `resets-for-ever.ring`, 441 states, on a busy machine |
|---|---|
| As it was | `safe` in 1.4 s |
| `incomplete`, like any endless bound | Each reconnect loop that states `depth` loses its verdict. |
| Raise it up to 255 under the budget, then repeat the safe round | `safe` in 11 s |
| **Likewise, but only to 16, and at least once** | `safe` in 3 s |

Test: `test_a_stated_depth_hides_no_violation_behind_endless_stale_requests` in `tests/cli/test_first_wait.py`.

**What is left.** A violation that needs more such requests, or more states than the budget, still gives a `safe` whose caveat names the stale queue.
