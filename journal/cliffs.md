# Cliffs in the number of states

`failover-ring` had 25,933 states at 63 slots and 2,692,847 at 64. We knew of three such cases, each found by accident. So `bench/cliffs` now walks 24 protocol files along their slots, window, depth and length.
Times are processor time on one thread of a busy machine, from single runs, which vary by 30% or more. Counts are exact.

## The benchmark

It runs `check` at growing sizes for as long as the curve promises a quick job, and flags what is over three times a power law through the sizes before. A search by levels never gets late into a large job.
So `state_costs` sends a narrow beam through the job, and times a short breadth-first search from an early level and a late one. All of it takes half an hour of processor time.

What we had to mend in it:

- A fitted curve of *time* stopped sweeps at 16 slots, since one noisy second looks like a steep power. The time is now predicted from the states.
- A fitted curve of *cost* was flat over the small sizes, and then flagged every wide ring. A state may now cost twice as much in a ring three times as wide, and no more for a depth or a length.
- A sample of 50 states measured cold caches. A search that ends now begins again.
- Seven protocols grow too fast for doubling, and take the sizes 1 to 6.

It still misses a jump that the time limit cuts off before it is three times the curve, as with `pull-credits` below. Only rings with marks are counted at production sizes. The others reach 3 to 128 slots.

## What it found in 0.6.0

It flagged 53 sizes in 70 sweeps. Nine were only protocols that grow steeply, before the last mend above. These are the jumps in states and time:

| protocol | size | jump | cause |
|---|---|---|---|
| `failover-ring` | 64 and 100 slots | over 89 and 45 times | the scout's luck |
| `striped-flush` | window 32, 48, 64 | 17, 26, over 19 times | the same |
| `pull-credits` | window 64 | 18 times | the same |
| `credit-ring`, both files; `standby-replay` | 384 and 512 slots | 421 states in 25 s | a long queue is taken for an endless one |
| `fetch-add-tail`, frozen | 384 slots | over 66 times | the scout or the pilot; we did not look which |
| `pull-credits` | 256 slots | not done in 25 s | `stores` cannot pass 255 |

And these in the cost of a state, as times the curve:

| along | protocols |
|---|---|
| window, up to 64 | `stripes-flush` 56, `fetch-add-tail` 21, `failover-ring` 12, `mpsc-tickets` 10, `credit-ring` 7, `duplex-credits` 6, `faa-revoke` 5, `cursor-rewind` 4, `failback-arm` 3 |
| an empty depth, up to 512 | `mpsc-tickets` 51, `duplex-credits` 33, `failback-arm` 14, `faa-revoke` 10, and 4 to 9 for eight others |
| slots, up to 256 | `nccl-port-failover` 9, `credit-ring` 5 and 6, `striped-flush` 4 |
| length, 4,096 | `persistent-log` 3,480, since its log is an array of that length |

## The causes, and what each mend gains

### The scout's runs never let a reader lag

A proof keeps the marks that the scout's runs used. A reader can take a step at once only when the write that it needs has been accepted, and on a link that can fail, that takes a lag of a whole window. Uniform choices get there seldom. At 63 slots one of 17 runs did, and at 64 none of 14.
A fixed budget made the runs fewer as the ring grew.

| option | result |
|---|---|
| Eight times the budget | Mends 64 and 128 slots. It is the same cliff further out. |
| Keep all that met no race, used or not | Built for early writes (a8f81d77), and taken out (389cb1b5). We had thought unused trust free. But it adds a bit to a state, and `faa-revoke` with 8 slots went from 486,585 states to 634,587. |
| One run in which readers lag as far as they can, round the whole ring, with no budget | Chosen. `failover-ring` with 64 slots: 26,344. `striped-flush`, window 32: 929,736 to 54,141. `pull-credits`, window 64: 553,412 to 16,963. |
| Scout a copy with smaller sizes | Not built. The room for marks and the widths of queues would have to be extrapolated, and a miss repeats the proof. It would save about a quarter of a job of 512 slots. |

The walker of the random runs does not serve here. It takes small steps, and a mark is defined on pulled ones.

### The race at 180 slots was not the scout's

The pilot stopped on its own fixed budget, and gave the credits too short a queue. A full queue places a credit inside a step that is taken at once, and such a step ends no mark. So the next lap raced. Three mends:

- The pilot follows a queue for as long as it keeps growing. With the next one, that proves 180 slots in 6.8 s and 256 in 12.
- The runs that look for an endless queue listed each of its items in every step, and counted a queue as endless once that had cost a fixed amount. They now offer only its head. `credit-ring` with 512 slots went from no verdict to 12 s.
- Marks are weighed again when a bound is raised. The benchmark showed this one only after another change had moved the pilot behind the first proof: `striped-flush`, window 24, had 393,944 states in place of 30,521.

### Arrays of over 256 words had no dead values

We set the limit to 1 at small sizes, to see how high that cliff is: 3.0 times on `shared-inbox`, 1.9 on `mpsc-tickets`, 1.4 on `failover-ring` and `failback-arm`, and next to nothing on twelve others.
The rules that replace values loop over an array, and never needed the limit. Those that take code for each word now reach to 1,024. `failover-ring` with 384 slots went from 220,903 states to 157,864.

### Work that was repeated

Each compile of a proof scouted again, on each worker. The job now scouts once and hands on the result: 512 slots of `credit-ring` went from 12.3 s to 8.9.
The scout also sizes the proof's queues. Before that, a raised bound began with bits for 32 entries, and every wide ring outgrew them and was measured again, for 3 to 6 s.

`failover-ring` with 512 slots and 1,025 messages now takes 25 s, for 275,197 states, and 32 s beside 20 busy cores. In that second run, 41 smaller sizes from 19 slots up were all proved within 30 s. About a third of that is the pilot and the scout, which run on states of full width.

A second run of the benchmark, on states and time alone, flagged only the `striped-flush` above.

## What was not a cliff

**Deferred polls.** They seemed to triple the states of `failover-ring` with 20 slots and depth 12. That was the scout's luck again. With the new scout it has 40,160 states with them and 47,773 without.
On 28 jobs they never lose, and gain up to 2.9 times. So no trial chooses them.

**The budget for dead values.** Nearly every large job reports that the analysis passed it. We built a factor on the budgets, to follow the job's estimate (9f94d460), and took it out (266454d8).

| budget | jobs | states |
|---|---|---|
| a fiftieth | 24 middling ones | 1.0 to 1.4 times as many, so no size can lose much more than that |
| 50 times | the same | equal, but for 1.43 times fewer on `rsocket-credits` |
| 64 times | the first 400,000 states of 12 large ones | 2.4 times fewer on `rsocket-credits`, 6% on `stripes-flush`, 2% on `mpsc-tickets`, and equal on nine |
| 16 times | `failback-arm` with 300 messages | 1.29 times fewer |

At 64 times, one analysis takes up to 5 s and 370 MB, and each worker makes it three times for each search. That would also fail jobs on small workers that run today.
Most of what the analysis finds comes from narrow variables, which it gives up last. `rsocket-credits` would pass any budget at a real size, since its flow is a product of ranges. It needs a flow for each fact, over only the variables that decide it.
The first levels may hide a later gain, and no large job was counted to its end.

**Outrun values** stay. On short jobs they gain at most 1.15 times. With 32 messages `shared-inbox` has 1,364,391 states with them and 3,351,263 without, and with 12 `mpsc-tickets` has 345,668 and 577,984.

## What surrounds the search

Twelve jobs of 1 to 6 s spend 38% of their time in child processes: 22% in LLVM, and the rest in analyses, the pilot and the scout. Each has up to nine compiles, of 0.05 to 0.3 s. The opening by levels takes a further 0.4 to 1.4 s.

None of this work made them quicker. These are seconds, with all changes up to f34a114f:

| command | 0.6.0 | now |
|---|---|---|
| `check` of `credit-ring` as it stands | 0.26 | 0.27 |
| `check` of eleven of those jobs, together | 27.3 | 28.0 |
| `test` of three examples | 7.2 | 6.5 |
| `submit --wait` of `credit-ring`, wall time | 0.44 | 0.43 |
| the same for `failover-ring` with 48 slots | 1.8 | 2.1 |

We looked for one large cause and found none. No symbol of the children has 1% of the time. We had guessed that quick compiles fall back on LLVM's slow instruction selector, but that is a tenth of a compile.
What is left is to compile fewer programs: make a bound a value that the code reads, so that the opening, its raises and the pilot share one compile. That is not built.

## Left

- `stores` now reaches 1,024, and `pull-credits` with 256 slots is proved in 7.6 s. Finding a store buffer endless costs more for that: 3.8 s in place of 1.4 for one small variant under `arm`.
- An array of over 1,024 words, or a thread's array of over 64, is not followed word by word. We saw 1.4 times at most for the first.
- `failover-ring` has, from about 400 slots, 1.3 times the states that the smaller sizes promise. That is what a fiftieth of the budget for dead values costs it, so the flow has probably given up its cursor.
- A race that the scout misses still costs all marks, since an alarm does not name its array.
