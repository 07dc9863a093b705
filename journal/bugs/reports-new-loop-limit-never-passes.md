# An expected `incomplete` failed at the limit on a loop's rounds
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** `"expect": "incomplete"` gave status 3 for a variant whose loops pass 20,000,000 rounds. It had passed in 0.3.0.

**Cause.** [An earlier fix](reports-new-cancelled-job-passes.md) passes only the reasons that it lists, and left this one out.

**Fix.** I went through every reason. That one is listed now, and so is a late load that the model cannot follow. A variant that would compile for too long stays
undecided, since nothing of it was searched and `check` refuses it.

**Cost.** None.

**Test.** `test_a_limit_of_the_model_is_the_incomplete_that_was_expected` in tests/cli/test_outputs.py, which was seen to fail without the fix.
