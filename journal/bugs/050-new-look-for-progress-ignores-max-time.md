# The look for progress without a crash took minutes, and ignored `--max-time`

State: fixed

**Found by** a tester who checked the clients' record (a model). No release has it.

**How it showed.** `check --max-time 2s` of a variant with 45,005 states had not ended after 7 minutes.

**Cause.** The look ran the whole reference checker, which searches for a hang from each quiet state, though the variant was known to be safe. And `check` let its alarm stop the work after a safe search only if that included a search for fair cycles.

**Fix.** The searches that confirm coverage judge no states. The alarm stops all work that follows a safe search.

**Cost.** None in time: that variant now takes 2 s, and so does one of 4,505 wide states that had not ended after 12 minutes.
A `check` that runs out of time in a search with larger bounds keeps that bound's caveat.

**Test.** `test_the_look_for_progress_without_a_crash_seeks_no_hang_from_each_state`.
The alarm has no test, since we found no cheap variant whose look is sure to outlast a limit that its search meets. By hand, a check of 120,005 wide states with a limit of 10 s ended after 11 s, and before had not after 40.
