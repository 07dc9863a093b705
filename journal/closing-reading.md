# The closing reading

A reader (a model) who wrote none of the code spent an hour looking for a false `safe`, mostly where the new reductions meet each other.

It found one cause, in two reductions: [a count that overflows passed for one that runs out](bugs/verdicts-new-count-that-overflows-runs-out.md). That is fixed. No shortcut had to be switched off.

## Read against their arguments

- The plan, proofs, the pilot, default bounds, mixes of sizes and independent parts.
- Marks, but for their scouting; sure steps, headway, due deliveries, unread races, finite runs and the graph of hangs.
- Which dead-value rules apply, leftovers, passed values and alike atomics.
- The stretches' dealer, sweep, holdings and audits.
- Fairness and the search for cycles.
- The literal rules of crashes, and more quickly those of faults, failed requests, blame and dates.

**Not read:** the events of `srd`, `ud` and late receives, the rules of resets and strays, Arm's passes in the front end, the seeds and checkpoints of stretches, and the generated code.
All but the checkpoints had some part in the comparisons below. Those cannot show that a literal rule differs from hardware. Nothing that changed during this hour was read or compared.

## Suspected gaps

| suspicion | outcome | by |
|---|---|---|
| A sum that wraps at 64 bits bounds a loop. | **It did.** | variants |
| So does a `mod`, a record's field or an array that is declared anew. | No. | variants |
| A dead heartbeat is placed eagerly, and ends a mark. | No: a run can leave out its accept. | variants |
| An early notice behind a flush, or a `settle` of another thread, ends the note of early writes. | No. | variants |
| A mark's range takes in a value on which the test itself fails. | No. | variants |
| An eager post on `ud` or `srd` hides a crash, a death or a `close` just before it. | No. | variants |
| A state with a step that is taken at once has no check of its invariants. | The step changes no watched word, and a later state is checked. | reading |
| A heeded time-out of the 64th end takes another end's bit. | Such an end is never heeded. | reading |
| A passed value is replaced between a test and the move of its cursor. | Nothing reads the cursor there. | reading |
| A stretch becomes final without its coverage. | That travels with its audit. | reading |

## Comparisons

A scratch build had an opening of one state, split parts at once, and had no random runs and no second search. For a third of the seeds, a proof with any message went by stretches.

Variants came from the litmus tests, field bugs, examples, production protocols and random generators, and from a new generator of three threads that mixes transports, crashes, pools, regions and Arm, with a cover for each joint outcome.
Each was then mutated several times while it stayed safe. A mutation changed a setting, moved a statement, turned an assertion into a hang, or added a watchdog, an onlooker, a goal, a timer, a crash or an independent part.

Each `safe` was held against small steps with no dead values, and a small one against no eager steps either. Verdicts, covers and unreached statements had to agree.

| variants | count |
|---|---|
| tried | 13,942 |
| safe in both, with the same coverage | 9,725 |
| of those, came to a proof | 9,333 |
| of those, were proved with marks | 780 |
| safe, but too large for the plain search | 490 |
| disagreements | 0 |

The rest had a violation, were refused or were undecided. The same build gave 136 cases of the examples, field bugs and production protocols their expected verdicts.
No mutation changed a type, so only reading found the overflow.

## Slow, but not wrong

Take a sender with 14,000 steps before its one write, beside a watchdog that may idle for ever or `abort`. That `stuck` variant got no verdict in 70 s on busy cores, nor did it in 0.4.0. The cause was not looked for.
