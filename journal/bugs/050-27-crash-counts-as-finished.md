# Allowing a crash turned "no run finishes" into a pass

State: fixed

Found by a tester who modelled protocols from the field (a model). An `assume` cut every real run, and a crash at the start counted as a finished one.

**Cause.** A state is done if a crash has excused its streams or ended its processes, and every such state was counted.

**Fix.** A run in which a host has crashed does not count. What is done, and so `final` and `stuck`, has not changed.
The first fix left out only crashes that excused a stream or struck a process. A tester of that fix (a model) then let the processes end by `suspects` of a service's host.

A tester of the second fix (a model) found the same for `progress`: a variant passed though only a `recover` block made any.
The searches that confirm coverage now look for a `progress` with `crashes` set to 0. If they see every run and find none, the result has none.

**Cost.** A variant that needs a crash to finish, or to make any progress, now has status 3. Let a run without one do so too.
The look ends at the first `progress`. Where it found none among 160,000 states, it took 2 s.

**Test.** `tests/cli/test_empty_passes.py`.

**The rest.** That look gave up at 100,000 states, and then counted as one that had found progress. Now the fast engine goes on from there, to the first `progress` without a crash.
If it lacks the memory, or passes 10 million states and 16 times the job's, the job is `incomplete`. So is a correct variant whose first progress lies that deep, and which all beams miss.
The test, `test_progress_that_takes_a_crash_does_not_pass_in_a_large_variant`, took about as long with that search as without.

A point of the job's own search could tell too. But each `progress` would then read the marks of all crashes, which changes what the reductions may assume of it. We did not try that.

A reader of the code (a model) missed a guard for a length of `any` in this look. None is needed, since `any` is refused beside a crash. The same reader saw that the look was repeated when sequence numbers were confirmed, which it no longer is.

A tester of this fix (a model) found that it held.
