# The cost of a shortest violation

Violating jobs were a third of the coupled night and most of the wide one. Their traces had to stay shortest.

These are seconds of one core at the nights' sizes, from single runs of a `-O1` build on a busy machine (about ±30%). "Before" already had the pilot and unread races.
"After" also has the cheaper scans and queues that were made in the same hour. Where both runs ended, the depth is the same.

| job | before | after | what helped here |
|---|---|---|---|
| `credit-ring` | over 150 | 7 | its cover |
| `cursor-rewind` | 50 | 12 | one search for two; due deliveries |
| `stripes-flush` | 29 | 10 | the pilot; due deliveries |
| `duplex-credits` | 20 | 9 | due deliveries |
| `faa-revoke` | 49 | 31 | the pilot; due deliveries |
| `mpsc-tickets` | 91 | 55 | nothing: other changes halved its states |
| `srd-reorder` | | 31 | one search for two |
| `standby-replay` | | 53 | due deliveries |
| `nccl-port-failover` | | over 558 | due deliveries |
| `failback-arm` | 33 | 22 to 38 | nothing: most is replay |

## Repeated searches

- `cursor-rewind` and `srd-reorder` found their shortest trace, and then searched to its depth again with late receives. A job with an early trace now takes those as soon as a safe job would. That halves both.
- In `stripes-flush` a bound first waited at level 66 of 73, which lost 3.2 million states. The pilot now flies after the opening of a job with an early trace, or with 64 messages.
- `failback-arm` still loses a proof of 5 s, since its random runs find nothing in time.

## A cover that was missed

`credit-ring` had over 11 million states where 0.3.0 had 51,225. We guessed at the budget of histories, and then at dead values. In fact raised bounds had made each step dearer, so that the seeded runs
used up their work before they saw "the ring is full". Its words then stayed observable. The runs now get work in proportion to the state's width, up to about a second, which is spent only if a cover stays unreached.
A cover that they miss is still such a cliff.

## Rests

Rests and their judging were a quarter to three quarters of a state.

| option | outcome |
|---|---|
| Prove first that there is no hang, with violating steps as ends. | Not built. It needs the whole space, where the trace needs only the first levels, and a broken ring often hangs too. |
| Use sure steps, and judge only the last level in full: a hang that was put off is still there. | Not built. It is sound, but each job whose shortest violation is a hang is searched twice, and the early trace does not tell which those are. `standby-replay`'s is an assertion, and its shortest a hang. |
| Prune by a lower bound on the steps to a violation. | Not built. Any `deliver` may fail, so the bound is a few steps, and most early traces are 2 to 4 times too deep. |
| Do not store the last level. | Not built. It has 3 to 21% of the states, and storing is under a tenth of their cost. |
| [Due deliveries](../docs/design/reductions.md#further-rules) | Built. It asks only the state in hand. |

| job | states with a due delivery | gain of its middling search |
|---|---|---|
| `failback-arm` | 95% | 1.2 |
| `standby-replay` | 84 to 99% | |
| `cursor-rewind` | 81 to 90% | 1.5 |
| `faa-revoke` | 83 to 89% | 1.4 |
| `stripes-flush` | 79 to 86% | 1.5 |
| `duplex-credits` | 65 to 75% | 1.2 |
| `nccl-port-failover` | 24 to 52% | |
| `mpsc-tickets` | 20 to 49% | none |
| `srd-reorder` | 26% | |
| `credit-ring` | | 2.3 |

Counting raced writes and queue pairs with no fault left was meant to help `standby-replay`, and did not. It stays, since it is no longer than the rule that it replaced.

## Sleep sets

They were not built, and nothing new was measured. An oracle leaves 2 to 3.7 times fewer successors, but the gain would be less:

- Two pulled steps commute only if their histories, followers and blanked values do. Most steps of a ring touch one direction, so a rule by footprints would seldom apply.
- Sure steps and due deliveries read each thread's pull. A thread that sleeps would bring its state's rests back.
- A mask depends on the way to its state. It would have to travel and be saved with it, and be joined when a state is met twice, which a search by stretches cannot do in time.

## What is left

- In `nccl-port-failover` four states of five are not quiet, and their walks are 60% of the counted work. They only serve `minimal`.
  Its hang shows at depth 95, after 112 million states. It was stopped early in the search in smaller steps, which may take as many again, with `minimal` still false.
- The replay of `failback-arm`'s hang lists it on the reference checker for 8 s, and again for each early trace that is a hang.
- `mpsc-tickets` has 19 million states, most with a consumer that waits at a hole.
