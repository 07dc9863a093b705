# A replay took a raised bound as stated

State: fixed

**Found by** a tester of the clients (a model).

**How it showed.** A trace needed `unplaced` raised to 10. Replayed on an edit that only made the message longer, it gave status 0.

**Cause.** A trace kept raised bounds among its defines, where nothing told them from the user's `-D`. The new variant inherited them as stated.

**Fix.** `with_bounds` notes each name in `Variant::raised`, and the file lists them under `raised`, as format 4. They give the old run room, and the check does not see them. A trace of an older fabric cannot tell, so each define that a job could have raised counts as raised, which can only make the check stricter. Reading showed the opposite mistake too: a raised bound overruled one that the edited file states, and gave a violation of a safe variant.

**Cost.** Nothing at run time. Only a trace with a raised bound has the new format.

**Test.** `test_a_bound_that_the_old_job_raised_is_not_stated` in `tests/cli/test_replay_on.py`. The two tests after it hold the other direction.
