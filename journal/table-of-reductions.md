# One table of reductions

## The problem

A fix of soundness often turns a reduction off for some variants. The conditions stood in `language`, `merge` and `compiler`, and the user saw only a job that was 30 or 200 times slower.
Dead values, deferred polls, outrun values and steps that follow at once had no switch, so nobody could measure one or find which had lost a run.

## Choices

- **The table is in `merge`.** The reference checker must follow a path under the same reductions as its search, so the compiler is too high a layer. Only one condition is the compiler's: a step that has no pulled event. It adds that gap to the table's.
- **A row says what it preserves, and a search what it needs.** Haste was a flag of the program. It is now a search that waives fair runs. A search that can only prove `safe` will waive least depth, and rows that lack it then apply to no other search.
- **One function both decides and explains.** A row's `why_not` gives the places where it does not apply, and `applies()` reads the same list. A second function for the words could drift from the first.
  The budget of dead values is a `shortfall`, since it is known only after the analysis.
- **Pulled steps rest on eager steps.** They were never argued or compared without them, so that set of switches is not offered.
- **The list is made once, with the verdict.** Carrying it from the child that compiles would have put it into every outcome and note. It costs one more analysis for each job.
- **The comparisons draw switches from the variant's text,** so each existing test and seed has them, and repeats them. The search with every reduction still comes first, so no planted bug lost its cover.

## What each gains

States at the default sizes, with one switch off. A plus marks a search that was stopped at 60,000.

| protocol | all on | eager steps | dead values | pulled steps | following steps | deferred polls | outrun values |
|---|---|---|---|---|---|---|---|
| `faa-revoke` | 18,501 | + | + | + | 21,183 | the same | the same |
| `duplex-credits` | 24,682 | + | + | + | 45,961 | the same | the same |
| `mpsc-tickets` | 12,001 | + | 27,766 | + | 24,150 | the same | the same |
| `stripes-flush` | 5,936 | + | 7,425 | + | 13,132 | the same | the same |
| `cursor-rewind` | 2,350 | + | 6,541 | 26,360 | 2,893 | 3,826 | the same |
| `standby-replay` | 429 | 52,599 | 929 | 7,749 | 501 | 538 | the same |

Switching off eager steps switches off pulled steps too. Outrun values gained nothing on any of the 17 protocols at these sizes; the larger sizes of the nights were not measured.
The analysis of dead values passes its budget on 4 of the 17.
