# Three broken failovers were still `safe`

State: fixed

Found by a tester (a model), before the release that brought [the causes of errors](../blame.md).

| How it showed | Cause | Fix |
|---|---|---|
| The sender reconnects after a fault, its peer never does, and every write times out. | The time-out took its cause from the peer, which had none, so it counted as a fault. | A time-out on an end that has reset before its peer is the protocol's own. |
| Nothing on the standby is signaled, so the sender aborts on `has_completion`, or after a `poll` whose status it does not use. | Neither counted as seeing an error. | Both do, on an end where only an error can complete. |
| The sender closes a control channel as it fails over, and drains it just before it aborts. | That error was news to it, and a fault's, so it replaced the standby's. | A thread knows of the error of an end that it has closed. |

**Tests.** In `tests/litmus`: `abort-on-a-connection-that-the-peer-never-joins`, `abort-on-a-completion-that-must-be-an-error` and `abort-after-draining-what-it-closed`.
