# The watch on timers gives false violations

State: fixed

**Found by** a tester of the fix of [bug 16](050-16-lease-stops-time.md) (a model). 0.5.0 rightly says `safe`.

**How it showed.** Two independent rings, each with a lease and a plain `abort`, had to give up for both queue pairs. And a variant was `stuck` for a timer whose only `expired` a parameter had switched off.

**Cause.** One clock waits for all longer timers, so `rails.cc` joined their rings through it. `awaited_longer_timers` read code that was off.

**Fix.** The clock joins no rings, and only code that is on asks for one. The cost was not measured.

**Test.** `tests/litmus/abort-of-rings-with-a-lease-each.ring`, and `timer-is-watched-though-every-host-crashes.ring` with `WAITS=false`.
