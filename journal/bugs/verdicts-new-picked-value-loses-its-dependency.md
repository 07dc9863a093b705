# Under `cpu = arm`, `min`, `max` and a `?:` between records passed on no dependency

State: fixed

Found by a tester (a model), in the first version of [dependent loads](../locks-and-dependencies.md). These were false violations.

**How it shows.** `slot[min(tail, limit)]` could give an old value though `tail` was the lesser, while `slot[tail < limit ? tail : limit]` could not. So could `slot[e.at]` after `e = c ? one : other`.

**Cause.** In Arm's model only the *condition* of a select is a pick dependency. The operand that it gives is an ordinary one, and so it is if the compiler branches. And a `?:` packed a record's fields into one value, which could not have a date for each.

**Fix.** A `min` or `max` has the date of the operand that it gives, and of equal ones the earlier. A `?:` between records is one selection for each field. That also decides the variants in which such a record has a late field, which were `incomplete`.
A routine in a guard must run only once, so there one selection copies its result's fields to variables. That selection is never put off: if its condition is a late load, the variant is `incomplete`, as it already was if the routine has a parameter.

**Cost.** Two dates for each `min` or `max` from which an index comes. Of 600 random `?:` between records, 8 are `incomplete`, where 14 were. They are not the same ones: a word that is loaded in two parts of one `?:` now meets the limit on short circuits.

**Tests.** `arm-dependency-follows-what-is-picked` and the `PICKED` forms of `arm-unused-value-holds-no-store` in tests/litmus.
