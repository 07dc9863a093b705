# Five known gaps, and what closed them

## An undecided search in the ledger's chain

Whether a search for `stuck` hits its limit depends on the ways that its expander remembers, and the flag was hashed into the
chain. After a rewind, two members could hold true ledgers that refused each other, which counts as a failed check.

Making the flag a function of the state would mean dropping the remembered ways (288 states/s on one variant), or remembering
only those of a fixed walk, which would not help the variants whose walk fails. Neither was built. The flag left the chain, and
the first row of a level stands. That is sound: a row comes from one whole expansion, so false proves that no state there is
stuck. Letting a later false overwrite a true looked attractive and would be a false `safe`, because the audit that opens an
epoch offers its row with the flag clear.

Reading this showed a second dependence. An expander that had given up ran no search at all, so it missed even a dead end of
one state that another member would have reported. It now searches up to 1,024 states. That costs about 1 ms a quiet state on a
state of 400 wide fields, and only in a job that can no longer be `safe`.

## A trace that does not fit

In 14,998 simulated nights, 8 jobs found a violation and then ended as "does not fit". I guessed that the shelf took the room,
and made a member that overflowed in a walk drop its shelf and keep a quarter as much. That gave 11, so it was not kept. Nor was
telling the leader the sizes of a walk's partitions, so that its retries could even them out: 14 in 24,998 nights, against 13. The
reason now names the violation's kind and depth, and the simulator holds those against the right ones.

My first wording cut the full stop off the job's reason to join the two. The simulator failed 145 nights, since it looks for a
cancel's reason as it was given. The reason is now kept whole.

## An audit that trusted the barrier

Each report now carries a mark of its member, and an audit's the marks of its partitions, and the sums must be those of the
whole group. A `safe` also needs one state in level 0 and an empty last level. With `level-closed-early` planted and only answers
judged, 281 of 600 nights failed, all as `incomplete`: 270 by the marks, and 11 by other checks. Rounds of the trace walk have no marks.

## Two tests, read by someone who did not write them

**The simulator's excuse for the retry budget is loose.** It counts a whole night's faults and deaths, while the rule is 13 losses
of one job with no new level between. With the reset of that count removed, 3,000 nights and every scheduler test passed. A new
scheduler test fails on it.

**Its bound for a job that must fit** is 2.5 times the peak and 24 KB a worker, and the product aims at 65% full, or 1.54 times.
The two changes to the bound have good reasons, but between those figures any "does not fit" passes, and so does one on a cramped fleet
with 3 times the peak. About 2% of nights have such a job. This was left as it is.

**`test_long_runs.py`** took any `incomplete` for an undecided search, though its own limit on depth gives that too. A new case checks
the reason. Two of its tests fail only by the time limit of 120 s, and 300 repeated searches of under a second were too near
that, so there are now 2,000.

## A stall of 100 s after a growth

A job with 7 GB live on three machines of 4 GiB got a fourth, and barely moved for 100 s with no recovery counted. The cause was
not found, and the stall was not reproduced. By reading, it was no rewind: each way back to a checkpoint counts as a recovery,
and the one uncounted restart, for a finer layout, needs over 42 members. Two suspects remain:

- **Repeated moves.** A move was priced at a fixed 3 ns a byte, whatever the last one took. A receiver writes what it is handed to its
  log, and a newcomer starts on unoptimised code, so it can look slow just after a move. A group now searches four times as long
  as it took to load before it moves for speed. Moves for memory do not wait.
- **Writes that block.** Logging moved partitions or a snapshot goes through the page cache, and those machines had little left for it.

The leader now logs each plan, which tells the two apart: many lines, or one.
