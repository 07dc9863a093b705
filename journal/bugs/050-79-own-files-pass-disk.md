# A worker's own files were outside `--disk`

State: fixed

**Found by** the tester of the clients' record (a model).

**How it showed.** With full overflow, its folder held 130 bytes too many.

**Cause.** The quota counted only logs and overflow.

**Fix.** A 64th of the limit, up to 1 MiB, is kept for its secret, bookmark and list of revoked workers.

**Cost.** That much less room.

**Test.** `OverflowLeavesRoomForTheWorkersOwnFiles`.
