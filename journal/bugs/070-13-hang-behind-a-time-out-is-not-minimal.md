# A hang behind a time-out was called `minimal` at too great a depth

State: fixed

This is bugs 13 and 14.

**Found by** a tester of the reductions (a model). 0.6.0 has it too.

**How it showed.** "Stuck at depth 12", `minimal`, where three literal steps lead to a hang. The gap grew with the words that an invariant watches.

**Cause.** A state with explicit or observable steps has no rests, so it is judged as it is, to see if a hang may show late. Its time-outs were still pending then, and the judge found a way out.

**Fix.** Such a state casts doubt if a time-out or a loss of late packets is pending in it, and the job then searches again in smaller steps. To judge the states behind each time-out would miss those behind a part of the packets.

**Cost.** More violations beside faults get that second search, and are not `minimal` if it is cut short.

**Test.** `test_a_hang_behind_a_time_out_waits_for_no_watched_word`.
