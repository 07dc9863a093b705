# Second readings of 0.7.0

Each new argument of soundness was read, and each new part tried, by someone (a model) who had not written it. None of these bugs was in a release, unless it says so.

| part | found | by |
|---|---|---|
| [Short walks](short-walks.md) | **A false `safe`**: a walk could end at the `poll` of a shared queue, where no proof stops. | The second reader. The first, the litmus files and 2,200 random variants had passed it. |
| Rests that try no time-out | **A second false `safe`** of the search. A drain of device memory counted as sure to happen, and pulled in a write that could be lost, whose notice woke the receiver. In small jobs the second search of literal steps caught it. | One of 7,400 random variants. Two readers had passed it. |
| Due deliveries, as in 0.6.0 | **A false `minimal`**: a hang behind a write to device memory at depth 7, where it is at 6. Three seeds showed such a state, all with device memory. A pending atomic made the write visible, so no pull tried the load after it; an error then dropped the atomic, and the write was an event of a rest. The reduction was first turned off for device memory, which was too narrow, since a short pool or an explicit queue pair can do the same. It is now refused wherever an error can follow such a step. A proof meets that hang behind the visible step, so there was no false `safe`. | Three of 28,600 random variants. |
| [Stated intent](stated-intent.md) | **A false `minimal`**: depth 13 where literal steps need 3. | A comparison had failed and was loosened. A reader refused that, and the author then found the variant. |
| | Two ways in which a goal vanished: an empty `when`, and a routine that nothing calls. 0.6.0 has no such goal either. | 39 broken variants. 15 more on exemptions beside pulled steps, and another reader's 27, found nothing. |
| [Induction](../docs/design/induction.md) | **A wrong proof** for every length, which it took to end at 1e9. | Two of about 160 broken variants. |
| [The audit of cells](cells.md) | A state that was filed again could have been spared with all sums right. | Reading the draft. Retired bands and a new leader were read later, with no find. |
| The scheduler | Lost work counted towards the cost of a state. | Reading. |
| Smaller sizes | A machine that is short of memory skips them, so `incomplete` could depend on the machine. Such a job now waits for a larger worker, or says that it had no room. | Reading. |
| The table of the plan, widths of queues, dead values of long arrays, [every length](every-length-and-every-wrap.md) | No wrong answer. | Reading, and about 120 variants. |
| [Runs that outlast an error](late-runs.md) | No wrong answer. Each use of an end's error in the compiler was checked for whether it means a responder's. | Reading, and 80 variants of the reader's own against literal steps. |
| [Awaited events](awaited-events.md), tries that cannot succeed, and [quick code](quick-code.md) | No wrong answer. The reader took the test for a heeded peer to be needless, which a litmus file refutes. **A miscompile** of a comparison with two uses had been mended before. | Reading, and 1,400 variants of the reader's own. The night met the miscompile. |
| The scouts and the weighing of marks, and the pilot | No wrong answer. A proof cuts the trust that it is handed down to what is sound in its own model, a state with too many marks raises an alarm, and the marker's steps reach the point that voids a narrow search. The pilot only raises bounds, and none that a thread can see. | Reading only. |
| Induction again | **A wrong proof** of two variants that are stuck, beside a shared pool. No verdict rested on it. | Its second reader. The first and 39,000 random variants had passed it. |
| [Quick code](quick-code.md) | **A miscompile**, which mostly crashed and could use a stale value. Two readings of the mended pass found nothing. | The tests, and two jobs of the night. |
| `any` for a long job | **A wrong pass**: a cover that only a short length reaches counted as reached. | Reading. |
| Counters near their wrap | Correct rings were `incomplete` for a counter of 62 bits, or for an assertion about the model's own counts. | Trying it. |
| `conform` | A false `differs` where a receive comes late, and a misspelt key passed in silence. | Trying it. A third protocol, written from the manual, met nothing more. |
| Sign-off | An old green page stood after a run that failed. | Trying it. |
| Checkpoints and laps of cells, the search for starvation, awaited events, the late runs of the fabric, alarms in no order | No wrong answer. | One or two readers each, and their own variants. |

On a266942e, 1,280 random variants agreed with literal steps, and 3,520 proofs of five aimed sources with levels. A sixth source was stopped unfinished, at a seed that took over two minutes (12000232 of `--pending`).

**What we learnt.** One reader is too few for an argument about where a proof stops: the first checked that ranks cannot rise for ever, and not that the proof stores the state at which a walk ends.
And a comparison that fails only on a depth has still found something.

**Not read by anyone else:** the lifting of a smaller violation, the runs that seek covers, and the prover's terms, solver, saved invariants and mapping.

**Builds in batches hid three errors.** Compiling eight files as one unit halves the processor time of a build, which mattered with many working at once. It hid two missing includes and a false warning of g++, which only the ordinary build showed.
