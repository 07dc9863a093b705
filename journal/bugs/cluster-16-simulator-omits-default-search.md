# The simulator did not run the search that users get by default

State: partly fixed; the rest: open

Found by a reading of the journal and the documents (a model).

**Fix.** In every fifth night, jobs take pulled steps and go through the product's own chain: a short search, parts in turns, and the whole if a part is not safe. Each search's outcome must equal that of a calm run.
No fault changed one in 6,000 such nights.

Two more variants were added to those nights. One has a length of `any`. The other has optimised code and random runs, whose early traces must replay, be no shorter than the search's, and be
saved before a result that has no trace. No night of 8,000 failed, with 385 early traces and 564 searches of forms. The 600 nights of CI take 25 s of a core, for 21 s.

**Left.** Raised bounds, the change to optimised code in mid-search and an undecided search for `stuck` meet faults only in the campaign and in directed tests. To the scheduler, the first is a chain like any other. The chain is worked out once for each variant, so its notes do not travel.

**Test.** `Simulator.HundredsOfNightsKeepEveryPromiseAndMeetEveryPath` demands searches of parts and of forms, and early traces. The rest is a gap in testing, so no test is expected to fail.
