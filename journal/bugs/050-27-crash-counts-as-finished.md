# Allowing a crash turned "no run finishes" into a pass

State: partly fixed

Found by a tester who modelled protocols from the field (a model). An `assume` cut every real run, and a crash at the start counted as a finished one.

**Cause.** A state is done if a crash has excused its streams or ended its processes, and every such state was counted.

**Fix.** It counts only if each stream is delivered, and no host with a process has crashed. A state does not tell whether that process had ended before. So a variant that can finish only after such a crash, as by an `assume`, now has status 3; make that thread a service. What is done, and so `final` and `stuck`, has not changed.

**Left.** A tester of the fix (a model) found that a run still counts if a crash ends only a service, and the processes then end by `suspects`. Those processes did finish, so there is no answer to demand.

**Test.** `tests/cli/test_empty_passes.py`.
