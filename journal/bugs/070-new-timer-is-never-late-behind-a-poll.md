# A timer is never late behind a `poll` alone

State: open

**Found by** the author of [the store of a post](070-new-post-is-never-passed.md), from reading. 0.7.0 has it too.

**How it shows.** An heir calls `poll`, starts a timer that outlasts a lease, and loads the holder's flag. With any store ahead of the `start`, the load can miss the flag while the timer starts after the lease, and the two are `stuck`. With only the `poll` it is `safe`, though that ends in a store too.

**Cause.** `find_missable_calls` in `verb_order.cc` gives a store of its own to a shared `arm` behind a call, but to no `start` or `stop`.

**Fix.** Not built, since the tests of leases could not be run again in time. Treat the `start` of a timer with `outlasts` like that `arm`. A late `stop` seems only to put off an expiry, which can be late anyway. The examples with leases must then be counted again, and `job/letting_go.cc` checked against the new store.

**Test.** In `tests/known_issues`, where it is expected to fail.
