# A hang beside an endless heartbeat is undecided if it rests on order

State: open

It is the cost of [another fix](verdicts-endless-bound-makes-a-hang.md). Loose runs let a load give any value that its word can ever get. So they find a way out of a hang in which a word keeps changing, but never has the right value at the right time.
The job ends `incomplete`, where 0.4.0 said `stuck`. With the bound stated that the reason names, it is `stuck`.

Test: `tests/known_issues/test_other_answers.py`.
