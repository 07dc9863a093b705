# Long histories, and a tape that thrashed

## The problem

The slowest jobs of a real night cost 24 to 254 µs a state. A profile of one led with `Script::append`, `Shapes::add` and `malloc`, so the tape was blamed for all of them. Counters by phase, on 15 wide rings, showed four causes.
[Walks](short-walks.md) were one. The worst was not in any profile: states that passed their budget of events took small steps, and so had far more successors.

Figures are for a state, from level 60 to 100 of a search that keeps 2,000 to 30,000 states of each level. Work is counted, in thousands. Times are single runs on a machine whose speed varied by half.

## What each change gains

| change | job | before | after | same successors |
|---|---|---|---|---|
| No time-out is tried on the way to rests if a thread must wake (728743f8) | `failover-ring`, 64 slots | work 126; 20 starts | 12; none | yes, but for budgets |
| Deferred polls are taken once, where errors come late (f8492188) | the same | work 11.6 | 8.2 | yes |
| Likewise where they come at once (9cb251ea) | `fetch-add-tail`, window 46 | work 65 | 24 | yes |
| Atomics that run behind an event are not tried before it (c0488550) | the same | work 24; 53 µs; 22% of pulled states over budget | 12; 12 µs; none | fewer |
| Blanking looks only at values that a cursor has passed (bf1cf330) | `derecho`, window 16 | 31 µs | 15 µs | yes |
| A branch is recorded when it comes again (941ba662) | `duplex-credits`, window 16 | 157 µs; 524 operations added | 112 µs; 147 | yes |
| | `srd-reorder`, 10 slots, with 64 MiB | 15.6 µs | **19.5 µs** | yes |
| A tape may have 256 MiB, if the others leave that (f2f6ccb6) | the same | 19.5 µs; 1.13 pulls called | 13.5 µs; 0.09 | yes |

Together, `fetch-add-tail` at 128 slots and a window of 64 went from 278 µs to between 10 and 16. The second time costs where the tape is emptied again and again, and the last row takes that case away.
941ba662 also replaced the hash map that shared equal operations by a table that forgets. Its hash and its probes had been 28% of `duplex-credits`.

## Wrong guesses

- **`fetch-add-tail`'s histories are too long for the tape.** They were, but only because they were quadratic. Each of n time-outs polled all completions before it. And each atomic tried each later one first, which walked down the queue to a dead end.
  Dead ends take no step, so the kernel's counters did not show them. The count of events tried did.
- **The first mend missed its job.** It was for late errors, and that ring's come at once. The counted work was equal to the last digit.
- **`rep movsb` is slow.** Turning it off made no difference that could be measured, at 2 to 3.5 KB.

The rule for waking first applied only beside more than 8 events, where few random variants reach it. It costs under 1% of the work without that limit, so it has none.

## What is left

| where | cost | why |
|---|---|---|
| Atomics that run late (`atomics = any`), with a window of 16 or more | 80 to 350 µs, and many states over budget | Later words can be placed before an atomic runs, so n time-outs have n²/2 real histories. It needs a reduction, and no cache. |
| Event loops that poll one by one, as `duplex-credits` with a window of 16 | 110 µs | 31 successors, from 54 steps. |

A ring three times as wide was to cost at most twice as much. It costs 1.7 to 2.9 times, since a state and its histories both grow with the window. These are the µs of a state late in a proof, by `state_costs`, on protocols that were not profiled.
Each is the median of three runs, with the worst, and the two builds took turns.

| protocol | 0.6.0 | three times as wide | now | three times as wide |
|---|---|---|---|---|
| `gpu-inbox`, 14 slots | 4.5 (5.7) | 38 (42) | 4.1 (5.5) | 11.9 (12.5) |
| `replica-chain`, 8 slots | 2.9 (3.1) | 6.5 (7.0) | 3.4 (4.2) | 6.1 (6.5) |
| `locked-ring`, 4 slots | 2.2 (2.3) | 6.2 (7.2) | 1.9 (2.0) | 4.6 (5.8) |
| `mirrored-log`, 6 slots | 1.7 (2.4) | 3.8 (4.4) | 2.2 (3.3) | 3.8 (6.6) |

## The ordinary state

It did not get cheaper. On twelve middling jobs the expander's time is 18% playing the tape, 12% blanking, 18% other generated code, 5% copies, and then nothing over 3%.
Over half of playing is three dependent loads that miss the cache: a fork's slot, its place's number, and that operation. Keeping the outcome in the slot would save one, or some 2% in all, which this machine could not measure.
States as ids of components were not tried.

Middling jobs were to take half the time, and that was missed. These are processor seconds on one thread of a quiet machine: the median of three runs in turn, with the worst. The later build is cc5c4236, with all its other changes.

| not profiled | 0.6.0 | now |
|---|---|---|
| `claimed-tasks`, 9.7 million states | 20.8 (21.3) | 19.6 (19.7) |
| `gpu-inbox`, 1.6 million | 9.4 (10.8) | 7.4 (7.7) |
| `locked-ring`, 3.1 million | 11.5 (16.1) | 11.2 (11.5) |
| `mirrored-log`, 21,000 | 2.0 (2.1) | 1.2 (1.3) |
| `replica-chain`, 3.2 million and now 2.4 | 12.3 (13.0) | 9.6 (9.9) |

`shared-credits` ended on neither within 40 s. Of the profiled ones, `fetch-add-tail` at 52 slots ended after 17 s, and on 0.6.0 not within 40.
