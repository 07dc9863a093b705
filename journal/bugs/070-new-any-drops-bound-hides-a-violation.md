# A proof for every length lacked "A bound hides a violation"

State: fixed

- **Found by** a tester of the core (a model).
- **How it showed.** A ring that is safe only with `notices = 1` had that caveat at 1,000 messages, and not at 10,000,000 or `any`.
- **Cause.** The search with a larger bound was one of forms, whose alarm is no violation.
- **Fix.** Unless the forms clear the bound, it is also searched at the job's own length, or at four laps.
- **Cost.** One more compile and up to 20,000 states.
- **Test.** `tests/cli/test_wraps.py`: `test_a_proof_for_every_length_says_that_a_bound_hides_a_violation`.
