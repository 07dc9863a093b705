# A night of deep jobs could not be listed, and took a coordinator past its 4 GiB

State: fixed

Found by a tester of the commands and the API (a model).

With 700 results of 95,000 levels, `report` timed out, and each list left about 1 GB more resident.

All the results of a page were parsed whole and at once, and `levels` was dropped only afterwards. Each thread's heap kept what it had freed. `/wait`, `/cancel`, a submission that reused
results and `/report` did the same.

Results are now read one at a time and turned into text at once, 4 MiB to a piece (src/coordinator/api/job_lists.cc). A list and a report cut `levels` out of the stored text before parsing it.
A coordinator has two heaps, and large blocks go back to the system. A failure in the middle of a long answer now shows as a broken connection, and a later piece may show a job in a newer state.

Test: `test_many_deep_results_take_little_memory` in tests/cluster/test_api_limits.py.
