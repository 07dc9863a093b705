# `witness` could not replay a cover behind an `any`

State: fixed

**Found by** a reader (a model), as K26.

**How it showed.** It ended with an error for 7 seeds of 10.

**Cause.** Counting a step's choices set the flag of the cover, which the next choice then got.

**Fix.** It was made before this report, whose case was then run again.

**Test.** `test_a_choice_that_was_only_counted_reaches_no_cover`.
