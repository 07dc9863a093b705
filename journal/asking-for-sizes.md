# Asking for the size of a queue that a thread can see

## The problem

A thread can see the size of its send queue by `has_room`, and the number of receives by a notice that is refused. More room then takes runs away, so a variant can be safe with 4 and 8 places and break with 6.
0.6.0 let an unstated size stand for every size from the default up, and searched each mix of sizes by itself, up to 256.

That cost about 300 lines, spread over the plan's rules for `safe`, for coverage and for the shortest trace. Four entries of [the list of bugs](bugs/README.md) are of mixes alone: a crash, wrong coverage, and two wrong claims of `minimal`.
A small variant could search for minutes and still end `incomplete`.

## The options

| option | cost | result |
|---|---|---|
| Keep the mixes | a compile and a search for each | A verdict up to 256 mixes. |
| Keep in each state what its run has learned of each size | a new rule in both engines | Not built. |
| Refuse every variant that could see an unstated size | none | It refuses those whose queue never fills, which are safe for every size. |
| **Ask once the queue fills** | one search | The user states a number that the real code has anyway. |

## What it changed

Of the 77 model files with expectations that use `has_room`, `rnr` or `ud`, none changed its verdict: they state their sizes, or never fill the default. Only the tests of the mixes themselves did.
I had expected to mend dozens.

What is lost: a bug that needs a size other than the default is no longer found by itself. The job is `incomplete`, and the bug shows once that size is stated or swept.

A violation at the default stands, since the default is a size that the queue may have. So a job that has filled the queue goes on, but only to 1,000,000 states: it cannot be safe, and its owner should hear so within seconds, not the next morning.
