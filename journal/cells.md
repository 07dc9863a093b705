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
With 200 to 400 storms each, none gave a wrong `safe`. Three at first failed no test at all: idleness with unsent states, untold gifts to a lost member, and still hearing a lost member. The storms lacked faults while a gift was on its way, and slow messages. With those, all 13 were caught. Once the storms also struck leaders, three needed 296 to 1,058 seeds, so the tests name those seeds.

## Splitting

Cells were first split at 262,144 states. On `shared-inbox` (1.3e7 states, four threads) that took 7.3% of all samples, a tenth of the search, since each split files every state again.
They are now split at a million, and sooner only when they are to be given away. Encoding was 13% of the same run. A frontier of 2,048 states or more is now kept as it is once expanded, and an encoder with AVX2 and no branch on each word takes 28 ns in place of 56 for 12 words, and 43 in place of 96 for 20. The same idea made decoding slower, and a loop over the words that differ was in between.

## Memory

Bands are retired after an audit below a line. A retired cell keeps its tally and finds every state, so the books and the recovery need nothing new: the heirs of a lost member search its retired cells again, from the copies that the others kept.
Replicated checkpoints at each line would free those copies too. They were left out, since a machine's eight workers are lost together, so they need keepers in other domains.

Retiring alone gains little, since members run ahead: `shared-inbox` on six workers held 1.25 GB in place of 1.60. So while any member is short, all keep to two bands above the line.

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

## On 128 workers

Sixteen virtual machines of 8 cores, whose traffic goes through tunnels on their own cores, with TLS and the audit. Times are from submission to verdict, with 128 workers asked for. All are single runs, and both engines are of one build, which had no survey of smaller sizes yet.
Its times were read from a file, so that they could be varied. Nothing was tuned on `locked-ring` or `stripes-flush`. Every count and digest of one job was the same in all runs.

| job | states | levels | cells | searching, exchanging, moving, host, waiting | bytes sent a state | bytes held a state |
|---|---|---|---|---|---|---|
| `shared-inbox`, 2 clients, 11 slots | 4.08e8 | 88.0 s | 18.4 s, and 17.3 | 71, 5, 7, 6, 9% | 30 | 131 |
| `locked-ring`, 3 producers, 6 slots | 4.95e8 | 64.0 s | 20.3 s | 79, 3, 3, 4, 3% | 11 | 63 |
| `stripes-flush`, 10 slots, 30 messages | 7.99e8 | not run | 31.9 s | 60, 5, 5, 4, 17% | 13 | 66 |
| `duplex-credits`, 15 slots, 30 messages | 1.59e9 | 163.6 s | 74.9 s | 78, 6, 6, 5, 3% | 29 | 70 |

Bytes are those of states and gifts, without headers. The third job's waiting includes an earlier proof that met a bound and was repeated by levels.

| `duplex-credits` by cells | time | over calm |
|---|---|---|
| A machine of 8 is cut off at 40 s, and taken for lost 13 s later | 79.4 s | 1.06 |
| A worker is killed every 10 s, the leader among them (127 workers) | 81.3 s | 1.09 |
| Four workers run for 5 ms in every 50; the scheduler dropped one | 84.3 s | 1.13 |

**The target of 70% of a thread's speed is missed.** The baseline is `check` on one thread, over the first 20 to 90 s of the same job.

| job | a thread on an idle machine | cells keep | a thread beside seven others | cells keep |
|---|---|---|---|---|
| `shared-inbox` | 553,000 states/s | 31% | 348,000 | 50% |
| `duplex-credits` | 439,000 | 38% | 287,000 | 58% |

Eight threads that share nothing thus keep only 63 to 65% on these machines, so no engine could reach 70% against an idle one. Of the rest, about 4 s go to opening and compiling.

**The tail is gone.** In `duplex-credits`, 25 members were short of work 1.5 s before the end, and 102 half a second before it. That fits the guess about large cells, but the prototype's job of 7e9 states was not run. The slow workers added a tail of 4 s.

| tried on `shared-inbox` | time | |
|---|---|---|
| Gifts sooner: short of work below 90 ms, in place of 19 | 19.5 s | No gain. |
| A third as many messages, and longer slices | 18.1 s | No gain. |
| No survey, so that the tree comes only from splits | 18.9 s | Exchanging and host fell from 229 to 113 worker-seconds, and waiting rose from 188 to 444. |
| Grown by the scheduler from one worker, which takes no survey | 24.2 s | It had 127 workers after 6 s. It sent 0.12 states for each, against 0.33. |

I had expected the survey's tree to be the better one. Splits by real states cut a third as many steps, and the survey pays only by giving all members work at once. A survey with fewer forks may get both gains.

**Two held-out jobs never got to cells' strength.** `replica-chain` (28 slots) and `gpu-inbox` (48 slots) raised an alarm within a second or two. The same proof by levels then took hundreds of microseconds a state, and neither ended in its time. An alarm still costs all that levels cost.

## A new leader

The leader holds nothing that the members do not know, so a new one asks each for its cells and treats the rest as lost. Storms found two mistakes in the first 3,500 seeds, neither a wrong answer: a fence with nobody to fence off was never answered, and a newcomer that only the old leader knew of had a tree that no longer fitted.

## Next

- Memory and long proofs: see [laps](laps.md).

## A second question for a cluster

No job above filled its workers, and the prototype's tail came at 7e9 states. Does a job of several billion end as well, once members must keep near the line and move states to disk? Does it survive the loss of a machine then? And do cells match stretches on a long job over a real network, where one machine's cheap messages hide a narrow front?

## The simulator's reach

Its proofs are short, and no ambush aimed at cells. So only about 2 nights in 100 had cells inherited, and after a change elsewhere none of the test's 120 did. Those nights now also have three ambushes on a report from a busy member, and 12 in 100 do.

## As the default

Of 2,643 tests of the command and the cluster, one failed on cells, since it took a proof for one by levels. The campaign's calm phase found three things that no test of cells had:

- A new leader counted a recovery although nobody was lost, and showed 0 states until it had taken stock.
- The status said that messages were being searched again whenever the mean progress fell. In no order, that happens with nothing lost.
- An alarm restarted the same search by levels. The plan now makes a search of its own.

Damage to the overflow had counted as a failed check. It now sends the group back to its [checkpoint](checkpoints-of-cells.md).

## Stragglers

A slow member soon gives its work away, but the states for its cells still come, and a checkpoint waits for it. The leader names one whose counted work for each µs is under a quarter of the median for 5 s. States a second would accuse whoever has dear cells, and time outside its own slices whoever has a guest. This has run only on simulated clocks.

## The leader of 1,000 members

The real members ran in one process, on simulated clocks and the default times. Each state was given about 1 ms, so that 1e6 to 5e6 states last 8 to 10 s, and eight members were killed halfway. These are the bytes on the leader's lane, in single runs. Its processor time was not measured.

| members | lists of moves | first news | the busiest later second | into the leader, at the loss |
|---|---|---|---|---|
| 125 | whole paths | 23 MB | 2.5 MB | 1.4 MB |
| 500 | whole paths | 322 MB | 41 MB | 5.5 MB |
| 125 | packed | 1.8 MB | 0.6 MB | 0.3 MB |
| 1,000 | packed | 109 MB | 25 MB | 2.2 MB |

On 1,000 it sends 1,400 to 5,500 messages a second, and gets 2,400 to 7,400.
**The first news still grows with the square of the group**, since each member gets the whole tree. At 11 ns a byte that is about a second, once. Later news is paced by its size, so its share of the leader's time is bounded.
From 200 members on the leader takes no cells, and links with payloads wait in line, where each was found by a scan of all peers.

Two ways to end the square were weighed and not built. Relays need the leader to keep each list until all have it. If only those who forward a state told of moves, a member could learn a split that the leader never hears of, and an heir would split that cell otherwise.

## One layer with levels

Cells and stretches share `Membership`, and the mapping of exceptions to setbacks. Levels keep their own: a member of theirs works in one epoch while it forms the next, and ignores older terms, which a takeover needs. Sharing would trade about 15 lines for two more parameters.
