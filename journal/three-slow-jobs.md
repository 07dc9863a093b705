# Three jobs that cost more than their states explain

All are of the coupled night. Times are seconds of one core, from single runs of a lightly optimised build on a crowded machine, where the same run varied by a sixth.
Only changes that keep every count, digest and trace were considered.

| job | states | 0.3.0 | before | after |
|---|---|---|---|---|
| `mpsc-tickets`, two faults | 2,805,605 | 13 | 54 | 24 to 26 |
| `failback-arm`, `BUG=3` | 414,239 | 7.6 | 39 to 45 | 32 to 35 |
| `srd-reorder`, `BUG=2` | 2,369,841 | 11 | 31 | not changed |

## `mpsc-tickets`: a scout with no memory

The scout for [unread races](judging-cheaply.md) must know which words a walk names, and the judge's cache held only a walk's length. So it walked each way to its end:
72 million steps for the first 800,000 states, against the judge's 2.4 million. Finding rests took four fifths of the expander's time.

The scout now has a cache of its own, which keeps with each point the words that are named from there on. Finding the rests of those states took:

| cache | 2^30 cycles |
|---|---|
| none | 52 |
| 2 MiB, asked from the fourth step on, as the judge's is | 16 |
| 16 MiB, likewise | 14 |
| **2 MiB, asked from the start** | 11 |
| 16 MiB, likewise | 12 |

A planted bug that drops the remembered words fails on the ninth random variant. Steps that are not taken count as no work, so a pilot or a random run that scouts gets further on its budget.

## `failback-arm`: a wide state, many times over

The pilot gives it 44 stores and 52 unplaced words. There is no one cause.

| part | seconds | fate |
|---|---|---|
| The reference checker confirms a large hang. | 12 to 19 | Now 7. It copied the state for each of a load's 45 ages, and now stops at the first that has no step. |
| Two proofs, which both raise an alarm | 7 | Left. The first alarm could be false. |
| Compiling, mostly for those two and the search by levels | 9 | Left. |
| The search by levels, and the walk back for its trace | 10 | Left. |

The walk back spends 1.5 s on ordering a beam's states. I guessed that most of those tie with the farthest and are thrown out at once. Refusing them beforehand gained 0.3 s at most, and was dropped.

## `srd-reorder`: more shapes than a tape holds

Its [tape](the-tape.md) is full at 273,000 events, and is emptied every 0.3 to 1 s.

| a tape's most | times emptied | seconds |
|---|---|---|
| **64 MiB** | over 39 | 31 |
| 128 MiB | 2 | 28 |
| 256 MiB or more | 0 | 19 to 23 |

The limit stays, since each thread has a tape and long queues fill whatever room it has. What four times the room would cost them was not measured. Smaller events would need no such trade.
With room, two fifths of the expander's time still goes on rests: 3.2 million starts for 2.2 million states. Only a reduction would remove those.
