# The watch on timers gives false violations

State: partly fixed

**Found by** a tester of the fix of [bug 16](050-16-lease-stops-time.md) (a model). 0.5.0 rightly says `safe`.

**How it showed.** Two independent rings, each with a lease and a plain `abort`, had to give up for both queue pairs. And a variant was `stuck` for a timer whose only `expired` a parameter had switched off.

**Cause.** One clock waits for all longer timers, so `rails.cc` joins their rings through it. `awaited_longer_timers` reads code that is off.

**Fix.** The clock joins no rings. The cost was not measured.

**Test.** `tests/litmus/abort-of-rings-with-a-lease-each.ring`.

**Left.** The timer that is switched off. `test_a_timer_whose_wait_is_switched_off_may_be_held_back` is expected to fail.
