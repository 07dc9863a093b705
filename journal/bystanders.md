# States that the fabric alone leads to

**The problem.** The full night needs proofs at half their cost. Three protocols take 93% of its planned time: `faa-revoke` 34%, `cursor-rewind` 21%, the same with a death 20%, and `duplex-credits` 19%.

Counts below are of proofs up to a fixed number of deliveries, at the night's own sizes. They include a ring's start. The machine had up to four programs to a core, so two builds were timed at once on one core.

## A state's cost is flat

A state took 1.5 to 2.3 µs, and 15,500 to 22,300 instructions under callgrind. Native code was 20 to 40%, playing the tape 9 to 18%, the table and its queues about 15%, and marks about 20% where they apply.
Expanding each state eight times in a row made it at most a quarter cheaper, so neither branches nor caches are the main cost.

| change | times quicker | fate |
|---|---|---|
| Batches of 2,048 words in a stretch, for 16,384 | 1.00 to 1.07 | Kept. 512 words gave 0.98 to 1.03. |
| With that, one sum for marked successors, a filter before the search for races, a mask for spills, and three smaller edits. These were not timed singly. | 1.02 to 1.08 in all | Kept. |
| The outcome in the tape's table of forks, where a third of playing waited | 0.98 to 1.02 | Dropped. The table doubles. |

So a state is still 15 to 20 times above the hardware's 0.1 µs. Half of blanking is the search for values that are alike, which is 6 to 8% of a state.

## What paid: asking which states are needless

A stored state that steps of the fabric lead to from another stored state adds nothing. A brute-force count of those, at small sizes, gave a ceiling for each protocol, and the steps on the way named the rule at fault.

| | states | with none that a sibling leads to | with none that any state leads to |
|---|---|---|---|
| `faa-revoke` | 659,574 | 442,036 | 45,198 |
| `cursor-rewind` | 97,897 | 56,161 | 44,804 |
| the same with a death | 307,303 | 284,106 | 132,647 |
| `duplex-credits` | 258,371 | 249,567 | 229,869 |
| `srd-reorder` | 18,374 | 13,664 | 2,917 |

| rule, each on top of those above | fewer states |
|---|---|
| A `revoke` pulls only for its region, where its wait had made a step of every event; and an explicit queue pair shows only the arrays of its next steps. These were not counted singly. | `faa-revoke` 4.06 times, and 5.41 with two faults |
| [Subsumed steps](../docs/design/reductions.md#further-rules) | `cursor-rewind` 2.74, and 1.17 with a death; `faa-revoke` 1.09 and 1.41; `mpsc-tickets` 1.04 and 1.27; `stripes-flush` 1.19; `failback-arm` 1.14; `shared-inbox` 1.08; `duplex-credits` 1.01 |
| [Early credits](../docs/design/reductions.md#further-rules) | `cursor-rewind` with a death 1.65; `standby-replay` 2.55 if marks are off; `srd-reorder` and `stripes-flush` 1.01 to 1.02 |

Looking for subsumed steps takes 1 to 6% of a state, and for credits up to 4%. So `duplex-credits` and `srd-reorder` gain nothing.

## Whole jobs

`check --workers 1`, in seconds of processor time with compiling and the opening. 066c9e1f and the new build ran alternately on one core. The new build also has [other changes](../CHANGELOG.md). Every run was `safe`, and each build repeated its count and digest.

| job | states before | after | seconds before | after |
|---|---|---|---|---|
| `faa-revoke`, 10 slots, window 1, 40 messages | 3,964,800 | 931,754 | 14.3, 11.8, 12.6 | 4.9, 6.1, 5.8 |
| `cursor-rewind`, 12 slots, window 4, 32 messages | 5,185,936 | 1,605,677 | 16.9, 13.6, 15.7 | 6.8, 6.6, 7.3 |
| the same with a death, 6 slots, window 3, 24 messages | 5,530,372 | 2,583,084 | 15.0, 17.6, 15.5 | 11.4, 11.4, 10.1 |
| `duplex-credits`, 3 slots, 4 replies, 24 messages | 4,181,360 | 4,139,631 | 11.4, 13.1, 13.1 | 11.0, 13.1, 13.1 |

## Options that lost

| option | why not |
|---|---|
| Drop any state that a stored one leads to. | The count would depend on the order of the search. |
| Sleep sets. | Not built. A post gives the peer's load new histories, so a whole pull can seldom be skipped, and sure steps need the pulls anyway. |
| Take steps at once without marks, in variants that have no reader. | The same states in five protocols. `cursor-rewind` with a death had 1.10 times fewer, at nearly twice the cost each. |
| Take writes that nothing will read out of a queue. | On a dump of one message's states it merged 1.8 to one, and early credits 2.5, with real steps alone. |

## Tests

`--bystanders` and `--credits` aim at these rules. One condition has no planted bug: that a credit's load begins its guard. It survived 700 seeds, probably since a run that fails a guard can as well not try it.
Nor have those that a step moves no thread, or that a subsumed one moves some, which serve the induction.

## Left

- `duplex-credits` rests between `post_recv` and the load of its slot in over a quarter of its states. Putting the `post_recv` off would over-approximate, and need an alarm for a missing receive.
- In `srd-reorder`, 62% of the states have an accept that is observable, because the pool is short.
- `MESSAGES=any` proves `faa-revoke` with 10 slots in 18 s, and `cursor-rewind` with 8 in 7 s. Their long jobs in the night take thousands of seconds each.
