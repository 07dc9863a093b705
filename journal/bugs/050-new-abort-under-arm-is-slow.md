# Under `cpu = arm`, a process's `abort` makes a tiny variant slow

State: open

**Found by** a tester of the rules for `abort` (a model). It is new since 0.5.0.

**How it showed.** A sender that gives up, a receiver that spins, and two services that write for ever are `stuck` after 13 s, where 0.5.0 takes 0.6 s. With a shared completion queue it is over 45 s, against 3 s. The verdicts agree.

**Cause.** Not traced. It may be what is left of [the search that takes every step](050-new-abort-beside-a-spin-is-slow.md).

**Fix.** None was tried. With `fair abort`, the first variant took 0.5 s of a core in place of 8.3, in one run each.

**Test.** `test_an_abort_beside_heartbeats_is_quick_on_arm` is expected to fail.
