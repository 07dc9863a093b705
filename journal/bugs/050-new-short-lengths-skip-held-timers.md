# A proof for every length passed a lease that only short lengths have

State: fixed

Found by a tester of the rules (a model). `-D N=any` was `safe`, though `-D N=2` was `starved`.

**Cause.** A short length was searched for fair cycles only if it had a `fair` goal. A clock asks for that search too, but the job asked only of the forms' program, which has no timers.

**Fix.** Both now ask `needs_cycle_search()`.

**Cost.** One such search for each short length with a lease. It was not measured.

**Test.** `test_a_lease_of_a_short_length_must_be_let_go`.
