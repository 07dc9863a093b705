# A second search that can doubt the first

## The problem

Every `safe` must survive a short search by the reference checker. It missed three false `safe`s of 0.7.0. It was given the program that the plan had chosen, so it had [no late receives](bugs/070-02-late-receives-hide-calls.md).
And its literal steps are too small to get far: a reviewer (a model) needed 61,052 of their states for a dead adapter's stop, and 521 in merged steps that forget no value.

## What it does now

| part | work | shares with the first search |
|---|---|---|
| literal steps, breadth-first | 12,000,000 | the front end |
| if those do not finish: merged steps without dead values or pulling, breadth-first | 4,000,000 | the choice of eager steps too |
| random runs of literal steps | 30,000,000 | the front end |

It never has parts. If the job did without some late receives, all three are made twice, with half of the work each: as the job was, and with every receive late.
Late receives alone would not do, since a receive then takes a place in a stated store buffer, which takes runs away. A find with them counts only if no default bound can have caused it.

## Not done

To replay one whole run of the fast engine on the reference checker, with the values that it loads, would have caught a result that was blanked before its `poll`. It needs compiled code after the last search, and so a child process for every `safe`.

## The cost

Processor seconds of a whole `check` on one thread, the least of three runs on a crowded machine:

| variant | before | now | with no second search |
|---|---|---|---|
| `credit-ring` | 0.19 | 0.29 | 0.04 |
| `fetch-add-tail` | 0.17 | 0.20 | 0.04 |
| `rendezvous` | 0.16 | 0.29 | 0.05 |
| `pull-credits`, whose literal steps finish | 0.06 | 0.05 | 0.04 |
| `rsocket-credits`, with late receives | 0.98 | 1.10 | 0.7 to 0.8 |
| `duplex-credits` | 0.65 | 0.82 | 0.5 to 0.6 |

So a small `safe` takes up to 0.17 s more. The second search was already most of such a job.

Those runs gave the merged steps 12,000,000 too. That raised a job's peak by 3 MiB, which the test of a long ring's memory caught on a slow machine, so they now get a third. The times were not measured again.
