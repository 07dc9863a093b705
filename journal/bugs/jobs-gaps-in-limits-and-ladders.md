# Four gaps in limits on time and ladders

State: fixed

Found by a tester (a model), before the release that brought [limits on time](../limits-on-time.md) and [ladders](../ladders.md).

| gap | cause and fix |
|---|---|
| `check` of a manifest ran for up to a minute past `finish_by`. With 18 variants left it took over 20 s, and now takes 0.2 s. | It sampled the states of variants that had never begun. It no longer does. |
| After a ladder's range was edited, the report said that its old sizes were not checked tonight, and compared none with last night. | A rung's tag held the range. It now holds only the size and the ties. |
| `-D 'W=min(SLOTS,16)'` was split at the comma, a tie could not name another, and an error named no size. | Commas in parentheses stay. Ties are worked out in order, and a cycle is named. |
| `check --trace first` said that the search goes on. | It no longer does. |

**Tests.** `tests/cli/test_time_limits.py`, `tests/cli/test_ladders.py` and `tests/cluster/test_ladder_jobs.py`.
