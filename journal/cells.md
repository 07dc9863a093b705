# Proofs by cells

## The problem

In a night of wide jobs on 1,000 workers, members of 0.6.0 spent 23% of their time waiting for a level's end and 16% moving partitions.
One wide job on 128 workers kept about a third of a thread's speed. A job that was both wide and long began by stretches and then again by levels.

A prototype that gave each member the leaves of a decision tree, with no barrier, was two to three times as fast on 128 cores. It had no audit, and with one rule of its recovery removed, 9 of 100 runs said `safe` with a wrong count.
Its largest job crawled on a few members at the end. It also computed that levels with claims but no barrier could reach only about 54% on these machines, so that was not built.

## The audit

It was designed first. Three forms were weighed.

| form | why not, or why |
|---|---|
| For each pair of cells, a hash of the distinct states that left and that arrived | Distinct states need a set for each pair. Splits change the pairs. It says nothing of expansion. |
| Expand every state once more, and look its successors up | It doubles the work. |
| **Double-entry books for each member, with an account for each peer** | It costs a few additions for each successor. A lost member's account must be settled by filing or expanding again, so the same sums judge the recovery. |

Wrong guesses on the way:

- One sum over the whole group is not enough. Books are closed at different times, and a state that comes back can cancel one that is on its way. Each link's flow is therefore hashed with its two ends.
- The first draft let any state be entered as spared by the cache of states sent lately. A state that was filed again after a loss could then have been spared by its own earlier sending, with all sums right. A reader found that. Only the call that enters states as made can now enter any as spared.

## What differs from the prototype

- **Cells are bounded.** The prototype split a cell only when asked for work, and refused when the cell was too large to move quickly. It then lent states, whose successors all came back to the one owner. That is the likely cause of its tail. Here a cell is split at 262,144 states, so whatever has work can move.
- **No loans.** With small cells they were not needed, and the books have one kind of debt fewer.
- **A split by fingerprint** competes with the bits at every fork.
- **Bands are surveyed by different members**, where each made the whole sample.
- **A short proof with an alarm is repeated by levels** inside the same search. An unordered proof cannot say which default bound made a step wait first, and the plan would have gone on to a search without the proof's reductions.
