# Nothing checked a `safe`

State: fixed

**Found by** the testers of the reductions (models): `check --literal` found the violation in each of ten files that the default search called `safe`.

**Fix.** Every `safe` now first survives `search_literally`: breadth-first and then random runs, in literal steps, with counted work. It is a safety net and no fix for any of those ten.
On the engine of 0.3.0 it overturned all ten, each within 0.05 s.

It runs in the worker's own process and not in a child. A child can be refused memory while the search still holds its tables, and the net must neither be skipped for that nor cost a
verdict. Its work counts the bytes of each state that it copies, which bounds its memory too. Statements count as well, or a step with a long local loop would take minutes. An `any` of over 1,000
values ends the breadth-first part, and random runs try its ends and one value between.

A tester of the reductions' fixes (a model) found that the budget was tested only between steps, so one step with a loop of 15,000,000 rounds took 10 s. It is now tested at each statement.

**Cost.** Nothing to speak of if the literal states are few. Otherwise 0.3 to 0.75 s of one core on the examples with twice the work for random runs that I then kept; that was too much for a night of small jobs.

**The switch.** `RINGCHECK_NO_SECOND_SEARCH=1`, or the hidden `--no-second-search`, turns it off in `check` and `test`. It gains that time, and is there so that a test of the first search cannot pass
by the second. `tests/cli` sets it. Workers have no such switch.

**Test.** `tests/job/second_search_test.cc`.
