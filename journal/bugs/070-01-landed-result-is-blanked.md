# A result that had landed was blanked before its `poll`

State: fixed

**Found by** a tester of the reductions (a model).

**How it showed.** A ring whose 8-bit count overflows was `safe`, since the count that it read was always 0. It took an array that a peer also writes, and a second result in a private array. 0.6.0 has it too.

**Cause.** The analysis moved every followed word that gets a result from `Prospect::words` to `Prospect::awaited`. The rules for shared words ask only the former.

**Fix.** Only private words get such facts (`merge/dead/prospects.cc`).

**Cost.** None on the examples and the benchmark protocols.

**Tests.** `shared-result-is-live-before-its-poll.ring`, on which the engines disagreed. For the kind, `Scenes.EnginesAgree`.
