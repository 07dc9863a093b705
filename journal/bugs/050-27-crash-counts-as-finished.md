# Allowing a crash turned "no run finishes" into a pass

State: partly fixed

Found by a tester who modelled protocols from the field (a model). An `assume` cut every real run, and a crash at the start counted as a finished one.

**Cause.** A state is done if a crash has excused its streams or ended its processes, and every such state was counted.

**Fix.** A run in which a host has crashed does not count. What is done, and so `final` and `stuck`, has not changed.
The first fix left out only crashes that excused a stream or struck a process. A tester of that fix (a model) then let the processes end by `suspects` of a service's host.

**Cost.** A variant that assumes a crash in every run now has status 3. Let the run without one end too.

**Test.** `tests/cli/test_empty_passes.py`.

**Left.** A tester of the last fix (a model) found the same for `progress`: a variant passes though only a `recover` block makes any. `test_progress_that_takes_a_crash_does_not_pass` is expected to fail.
