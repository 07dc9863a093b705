# A proof first, and one search for a job

## The problem

One search both proved `safe` and kept the least depth, which forbade most shortcuts. And a job repeated it for each doubling of a default bound: the middling jobs of the two nights had up to nine searches.

Times are processor seconds of single runs, in a build with `-O1` on a busy machine.

## What a plan may learn from a proof

| option | outcome |
|---|---|
| Raise whichever bound waits first, and hope that all orders end at the same bounds. | Dropped. A hang at a small bound can vanish with more room, so the order shows. |
| Read only whether a proof in no order was safe. | Chosen. A wait that the pilot missed then costs a search by levels up to it. |
| Let a safe proof wait for its random runs. | Dropped. Their five-hundredth of the work is on one core, which would treble the time of 1,000 workers. |

The opening of 50,000 states keeps small jobs as they were. It costs a large one 0.5 to 1.1 s with its compile. Beside a send queue of 128 it took minutes, so it shrinks with the square of the depth.
A job that ends at `--max-states`, or for want of room, searches twice, since only levels can say to what depth there is no violation.

## The pilot

| runs | the most that they held, of what a ring can hold |
|---|---|
| with the speeds of the usual random runs | 20 of 30 on `standby-replay`, whose search then met its wait after 513,334 of 560,618 states |
| with ranked threads, or one thread for as long as it can move | 4 of 96 on `credit-ring` |
| to the successor with the most under way in all queues | 96 of 96 writes, but 8 of 48 credits |
| to the successor in which one declaration's queues are fullest (chosen) | 96 and 48, and 30 of 30 |

We guessed that a near miss would do. It is the worst case, since the wait then comes at the very end.

| middling job | searches before | after | seconds before | after |
|---|---|---|---|---|
| `failback-arm` | 9 | 4 | 7.8 | 4.6 |
| `credit-ring` | 6 | 4 | 4.6 | 3.2 |
| `pull-credits` | 7 | 4 | 8.2 | 6.9 |
| `standby-replay` | 7 | 3 | 6.8 | 5.1 |

All but the last search now have under 5,000 states. The gain is about 1.4 times, and not the 2.9 of the prototype, since searches already ended at their first wait.
The pilot costs 0.3 to 1 s with its compile. It flies only after three searches or 10,000 states, which costs a large job two compiles.

## What else a safe job ran

| | seconds | now |
|---|---|---|
| each quick compile | 0.1 to 0.5 | `check` keeps the code of the search before |
| the optimised compile | 0.3 to 1.3 | likewise |
| asking whether a bound is endless | 0.1 to 0.2 | once for each declaration |
| larger bounds | 0.2 to 1, but 4 with states of 270 words | held to 400,000 words, where they cannot end `safe` |
| the round without late receives | half of `srd-reorder` | left out if no thread that posts receives has a store |
| the profile | 1 to 3 | only after a limit, as before |

The round without late receives is no mere repeat. With a store in the way, the late one [lacks some of its runs](bugs/verdicts-new-close-passes-a-late-receive.md).
A tester held the two rounds against each other in literal steps. In 867 random variants that qualify, the late one reached every mix of words and errors that the first did.
