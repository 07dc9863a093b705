# `witness` showed a violation as a good run

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** It said "The run finishes" of a run with a false `final`. A run that only a fault takes out of a hang passed too.

**Cause.** Random runs with an aim judge no `final` and no hang, and nor did the confirmation.

**Fix.** Each literal state of the run is judged, and one that is done comes to rest first. If the shortened run fails, the run as it was found is tried. So is any run passed over whose way on takes more than 20,000 states to find or rule out. A first version accepted those, as a tester (a model) showed.

**Cost.** Nothing measurable at 400 messages. Up to 0.4 s for a cover at real sizes.

**Test.** `test_a_run_does_not_finish_in_a_false_final_even_one_that_a_late_write_brings`, `test_a_run_passes_no_hang_that_only_a_fault_ends`.
