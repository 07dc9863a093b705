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

## Planted removals

`tests/mutants/bugs/cells.toml` removes 13 rules of termination and recovery, one at a time. Each must fail the test that allows no failed check, and pass the one that only forbids a wrong `safe`.
With 200 to 400 storms each, none gave a wrong `safe`. Three at first failed no test at all: idleness with unsent states, untold gifts to a lost member, and still hearing a lost member. The storms lacked faults while a gift was on its way, and slow messages. With those, all 13 are caught.

## Splitting

Cells were first split at 262,144 states. On `shared-inbox` (1.3e7 states, four threads) that took 7.3% of all samples, a tenth of the search, since each split files every state again.
They are now split at a million, and sooner only when they are to be given away. Encoding was 13% of the same run. A frontier of 2,048 states or more is now kept as it is once expanded, and an encoder with AVX2 and no branch on each word takes 28 ns in place of 56 for 12 words, and 43 in place of 96 for 20. The same idea made decoding slower, and a loop over the words that differ was in between.

## Memory

Bands are retired after an audit below a line. A retired cell keeps its tally and finds every state, so the books and the recovery need nothing new: the heirs of a lost member search its retired cells again, from the copies that the others kept.
Replicated checkpoints at each line would free those copies too. They were left out, since a machine's eight workers are lost together, so they need keepers in other domains.

Retiring alone gains little, since members run ahead: `shared-inbox` on six workers held 1.25 GB in place of 1.60. So while any member is short, all keep to two bands above the line.

## Members that leave

A leaver is treated as lost. To hand over properly, it would send its cells and its copies, about 70 bytes a state at 11 ns on each side. That is about 1.5 µs a state, against 2 to 6 µs for searching its share again. This is computed, not measured.

## Long jobs

On six busy threads, single runs:

| job | stretches | cells |
|---|---|---|
| `rendezvous`, 96 messages, 4.2e6 states | 8.7 s | 8.2 s |
| `faa-revoke`, 250 messages, 8.4e5 | 5.0 s | 5.3 s |
| `faa-revoke`, 3,000 messages, 2.7e6 | 5.9 s | 12.3 s |

A survey stops after 2,000 rounds, so the later bands of the last job have no seeds, and it runs as one narrow front. With 16 bands its memory is not flat either. Proofs of over 512 messages therefore stay with stretches.

## The question for a cluster

One machine's messages are cheap, and its six cores show no tail. What do cells keep of a thread's speed on 128 workers over a real network, with TLS and the audit? Is the prototype's tail gone, does a group that grows from one worker do as well, and what does a lost machine cost?
