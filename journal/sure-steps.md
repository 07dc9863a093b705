# Leaving rests out of a proof

## The problem

Finding a state's rests and judging them took 32 to 92% of its time. Beside a link failure, a time-out cuts a queue of n requests in about n²/2 ways, so 120 unsignaled writes cost 3.5 to 10 ms a state.
A search by levels needs each hang in the first state that has it. A proof needs it in only one. [pulling.md](../docs/design/reductions.md#further-rules) has the rule and its argument.

## The options

Two prototypes skipped a state's rests if a thread was sure to go on. They differed in how they kept a cycle from passing its judgement round for ever.

| option | gain | why not as it was |
|---|---|---|
| One order of all states, fitted to seeded runs | 1.0 to 5.5 | An eager step that goes back in the order needs a nested search with a cache, which took all the gain of `mpsc-tickets`. Each worker would have to fit the order. |
| A rank for each thread: the sum of its scalars | 1.9, with polled time-outs | Its test of sureness went by the kind of step, and had given a false `safe`. A sum falls whenever a variable dies. |

We took sureness from the first, where it is only what the pull's own tries gave, and ranks from the second. A rank compares counters from the outer loop inwards, and counts only between anchors. So nothing is fitted, nested or cached.

## What each part gains

These are calls of native code for each of the first 300,000 states, with stated bounds. Calls are counted. Times are from a machine with five programs to a core, and vary by half. Every row has the same states as the search by levels.

| protocol | levels | sure steps and heeded time-outs | and any step from no anchor, local guards, `close`, `revoke`, `settle` | states with rests | µs by levels | µs in a proof | over the roofline |
|---|---|---|---|---|---|---|---|
| `fetch-add-tail` | 511 | 63 | 59 | under 1% | 30.8 | 4.3 | 9 |
| `credit-ring` | 194 | 25 | 26 | 10% | 23.4 | 2.8 | 11 |
| `standby-replay` | 180 | 30 | 25 | under 1% | 9.5 | 1.4 | 5 |
| `failback-arm` | 148 | 41 | 34 | 6% | 11.1 | 1.7 | 13 |
| `duplex-credits` | 117 | 53 | 30 | 21% | 6.9 | 2.1 | 24 |
| `mpsc-tickets` | 71 | 39 | 31 | 14% | 4.9 | 2.1 | 16 |
| `cursor-rewind` | 51 | 16 | 17 | 4% | 2.9 | 1.2 | 16 |
| `stripes-flush` | 39 | 16 | 15 | 8% | 2.1 | 0.9 | 12 |
| `faa-revoke` | 37 | 27 | 21 | 24% | 2.1 | 1.3 | 11 |
| `rsocket-credits` | 36 | 12 | 12 | 2% | 3.1 | 0.9 | 7 |

The times of a proof are the best of several runs, and of the expander alone. The roofline is an estimate: to copy, hash and look up each successor, and to store a state, at 0.07 to 0.5 µs.
So a state is still 5 to 24 times above it. Native code is about 40% of what is left, the tape 25%, and the backlog 10%.
A state takes 11 to 59 calls for its 2 to 9 successors, and leaves its recorded branch 5 to 12 times. No one cost is large enough for tuning to give much more.

The first column's gain includes that a proof walks from no busy state, and takes no events in a state that cannot become quiet.

## Long queues

| change | measured on | before | after |
|---|---|---|---|
| sure steps | 120 unsignaled writes and a link failure | 3.5 ms over the first 2,400 states | 0.07 ms over all 29,284 |
| Heed a time-out even if the step without it makes no headway, as in `await (credit \|\| failed(q))`. | a queue of 128, signaled every 32; its first states | 4,993 calls | under 300, with the next row |
| Place each late packet once, and not once for each longer start. | the 120 writes, by levels | 26,000 to 39,000 calls | 12,000 |
| Find equal starts by a table, and record nothing for a new long shape. | the same | 1.4 ms | 0.8 ms |
| Keep the memory of forgotten shapes. Its page faults were 45% of the time. | the queue of 128, for 3 s | 93,000 states | 284,000 |
| Move only the words that a long queue has in use. | the wide night's `credit-ring` | 17 µs | 11 µs |
| Shorten the opening beside any deep queue, together with the pilot. | that whole job | 22 s | 8 s |
| Leave out of the scan each arm that its thread's variables close. | RTRS at depth 256 | 6.5 ms | 0.17 ms |
| Try no age of a load past one that has no step. | `failback-arm` | 34 calls | 29 |

The ring with a queue of 128, 256 messages and a link failure is now `safe` in 21 s, with 8.8 million states.

## What failed, and wrong guesses

- We expected steps that end at an eager wait to lose much. Counting every place as an anchor, which is unsound, changed no count of calls.
- A static test for places that no run passes for ever saved at most 2 calls in 18, and was taken out.
- Ignoring histories that wake a thread gained nothing, so they still spoil sureness.
- Two planted bugs survived because they were harmless. No `reset` is sure, so an error cannot be undone along sure steps. And a step that pulls a time-out makes headway by that error, unless there is an avoidable end.
- Beside an avoidable end we found no argument for more than deliveries. A fair hang can depend on a quiet state that a sure post would pass.
- We wrote that a proof is the same with more room under a bound that it does not name. Under `srd` and `ud` a tester found four that are smaller, since a small `unplaced` adds steps there. None had another verdict or coverage.

## What is left

- By levels a time-out still has n²/2 rests, so the shortest trace of a violation behind a long queue is slow.
- A ring that fails over and replays has too many states: 166,000 with a queue of 16 and 2.0 million with 32, or about n^3.6. They differ in the reader's lag, and in how far the old link got.
- Each step still copies a whole state, by its capacity. RTRS at depth 512 also takes 25 s to compile.
