# The simulator did not run the search that users get by default

State: partly fixed

Found by a reading of the journal and the documents (a model).

**Fix.** In every fifth night, jobs take pulled steps and go through the product's own chain: a short search, parts in turns, and the whole if a part is not safe. Each search's outcome must equal that of a calm run.
No fault changed one in 6,000 such nights.

**Left.** Optimised code, random runs, raised bounds, lengths of `any` and an undecided search for `stuck` meet faults only in the campaign and in directed tests. The chain is worked out once for each variant, so its notes do not travel.

**Test.** `Simulator.HundredsOfNightsKeepEveryPromiseAndMeetEveryPath` demands searches of parts. The rest is a gap in testing, so no test is expected to fail.
