# A trace accepts a dead read
State: fixed

Found by a random variant, once rests were listed in another order.

**How it shows.** A violation ended `incomplete`, since its trace did not replay. A failed `write_from` had a `read` behind it, and a packet behind that one arrived.

**Cause.** A late read is dead once its end has nothing left to fetch, and small steps then drop it. A pull blanks nothing on its way, so it accepted the read, and its trace had an accept too many.

**Fix.** A trace leaves out an accept that changes only what is dead.

**Tests.** `late-read-between-a-late-source-and-a-send` in tests/litmus.
