# A job keeps its group

## The problem

Each search of a job began again as a trial on one worker, and had to outgrow it, wait in the line and recruit. Three mechanisms patched the gap between two searches for draining workers, and five bugs came from it.
A job's phase was spread over eight flags, and "keep it off that worker" over six lists, of which only one was saved.

## What changed

- The next search is one more `Start` to the same members. `large`, the place in the line and the need belong to the job, and the rest of what is known to its search (`SearchEntry`), which is dropped whole.
- One enum of ten phases, with a table of the changes that are allowed. Two of the flags were no phases: `changed` and `shaken` say what a group has yet to be told, and are now one enum. `borrows` was a decision of one share-out.
- One list of strikes, with a table of how long each cause counts. It is saved, so a new scheduler no longer tries a job on the workers that were too small for it.
- Drains have one file and one rule.

`choose` and `shun_dying` did not become one sort. They decide how many workers to leave out, and not only their order, and the tests of unequal fleets hold them to that.

## When to let go

The scheduler learns whether another search follows only from the leader's result, and a replay or a second search can take minutes.

| option | cost |
|---|---|
| Let go when the search ends, as before | The group is gone before anyone knows that it is wanted. |
| Keep it until the result | Hundreds of workers idle through a long replay. |
| **Keep it for 3 s, or for good if there is no other job** | Up to 3 s of a group at the end of each large job. A job that is let go keeps its place and its need, and forms its group in one step. |

A new search begins with narrow levels, by which the share-out would take its spare workers away at once. So the last search's figures stand until the new one has as many states.

## Drains

I first meant to take a job with no group back to its draining workers whenever the others lacked room. On a large fleet that hands a set-aside job's states to one draining machine while it waits for the rest. So it returns only if no
worker in service will do. Otherwise it gets its group as usual, and the draining workers are called in as any holder is.

At first a job left a draining worker between searches only if the drain had come before the leader's result. An old test had it come a moment after. The check is now made in the plan, on any group that has yet to be started.

## Figures

The point was fewer special cases, and the times show no sure gain at this size. I ran four workers on four cores of a very busy machine, once each, on a build at -O1. "Dissolved" is the same build with the group let go after each search.

| jobs, from `bench/coupled-night` | kept | dissolved |
|---|---|---|
| `srd-reorder` alone, two searches of about 3 million states | 21 s | 18 s |
| that and three others at once | 31 s, 13 changes of group | 40 s, 17 changes |

A kept group saves a trial of a second or so for each large search, and on a large fleet the wait in the line and the recruiting. I did not measure that on many machines.

Of the scheduler's 142 tests, 140 passed unchanged at the first build. One was the drain above. The other demanded that a group be let go as soon as its search ends, and is replaced by `tests/scheduler/searches_test.cc`.

## Two fault campaigns

A tester (a model) ran both on four cores of a machine with a load of 70 to 150. All 36 checks held in each.

| seed | faults | results | seconds until a job searched again after a crash |
|---|---|---|---|
| 81437, five workers, three faults at once | 60 | 102 | median 9.6, most 78; 18 of 28 over 5 |
| 5209, four workers, two at once, with the walk in the note | 30 | 107 | median 3.7, most 85; 7 of 24 over 5. After a lone fault, at most 1.8. |

After a silence the second took up to 104 s. Its log shows two jobs that were set aside behind a wide one for about that long. The first run's times were not looked into.
