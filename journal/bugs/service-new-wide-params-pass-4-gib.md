# Reads of a job with 490,000 parameters took a coordinator past 4 GiB

State: fixed

Found by a tester of the service's fixes (a model).

**How it showed.** With the store at 68% of its quota, readers of one job that records an error took a coordinator to 4.3 GiB and more, and the scheduler changed.

**Cause.** Nothing limited the number of a job's parameters, and each reader copies and parses them, at over 100 bytes for each.

**Fix.** A job may have 100,000. More get 413. The first bound, 10,000, [refused valid jobs](service-new-many-parameters-are-refused.md).

**Not changed.** Such a job that is already stored costs what it did. A parameter's value may still have megabytes, which each of the eight readers copies a few times.

**Cost.** The new limit.

**Test.** `test_a_job_has_a_limit_on_its_parameters` in tests/cluster/test_api_limits.py.
I saw the new tests fail without the fix.
