# A saved job got 504 if its token had just expired

State: fixed

Found by a tester who checked the clients' record (a model).

**Cause.** Each stage of a request checked the token again, also those after the write.

**Fix.** A stage that follows a write does not.

**Cost.** None.

**Test.** `test_a_write_that_is_saved_gets_its_answer_though_the_token_has_just_expired`.
