# A stated `depth` hid a violation behind endless stale requests

State: fixed

Found by a tester (a model).

A sender with `depth = 1` failed if three of its writes arrived after their resets. That was found. If the sender then went on resetting for ever, it was `safe`:
once the runs called `stale` endless, it went back to twice `depth` and was never tried with more.

| option | `resets-for-ever.ring`, 441 states, on a busy machine |
|---|---|
| As it was | `safe` in 1.4 s |
| **`incomplete`, like any endless bound** | A reconnect loop whose stale requests pile up must state `stale` too. |
| Raise it up to 255 under the budget, then repeat the safe round | `safe` in 11 s |
| Likewise, but only to 16, and at least once | `safe` in 3 s |

The last was chosen first, to keep those verdicts. That was wrong: a violation that needs 20 such requests was still `safe`. It is now `incomplete`, since the budget ends at 16 places, and the special case is gone from the plan.

Letting like stale requests saturate could give a true `safe`. It was not built: it needs a new rule in both engines, and under `reuse = fresh` stale requests keep their order, so a count is not enough.

Tests: `test_a_stated_depth_hides_no_violation_behind_endless_stale_requests` and the two after it, in `tests/cli/test_first_wait.py`.
