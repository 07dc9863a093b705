# The plan as a table

## The problem

A job is a sequence of searches, and one class chose the next. By 0.6.0 it had 17 fields of progress, 26 places that went on with a search, and eight functions that called each other.
Three things showed that it had outgrown that form:

- Five new kinds of search were waiting to be added, and nobody could say where in the calls each belonged.
- `next()` was meant to be short, but ran the searches for fair cycles and with sequence numbers, which can take hours.
- A limit on time passed by it. `check` and the worker each had their own code for that, and both lost finds. See [finds](never-dropping-a-find.md).

## The options

| option | for | against |
|---|---|---|
| A state machine with a phase for each search | It is easy to draw. | The phases multiply. Room, caution, the kept violation and the round vary independently. |
| A coroutine that reads as a script | It is the shortest. | A cluster must save the plan after each search, and go on with it on another machine. |
| **An ordered table of rules over a note of facts** | A new search is one row. A `safe` has passed every row. | The order carries meaning, and some rows leave values for later ones. |

For the long searches I weighed two forms. One gave each a type of outcome, an engine and a case in `check`, the worker and the scheduler.
The other *parks* the outcome: the rule says that it would take long, the job takes a step whose search is empty, and the same outcome goes down the table again with leave to search.
I took the second. It needs no new message, and a new long search needs only a name. Its price on a cluster is one more turn through the scheduler for each variant with a fair goal or with crashes. `check` pays nothing.
Such a search still has no count of its progress, which the first form would have given it.

What comes *before* a search has a second, shorter table: the pilot, the smaller sizes, the random runs and the weighing of marks.

## What happened

The rules were moved one by one, and the litmus files and the tests of the command gave the same results. It removed no code: the plan had about 1,000 lines and has about 1,700, with headers, the new rules for finds and the table's comments.
The first searches that were added to it, for smaller sizes and random runs, took two rows and one file.

One mistake: the preparations were first made in one pass. The pilot stood before the survey, and needed its estimate, so it never flew. Now the first one that is due is made, until none is.

A stage keeps the program and the parts of the one before, if the bounds are the same. On `cursor-rewind` with 9 slots, a window of 4 and 16 messages, the parent process then parsed 16 times, where 0.6.0 did 23 times in all.
Parses were not worth more work: none shows among the 14 largest entries of that job's profile. Its nine child processes take 41% of its time, and LLVM 18%.
