# What surrounds a search

## The problem

99% of small jobs must end within 2 s on a busy cluster, and took 3.7. I timed each part of the night's 93 jobs under 100,000 states that are not held out, in `check` on one thread of a busy machine. So all here is tuned on those.

| part | share of their processor time |
|---|---|
| the searches, with openings of up to 50,000 states | about 35% |
| the second search, by literal steps | 18% |
| dead values, five to eight times a job | 9% and more |
| random runs | 7% |
| starting children: the loader and the kernel | 13% |

## What each change gains

These are single runs on a machine whose speed varied by half.

| change | before | after |
|---|---|---|
| A process remembers the prospects of its last four programs (1723363e). | 10 to 250 ms for each analysis | about 1 ms, but for the first with marks and the first without |
| It tells them to its children (6d26578f). | the same, in three or four children | likewise |
| The second search asks whether a state is quiet only where that matters, and asks no idle end (296371c6). It takes the same steps. | 180 to 360 ms | 155 to 210 ms |
| An opening ends at a level of over 2,000 states, once it has 10,000 (65f684d4). | 50,000 states, in 190 to 1,400 ms | 10,000 to 13,000 states, on 7 of the 8 jobs that had such an opening |
| Pricing takes a tenth of the work (9a7dee7a). | 3.9 s of a job of 12 | a tenth of the states, and a price within 10% on five protocols |
| A lone thread stops for optimised code after 4 s, in place of 2 (6879cdf7). | 0.3 to 1.5 s, for code that is 0.98 to 1.31 times as quick | not paid by shorter jobs |

With the first and third rows, the eighth's 99% on 128 workers went from 3.67 s to 2.54. That is one run each, and has all else that had landed by then.

With all of them, and all else up to 2d56866b, the 93 jobs take 65 s where 3889c301 takes 93: **0.70**. Each pair ran once, at the same time on one core of a busy machine. The slowest went from 4.7 s to 3.2, and the worst ratio is 1.21, for a violation that now needs a second search.

### Why the opening goes by its width

A smaller limit on its states would take `depth` and `levels` from the results of jobs that have them now. Of 27 safe jobs of 8,000 to 50,000 states, none has a level of over 1,786. The larger ones whose levels I have passed 2,000 by 15,000 states.
A violation among 10,000 to 50,000 states can now cost one more search. A long, thin opening is as it was.

An opening that skips rests would gain more. But it could not say up to which depth no hang lies, and each violation would need it repeated.

### The key of the prospects

A key of the whole program would be safest, but a queue pair cannot be encoded, and its bounds are just what must be left out. So it has the variant's text and defines, and the parts that are rewritten later. It is compared whole.

## Against 0.6.0

These are processor seconds of 2b6ea89a, with all its other changes, in three runs that took turns with 0.6.0 on a quiet machine. The target is half the time, and no job over 1.3 times. **The first is missed.**

| middling jobs | 0.6.0 | now | ratio of the medians |
|---|---|---|---|
| held out | 15.9, 16.5, 16.7 | 13.1, 13.1, 13.4 | **0.79** |
| of the wide and coupled nights, tuned on | 116.9, 118.7, 132.2 | 71.3, 72.4, 79.0 | 0.61 |

The held-out jobs range from 0.29 to 0.92. The worst of the others is a violation of `cursor-rewind`, at 1.09. Once its surroundings are cut, a middling job is mostly its proof, whose states are [hardly cheaper](the-ordinary-state.md).

## What lost

Random runs that wait for 10,000 states in place of 2,000 saved 150 to 570 ms on safe jobs whose first search met a wait. But a job with a bug then took a survey and a proof before its trace, and was 0.7 s slower. It was one constant, and was not committed.

## What is left

- The replay of a large hang lists 16 MiB of literal states before it gives that up, in 0.7 to 1.2 s. It makes the two slowest small jobs.
- Random runs take 0.2 to 0.4 s after an opening, and again after each that was repeated.
- Each child loads LLVM, for 20 to 30 ms.
- A shortening that passes 250,000 states is priced and begun again, which wastes some 3 s. A price is now cheap enough to be taken first.
- Jobs of under 4 s run on quick code, which is up to 1.3 times slower than LLVM's. It keeps variables on the stack and divides by constants with `div`.
- A variant whose code passes 300,000 instructions is written twice, since only a child may go further. That costs at most some 30 ms.
