# `replay --on` refused an old trace with a removed setting

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A trace that was found with `-D fabric.failover` gave status 2 on any variant.

**Cause.** All of its settings were handed on.

**Fix.** Only those that the newest fabric has are.

**Cost.** None.

**Test.** `test_an_old_trace_hands_on_no_setting_that_is_gone`.
