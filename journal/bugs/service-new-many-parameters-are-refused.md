# A job that sets over 10,000 parameters is refused

State: fixed

Found by a developer (a model), who ran 0.3.0 and this release side by side on [each promise that had become weaker](../promises-of-0.4.0.md).

**How it showed.** A variant declares 10,001 parameters, and a job sets them all. That is within the language's limits and those of a request's body. 0.3.0 saves the job, and the build before answered 413.

**Cause.** It is the price of [a bound on what a job's readers hold](service-new-wide-params-pass-4-gib.md). A job with 490,000 needed one, but nothing shows that it must be lower than what a variant can declare.

**Fix.** The bound is 100,000. A variant's 1 MiB declares at most 88,000, so only a job that records an error can reach it.

**Cost.** Each reader of such a job holds up to ten times as much as before.

**Test.** `test_a_job_may_set_every_parameter_of_its_variant` in tests/cluster/test_api_limits.py, which fails on the build before.
