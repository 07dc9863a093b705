# Reused rungs multiplied a ladder's `max_time`

State: fixed

Found by a tester of the clients (a model). With every second rung known, each other one took the whole limit. A ladder also climbed on above a violation.

**Cause.** A reused rung ends at once, and each rung looked only at the next one down.

**Fix.** A rung starts once all below it have ended, and only if all were `safe`.

**Cost.** Not measured.

**Test.** `test_it_climbs_no_further_than_a_violation_though_the_next_rung_is_known`.
