# Random variants that can notice a wrong merge

## The problem

Merged steps are judged by comparing their verdict with that of literal steps on random variants. A wrong merge
loses or invents one rare behaviour, so a variant helps only if its verdict rests on that behaviour. The first plan
was to write random threads and assert that a random combination of their observations never occurs. I did not build
that one: most combinations are either impossible for a trivial reason or occur on every other schedule.

Instead the generator explores each draft with literal steps and sees which combinations occur, and how likely each
is under a random scheduler. It then forbids a rare one (a violation), or all that did not occur (safe). A safe variant
also gets a cover for each combination, so a lost behaviour shows there too. The same exploration throws out drafts
that are too small, too large or plainly stuck.

## How strong is it?

The first version had 51% safe variants and looked good when read. To get a number, I changed one rule of the fabric in
each built program and counted the variants, of seeds 0 to 999, whose verdict or reached goals changed.

| change | aimed at a rare observation (84e9f11) | and each seed asks for features (14f9ade) | and some ask for a contrast (a2b72b0) |
|---|---|---|---|
| `placement = any` acts as `message` | 5 | 6 | 16 |
| `message` acts as `word` | 6 | 8 | 12 |
| early notices are ordered | 2 | 6 | 27 |
| an adapter's death is only a link failure | 7 | 13 | 39 |
| fences are ignored | 1 | 0 | 13 |
| `settle` does nothing | 3 | 9 | 28 |
| all queue pairs share a path | 11 | 9 | 17 |
| no store buffers | 2 | 0 | 12 |
| seconds to generate the 1,000, on a busy machine | 101 | 129 | 167 |

My wrong guess was that rare features were being crowded out by simple drafts, which pass the filters most often, and
that asking each seed for one or two features would fix it. Features did become more common (`close` in 202 variants
from 132), but 293 variants had a fence and not one verdict depended on it. Having a feature is far from depending on
it. I also suspect the floor of 100 states, which drops the smallest litmus shapes.

So some seeds now name a contrast: a draft is kept only if its observations change when that rule is changed, and the
property is aimed at the difference. These may be as small as 25 states. The last column flatters the generator, since
the contrasts are nearly the same changes that the table measures.

## A test that was not of my choosing

The generator found a real false `safe` in the lazy accepts (fixed in fc55ddc), but in only 1 seed of 9,000: a write
that lands after its responder has timed out on a request of its own. With that fix reverted, on seeds 0 to 1,199:

| generator | seeds that catch it |
|---|---|
| with drafts in which both ends post on one faulty queue pair (b6f91e3) | 1 |
| and with the same word loaded twice after the error | 10 (6 by verdict, 4 only by goals) |

The traffic alone was not enough. To see that a word changed *after* an error, a thread has to look twice. All 10 agree
once the fix is back. Four of them differ only in the goals reached, so the comparison must include those.

## What it costs

About 0.2 s a variant, some 30 times the check itself, nearly all of it in drafts that are thrown away. On seeds 0 to
399, 51% are safe, and the literal search has a median of 532 states, with 4,368 at the 90th percentile.
