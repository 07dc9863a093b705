# The failover of a process that works for ever is taken for a drain

State: fixed

Found by a tester (a model), by reading the first version of [named aborts](../named-aborts.md). It is a false `safe`.

After a fault, a process closes its standby by mistake, posts a greeting there, and has a plain `abort` if that fails. Otherwise it would work for ever, with a `progress`. The failover never works, and was `safe`.

**Cause.** A single post behind a `close` was a drain's marker if its process could no longer end. But such a process can still count on that post.

I first took the variant with a working standby for correct. It is `stuck`, since a process that has a way to end must take it, and one that has none counts as a service. So the bug hid only failovers that have that second flaw.

**Fix.** A process has given up only if it can also reach no `progress`, and no post in a loop. Other variants keep their states.

**Tests.** `tests/litmus/abort-of-a-process-that-would-work-on.ring`.
