# A probe that goes on over a failed path gets no verdict
State: open

Found by a tester of the fabric's [new executions](core-06-executions-that-the-fabric-lacks.md) (a model). 0.3.0 called such a variant `safe`.

**How it shows.** A heartbeat on `srd`, or a loop of `reset`s, goes on after its path has failed. The job is `incomplete`, and names a default bound.

**Cause.** Each round leaves one more request that may still arrive, so the bound on those makes a step wait however far it is raised. The answer is true, and stating the bound gives a verdict.

**Fix.** None was attempted. It needs an argument that further equal requests add no run.

**Expected to fail.** `test_a_probe_that_goes_on_over_a_failed_path_gets_a_verdict` in tests/known_issues.
