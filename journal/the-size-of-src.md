# The size of `src`

## The problem

Apart from the prover and `conform`, `src` was to end no larger than 0.6.0's (7cdb8e01). **That is missed by 17,200 lines**: it has 144,200 for 127,000, at a134fd20.
Lines are counted by `wc -l`, with `src/induction` (9,145) and `src/conform` (818) left out. The growth is about 69% code, 13% comments, 11% blank lines, and 7% includes and namespaces.

## Where it grew

| folder | 0.6.0 | now | more | for what |
|---|---|---|---|---|
| `cells`, less `stretch` | 3,773 | 7,417 | 3,644 | The search in any order, with its checkpoints and laps. Stretches are deleted. |
| `compiler` | 25,310 | 28,615 | 3,305 | Pulled steps and their tape 950, the quick tier of code 870, the walker 590. |
| `job` | 6,187 | 8,285 | 2,098 | The plan as rules, smaller sizes 430, and the prover's confirmation 260. |
| `cycles` | 0 | 1,624 | 1,624 | Starvation on native code. The reference checker keeps its own search, as the check. |
| `search` | 7,820 | 8,897 | 1,077 | Most of it is `proof`, which moved here from `stretch`. |
| `report` | 4,311 | 5,341 | 1,030 | The sign-off page, smaller sizes, claims, and the workers' time. |
| `language` | 17,210 | 18,232 | 1,022 | `may_abort`, `exempt` and counters near their wrap, less the inference that they replace. |
| `reference` | 16,449 | 17,119 | 670 | Logged events, the new rules of fabric 7, and loose runs, which moved here from `job`. |
| `merge` | 6,428 | 7,089 | 661 | Dead values, and the reductions that keep fair runs. |
| `scheduler`, `worker` | 8,468 | 9,093 | 625 | |
| `cli` | 6,783 | 7,181 | 398 | `witness`, `conform` and `report --signoff`. |
| `hunt` | 937 | 1,317 | 380 | Random runs on a group. |
| `coordinator` | 15,300 | 15,668 | 368 | Repairs of the store. |
| `base`, `net`, `shard` | 8,032 | 8,344 | 312 | |

## What I looked for

[An earlier search](a-smaller-product.md) had found little. This one used more means, and found little too.

| looked for | how | found |
|---|---|---|
| Functions that nothing calls | Symbols that no other object needs, and names that no includer of their header uses. The compiler inlines too much for the linker's list to serve. | One rule of the reference checker, two accessors, and `level_widths_from` (94c7cc32). Six more have only tests as callers, which use them to look inside. |
| Switches that nobody sets | Enumerators and constants that are named once, fields that are never written or read, and default arguments that no call overrides. | One, `Fairness::Clocks`. Six options have no test that spells them out, but all are for users. |
| Logic that is written twice | Runs of 42 equal tokens, and of six lines of one shape. | 63 pairs of the first kind. The longest has 85 tokens, and most are the head of a loop over all instructions. Of 120 pairs of the second kind, two are equal to the letter, and both are the cases of a `switch`. |
| One idea in many shapes | Reading. | Each of 18 errands had a request type, a reply function and a decoder. One template now serves all, with 90 lines fewer (bd66a7a9). |
| Leftovers of stretches | The word, and the files that moved. | None. |
| Needless includes | `clang-include-cleaner`, on 89 files. | 18 lines, so about 120 in all. I left them, since each can break a build that gets a name through it. |

Together that deleted 105 lines (56c4c2f4, bd66a7a9, da51efce). Other work added 600 in the same hour.

**The walkers are no saving.** The design review expected 400 lines from one walker for each engine. The native engine has [its walker](strict-priorities.md). Of the eight files that walk by the reference checker's `sample_steps`, I read six: each shares about four lines with the others, and the rest is what it steers by.
**Nor are the old fabrics**, which stay so that stored traces replay. The compiler reads one of their switches, and the rest is 212 lines of old duties and about 200 tests of a switch.

## What stands in the way

The lines are features, and each is written once. These are all the mechanisms that the review or I could name as doubtful:

| mechanism | lines | what would be lost |
|---|---|---|
| Outrun values | 532 | [6.5e6 states for 1.0e7](dear-states.md) on a long `shared-inbox`. |
| The proof that a lease is let go | 345 | A large variant with a lease would need the search for cycles, on one core. |
| Moves for speed, by levels | 220 | A slow member would stay until the scheduler drains it. |
| The search with larger bounds | 129 | The caveat that a stated bound hides a violation. |

All four are 7% of the gap. To close it, one would have to delete cells, the proof for every length (3,984 lines), all hunting (3,138), the native search for cycles and the quick tier (694) together.
The target assumed that each new engine would replace an old one. Cells did replace stretches, at twice their size, but levels must stay for the shortest traces.
