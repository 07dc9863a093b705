# Changed tests: nights and long traces

Read by a tester (a model) who did not change them.

- test_nights.py, held and late requests: test_runs.py has each, on both routes, and holds the command against the API. Stricter. A held `/jobs` request of a living run no longer wins, by design, and that errs towards the violation.
- test_nights.py, `to_follow` on refused, cut and late jobs: the tag is gone. Records and `test_a_stored_run_is_judged_by_its_tags` have the same cases. `test_a_refusal_does_not_end_a_run_that_was_cut_short_unseen` tested the tag `seen`, and has no heir.
- test_nights.py, namesakes: a refusal became two rows, by design. Two checks had been lost without cause, and are restored: `report PATH` does not pass on a namesake's job with another text or limit, and a link on the way to a manifest does not change its origin.
- The campaign's `--origin`: as strict. Its folder changes on each run, so without it the mended violation would rightly stay. Its promises, faults and timing are unchanged. No campaign has two origins.
- test_api.py, `to_follow`: a retry may no longer differ in that tag, which no client sends now. The rest is unchanged.
- `Store.ANightIsResumedOnAFullStoreButLeavesRoomForResults`: the write that needs room moved from the repeated job to the record. The same two fillings are tried. As strict.
- night_test.cc: the fold left the report, and test_runs.py resumes a night in its place. As strict.
- trace_test.cc: a stream does not know "of 2". The new words name the step and its id. Version 3 is now valid, so 4 is refused. As strict.
