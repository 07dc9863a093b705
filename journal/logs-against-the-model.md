# Logs against the model

## The problem

A `safe` is about the variant, and nothing tied the code to it. A user wove logs into a model with `assume`: 50 events took 52 s, 172 had no verdict, and a bad log gave `safe` and no place.
The logs below come from a mock of a port failover, with 256 slots and 8 open requests at the real size. Times are single runs.

## The design

| choice | taken | not taken, and why |
|---|---|---|
| Where events come from | Each native step notes them in the state. | Weaving needs a tree of `?:` for each log, and a compile that grows with it. The reference checker has no pulled steps. |
| Which steps | Pulled. A poll then has the outcomes `OK` and error, and the log picks. | With the fabric's steps taken early, each wrong guess is found late. Not built. |
| Order | Each thread's own. | A host's order would need eager steps off, and real threads' writes to one file do not give it. |
| What a log leaves out | Each kind of event on each queue pair that it never has. The answer lists them. | A header in the log is one more thing to get wrong. |
| Whom to blame | A thread without whose later events the others could go on. | The first in the file is often the peer that starved. |

## Figures

| log | events | states | time |
|---|---|---|---|
| small | 50 | | 0.03 s |
| small, with a resend that the model does not make | 53 | | 0.1 s, and the right event |
| real size | 172 | 81,404 | 1.3 s |
| real size | 4,806 | 143,093 | 3.2 s |
| real size, with that bug in message 500 | 4,809 | over 2.8 million | The right event within 10 s, and no end in 40 s. |

| change, on 4,806 events | time |
|---|---|
| first version | 86 s |
| no quiet successors, and no optimised code before 500,000 states | 3.2 s |
| only the second of those | 68 s |

Optimising the 500 arms of that model takes 10 s, more than the whole search. I first took the pause for slow states.

## Checks

The log of any run of literal steps must conform. That held for 4,000 seeds of nine generators, leaving out those with no event or with a violation, and none conformed with an id that no request has.
A second reader still found a false `differs`: I had raised the default bounds and forgotten late receives, which the random runs lack too. A misspelt key also matched anything in silence. Both have tests.

## A long log with a bug

That is the log that a user has, and it was the slow case: 75 s for a bug in message 20, with only 525,000 states. The progress line showed why. It passed 500,000 three times, and stood there each time.
A default bound made a step wait, so the search was taken to its end and then made again with more room. And each search stopped to optimise its code just before it ended.

Now a search that has met 100,000 states without explaining more asks whether it lacks room, and if so begins again at once. More room only adds runs, so no answer changes. Code is optimised at 2,000,000 states (2bc07b77).

| bug in message | states of the last search | before | now |
|---|---|---|---|
| 20 | 524,550 | 75 s | 12 s |
| 60 | 1,605,231 | no end in 100 s | 34 s |
| 500 | 8,874,193 | not run to its end | 135 s, in 620 MB |
| none | 143,093 | 3.6 s of processor time | 3.2 s |

These are single runs on a busy machine, and I chose both numbers on these logs. I did not time the two changes apart. The default limit rose from 5e6 states to 2e7, so that the third row has an answer.

## Left

To say `differs` of a long log, the search must see each pair of positions that the two hosts could have at once, with every unlogged step between. Dead values are off, since they blank ids and notices.
Keeping the rules that touch nothing logged, or taking unlogged steps at once where they commute, would come first. There is no cut at a point that every run must pass, which would make memory and time flat.
