# At most 60 threads of a host may `revoke`

State: open

**Found by** a reader (a model) who held the manual against the promises of 0.5.0. That release accepts up to 256.

**Cause.** It is the cost of [bug 17](050-17-revoke-waits-for-another.md), a false `safe`. Each word now has a set of the threads that wait for it, as bits of one integer.

**Fix.** None was tried. A wider set would do. To let threads share a bit would bring bug 17 back for them.

**Test.** `test_every_thread_of_a_host_may_revoke` is expected to fail.
