# Queues get bits for what they hold

## The problem

Engineers state the depth that their queues really have. A state had bits for every place, and each step copies a state. So the same 600,000 states of a failover ring
cost 8 µs at a depth of 16 and 92 µs at 1,024. A walk through the depths of all benchmark protocols found 4 to 51 times at 512.

## Options

| option | why not |
|---|---|
| Search with a lower `depth`, and raise it like a default bound | A lower depth is another program. `has_room` sees it, a trace would name it, and a hang at it needs the replay's doubling. All of that would have had to learn about a bound with a ceiling. |
| States of varying length | The tables, logs and network take records of one size. |
| Throw at a spill | Whether a violation or a spill comes first in a level would be a matter of timing, and so would the layout and the digest. |
| No runs, only doubling from 32 | Each try costs a compile, and a queue can fill late in a large search. |
| **A width beside the capacity, and a coverage point** (a9e242ce) | Chosen. No guard sees a width, so the program stays the same. A stop point ends a search at the end of a level, which is deterministic already. |

A step that outgrows a width is enabled and gives no state, like one that ends its run. It can only hide runs, so random runs need to know nothing of widths, and the point voids any search that reached it.
A search in no order can meet a spill or an alarm first, so the next search goes back to the widths from before it.

## What went wrong

- **Leaving the function was not enough.** A push can lie in a shared routine, whose result is a value and no status. Its caller went on with half a step, and looped for ever. Now every caller of a function that may *abandon* checks a note.
  The first test whose runs missed the full queue found that. Nothing had spilled in the benchmark.
- **Blanking pushes too**, when it completes failed requests. So does the making of the first state. Both would have left half a state to be expanded.
- Code reads the entry past a queue's size, and expects zeros. So a narrow queue keeps one entry that is never used.
- A search for a way out clears its coverage, and would have lost the point.

## Figures

Processor seconds of whole jobs on one thread, single runs on a busy machine.

| job | shallow | depth 1,024 |
|---|---|---|
| the failover ring, 640,000 states, 0.6.0 | 7.1 | 13.7 |
| the same, with widths | 7.1 | 8.1 |
| `mpsc-tickets`, 828,272 states | 8.4 | 7.3 |
| `standby-replay`, 255,944 states | 3.0 | 4.6 |
| `rendezvous`, 2,000 states | 0.5 | 1.1 |

That left a fixed 0.5 to 1.5 s. The runs that measure the queues compiled the wide model, and a stated depth shortened the opening, so that a small job went on to a proof.
The runs now begin at a width of 128, and the opening goes by the widths. `standby-replay` then took 4.1 and 4.3 s, and `rendezvous` 0.8 and 0.8.

These are the µs of a state late in a proof, by `state_costs`, on protocols that were not profiled. Each is the median of three runs, with the worst, and the two builds took turns.

| protocol | 0.6.0, depth 16 | 1,024 | now, 16 | 1,024 |
|---|---|---|---|---|
| `gpu-inbox` | 5.4 (5.6) | 222 (260) | 4.7 (4.7) | 4.0 (6.1) |
| `replica-chain` | 3.7 (3.9) | 57 (60) | 4.0 (4.8) | 4.2 (6.3) |
| `locked-ring` | 3.6 (4.6) | 147 (280) | 2.6 (4.6) | 2.8 (2.8) |

And these are the processor seconds of whole jobs on one thread, on a quiet machine, likewise. The later build is cc5c4236, with all its other changes. A job was stopped after 40 s.

| protocol | 0.6.0, depth 16 | 1,024 | now, 16 | 1,024 |
|---|---|---|---|---|
| `gpu-inbox`, 16 slots | 8.6 (9.4) | stopped | 7.6 (8.1) | 8.3 (8.5) |
| `replica-chain`, 8 slots | 7.0 (7.4) | 25.6 (26.2) | 4.7 (4.8) | 5.5 (6.0) |
| `locked-ring`, 4 slots | 30.0 (31.8) | stopped | 10.2 (10.7) | 10.6 (11.4) |
| `mirrored-log`, 6 slots | 0.9 (1.0) | 2.4 (2.5) | 0.7 (0.8) | 0.8 (0.8) |

A depth is not always empty. `duplex-credits` sends while `has_room`, so at a depth of 256 its window is 256, and a state by levels still costs 130 µs.
