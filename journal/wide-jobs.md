# Wide, short jobs stay on levels

**The problem.** A job of 1e9 states in under 64 messages should keep 60% of one thread's speed on 128 one-core workers. It kept [about 20%](stretches-on-real-machines.md).
The plan was *teams*: a stretch's states hashed over several workers, with no barrier. They were not built, and the target is still missed: projections now give 41%.

## Why not teams

- That plan dates from when a message took 13 levels. With sure steps it takes about four, so such a job has some 300 levels of millions of states. Their barriers are 5 s in all.
- The prototype's teams got 44 to 50% without start-up, and its stretches got 51% at one value a worker. This job has half a value a worker.
- Teams need their own termination, checkpoints and growth. Levels have those, and also serve violations and `any`.

A proof by levels has all of a proof's reductions, also after a value has outgrown a member. It then loses only its work so far.

## The method

`group_bench --state-ns` counts states in place of time, so a run repeats exactly on a crowded machine. With `--scale`, a small job stands for a wide one. Members are real, and costs are assumed:

```sh
group_bench --proof --members 128 --state-ns 1700 --message-us 270 --byte-ns 12 --spread 2 --jitter 1.5 --scale 128 --recruit-s 1.5 \
  bench/coupled-night/duplex-credits.ring -DSLOTS=3 -DMESSAGES=10
```

So the mean member takes 2.6 µs a state, 0.4 ms a message and 18 ns a byte, of which 7 stand for handling claims. The group starts as one member. The searches before the proof are left out.

| stands for | before | after |
|---|---|---|
| `duplex-credits`, 7.8e8 states in 101 levels | 56.4 s, 29% | 39.1 s, 41% |
| `faa-revoke`, 1.2e9 in 288, with fewer reductions than today, and without the last change below | 83.2 s, 29% | 59.2 s, 41% |

## Each change

These pairs are from different stages, so only a row's two figures compare. All but the last are of `faa-revoke` with 7e8 states.

| change | without, with |
|---|---|
| Loans come from partners across the group. From the next eight members, a surplus moved four places a level. | 45.9, 36.6 s |
| Beside loans, partitions move only for 25% of waiting (now 30), not 6%. Each move also cost a level of whole states. | 40.7, 37.8 s |
| A link expects a reply only as often as levels end. It probed after 0.1 s. | 299,000 and 69,000 probes; not timed alone |
| While levels widen and most messages are ahead, a job asks for the members that it will soon use. | three moves to reach 128, and one |
| A peer that has sent its last claims gets all its answers at once. | 37.8, 37.1 s, with 1% of states expanded ahead |
| A partition follows from the fingerprint, so a claim leaves it out. | 15, 13 bytes |
| Three times as many claims may be open. With one hop, batches had been 9 KB. | 41.2, 39.1 s |

## Real workers

`faa-revoke` with 12 slots, a window of 2, 2 faults and 24 messages has 11,368,468 states. These are three alternate runs on 16 workers that shared four cores of a crowded machine, all with one digest. One thread took 74 s of processor time.

| | before | after |
|---|---|---|
| seconds | 36.0, 27.4, 30.5 | 33.0, 25.7, 28.8 |
| the workers' processor time | 110, 86, 101 | 102, 82, 89 |
| bytes a state, with TCP and TLS | 62, 64, 65 | 41, 40, 40 |
| thousands of packets | 146, 133, 137 | 84, 74, 76 |

On 16 machines of eight workers, a far larger `faa-revoke` was stopped after 100 s, and its count was lost. It had all 128 workers after 6 s. They then searched for 79% of their time and waited for 17%, in levels of up to 2.4 s.
The projections wait half as much in long levels. Every member waited alike, so I suspect families of dear states, which eight partners cannot share out. I had also guessed that job's size far too low, from smaller rings: its analysis of dead values passes its budget.

## What failed

**Choosing who wins a claim.** I expected a consistent winner to keep relatives together, and halve the claims. These are claims a state on real graphs of 9e6 states, for 128 members that forget nothing:

| the winner | `faa-revoke`, 3.9 successors | `stripes-flush`, 3.0 |
|---|---|---|
| the first, from a scattered start | 1.98 | 1.76 |
| the first, from ranges of one thread's order | 1.92 | 1.73 |
| such ranges in every level | 1.86 | 1.69 |
| the lowest member | 1.82 | 1.70 |
| the parent that differs in the fewest bits | 1.88 | 1.68 |
| the member that made it most often | 1.88 | 1.67 |

**A head start** (1bdd1f0e, removed by bf342bac) expanded the next level's first states during the wait. It gave 36.7 s against 37.8: only 7% of states were granted in time. That did not pay for a second way to a state's successors.

A cache of four times the size saved 5% of claims and 1% of time. Batches of twice the size, and 1,024 partitions, gained nothing.

## The four ways to balance

| switched off | projected seconds | |
|---|---|---|
| nothing | 59.2 | |
| loans, so that shares of claims take over | 81.8 | Loans are the quick way. Shares serve only levels under 50 ms, where [loans lose](claims.md). |
| moves for speed, and with them the speed test | 58.3 | They gain nothing on members within a factor of two. They stay for [one that is ten times slower](where-a-group-waits.md). |

None was switched off on real machines, so none was deleted.

## What is left

A projected state costs 4.9 µs: 2.6 for itself, 1.2 for 67 bytes and 1.1 for messages. So even with no waiting, two hops keep 54%. To reach 60%, states must stay within groups of about ten, which is the case for teams after all.
