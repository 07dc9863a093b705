# A job that sets over 10,000 parameters is refused

State: open

Found by a developer (a model), who ran 0.3.0 and this release side by side on [each promise that had become weaker](../promises-of-0.4.0.md).

**How it shows.** A variant declares 10,001 parameters, and a job sets them all. That is within the language's limits and those of a request's body. 0.3.0 saves the job, and this release answers 413.

**Cause.** It is the price of [a bound on what a job's readers hold](service-new-wide-params-pass-4-gib.md). A job with 490,000 needed one, but nothing shows that it must be lower than what a variant can declare.

**Fix.** Not attempted.

**Expected to fail.** `test_a_job_may_set_every_parameter_of_its_variant` in tests/cluster/test_known_issues.py.
