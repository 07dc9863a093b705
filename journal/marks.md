# Marks

Each lag of a consumer was a state, and multiplied what a failover leaves. [Marks](../docs/design/reductions.md#marks) let a proof's reader run at once, and check for races afterwards.
Times are from a build with little optimisation, on a busy machine.

## The first version

| states | without | with |
|---|---|---|
| `striped-flush`, 8 slots, 4 rails | 1,410,708 | 2,467 |
| `pull-credits`, 20 slots | 74,201 | 6,621 |
| `fetch-add-tail`, 16 slots, two faults | 208,228 | 30,635 |
| `standby-replay`, 16 slots | 221,888 | 45,211 |
| `shared-inbox`, 3 clients | 6,316,759 | 2,637,301 |
| `failback-arm`, 12 slots | 324,397 | 142,056 |
| `faa-revoke`, 6 slots | 3,849,359 | 2,029,004 |
| `cursor-rewind`, 7 slots | 453,195 | 246,178 |
| `stripes-flush` | 880,773 | 830,878 |
| `duplex-credits`, `srd-reorder` | | the same |
| `mpsc-tickets` | 179,288 | 287,176 |

At these sizes, compiling and the opening take most of the time, which fell by a factor of 2 at most.

The last four have event loops. Another arm can open at any time, so their steps really do not commute. `mpsc-tickets` probably lost by keeping the values of its slots. So event loops are no readers now, and their counts are as without marks.
Nor do `rsocket-credits` and Derecho gain.

## What then stopped it

| cause | cure | before | after |
|---|---|---|---|
| A mark on each word that a replay wrote kept the failover's place for a lap. | Count the whole array as marked, unless that meets a race. | `standby-replay`, 32 slots, window 8: over 6.6 million | 1,202,034 |
| No word was written early if any other thread could ever keep its old value. | It is a race only while that thread stands where it would. | `failback-arm`, 32 slots: 4,564,656 | 166,621 |
| 128 slots overflowed the pilot's queues, so bounds were raised round by round. | Its room grows with the words. | `standby-replay`, 128 slots, window 4: still in rounds at 30 s | 515,526 in 9 s |

We had expected marks to follow from the rest of a state. The first row shows that they need not. Steps that are not taken at once leave marks too, for the same reason.

| 128 slots, window 16, two faults, 260 messages | |
|---|---|
| `fetch-add-tail` | `safe`: 1,463,793 states, 18 s |
| `failback-arm` | stopped at 3.9 million of an estimated 21 to 32 million, at 20,000 a second |
| `standby-replay` | stopped at 5.3 million and message 15, at 31,000 a second; so probably 100 million or more |
| `faa-revoke` | out of reach: over 21 million at 16 slots, window 2 and one fault |

## Options

| option | why not |
|---|---|
| Let the reader lag as far as it can, and run it ahead in each state to see what it touches. It needs no marks. | Not built. A state would cost by the slots, and old queues would remember each fault's place. |
| Find the words written early by comparing memory, as the prototype did. | It misses a write of the value that is there. |
| Raise an alarm at any race. | Several protocols race harmlessly on one array. Seeded runs give up just that one. |

## Where marks lost

A writer posts nine free values of 0 to 3, and its reader cannot tell 1 from 2. The proof had 1,279,197 states, and the search by levels 117,280.
We guessed that old marks stayed in the state. But the word raced, so it had no marks at all. It had lost its dead values when the plan was made, before the seeded runs gave it up, and 3^n states had become 4^n.

| option | result |
|---|---|
| Give an array that is never marked its dead values back. | Chosen: 117,280 states. The plan must decide it, since workers share their code. |
| Count the first levels with and without marks. | Chosen too, for a word that is marked and has values that are alike. It drops marks from no job of the two nights (`rendezvous` was not tried). |
| Follow a proof that passes the state limit with one without marks. | Built and taken out. It adds a whole search to each job that is too large anyway. |

Weighing takes 0.1 to 0.7 s for a job with marks: 2.1 s in the coupled night and 3.3 s in the wide one. Three of the wide jobs get an array back.
It misses a marked word whose free values begin only after the first 8,000 states.

## Tests

The first random variants drew each feature by itself, and 14 of 24 planted bugs survived 300 seeds. With a theme for each condition, and a cover for each outcome, each of 28 was caught within 700.
They also show a hole that we had found by reading: a credit that still waited in the store buffer passed for a later one.

[A few conditions](planted-bugs.md) still have no planted bug.

## Left

- A length of `any`. Marks would have to be counted and turned with a form, and headway needs a measure that holds there.
- `faa-revoke`. We suspect the producer's old copy of the head, and the list of its batches' sizes.
- The pilot sizes queues for a reader that lags, so a state of `standby-replay` has 387 words where 82 would do.
- Eager writes of rising cursors. A credit could then end no mark, since no run could leave it out.
