# A smaller product

The aims are a manual of 40,000 words that loses no reason, limit or format, and a `src` that, less the prover and the new commands, is no larger than 0.6.0's 127,000 lines. **Both are missed so far.**

## The manual

Words are counted by `wc -w`, which takes each bar of a table for one.

| | 0.6.0 | before this cut | after |
|---|---|---|---|
| design pages | 33,300 | 16,400 | 7,100 |
| the language and the fabric | 18,400 | 17,700 | 17,000 |
| all | 79,000 | 61,800 | 44,500 |

I first listed the opening comment of every file in the scheduler, the engines, the plan and the coordinator. Nearly every argument of the design pages already stood there, so those pages now give an example, the idea and the file.
Three things stood nowhere else, and moved to a file's head: the checks of the search by levels, the format of its logs, and what each step of a trace file counts. Tuning constants stay only beside their code, unless a user can feel them.
Options that `--help` explains, metrics that carry their own help text, and remedies that a caveat prints are no longer repeated.

**The rest is mostly specification.** The fabric's pages define which runs exist, and a rule that is cut cannot be found anywhere else. Turning 13 of their examples into links saved 450 words. Two passes over the language saved 300, since each sentence there is a rule.
To reach 40,000, the rules of resets and of Arm would have to leave the manual, which I think serves nobody. The known issues, at 1,800 words, shrink only as they are fixed.

## The code

| looked for | found |
|---|---|
| Functions that only tests call | Three. |
| Runs of six equal lines | Two, both the cases of a `switch` over operators. |
| A whole engine | Stretches, with 2,900 lines. Cells grew by 640 meanwhile. |
| Outrun values, 516 lines | They [still pay](dear-states.md): 6.5e6 states for 1.0e7 on a long `shared-inbox`. |
| The search with larger bounds, 129 lines | Kept. It is how a `safe` comes to say that a stated bound hides a violation, which is as near as a result gets to a false `safe`. |

The growth since 0.6.0 is cells, the first tier of the compiler, the hunt, the search for cycles and the plan's rules. No tidying will undo that. It would take the removal of a feature.
