# Limits on time

In a trial night of 31 variants, four were hopeless. Each held a worker until it was cancelled, a job of 4 s waited six minutes
behind them, and an expected violation that had its trace after 45 s went on looking for the shortest.

## Who keeps the time

| option | verdict |
|---|---|
| The search, as for `max_states` | No. Those limits apply between levels, which can take hours, and they are part of a job's identity. A queued job has no search. |
| The client, by a cancel | No. It may be asleep, and it cannot count the time with workers. |
| The scheduler | Chosen. It already counted that time, in the job's note and in each member. The note is now also saved at each 32nd of `max_time`, or 5 s, in case all of them die together. |

Limits on time are no part of a job's identity, so a `safe` is reused under any limit, and what a limit has ended never is.

The scheduler cannot say what made a job large, since it compiles nothing. It makes up the outcome of a search that was cut short, and has
one guest describe it, as it does for an outcome whose group was lost. That needed no new phase or message. After a minute the job ends without it.

A job that has found a violation and is walking back goes on past its limit. The other choice would lose a violation that `status` had shown.

## Starving

| option | result |
|---|---|
| The job that has run least borrows first | Tried. With a backlog of long jobs, a new one of 13 s or 60 s waited for each of them to have its first seconds, and missed the placement test's bound of three times its length. |
| The newest borrow as before, and so does the oldest that has not had 20 s | Chosen. |
| Order the line by time used | Not tried. Every newcomer would stop a long job, which might then never end. |
| Turns of half an hour, doubling, that end only if another has waited as long | Chosen, for jobs too long to borrow. A job is set aside at most five times in ten hours. |

What each costs, as modelled seconds from `night_model 0.15 NIGHT`:

| | `backlog` | `rings-backlog` |
|---|---|---|
| Neither | 6,125 | 1,541 |
| Only turns, of ten minutes, which was my first guess | 6,409 | 1,541 |
| Only the 20 s for each job | 6,507 | 1,574 |
| That, and turns of ten minutes | 6,694 | 1,574 |
| That, and turns of half an hour (chosen) | 6,507 | 1,574 |
| The same, but no 20 s for a job that is forecast to be long | 6,507 | 1,569 |

A tester then tried to give the 20 s only where the line has *stalled*: no job has been admitted for some time.

| after a stall of | `backlog` | `rings-backlog` |
|---|---|---|
| 1 minute, or 2 | 6,459, 6,416 | 1,543, 1,541 |
| Any length, with a loan of a tenth of it. Jobs were set aside 11 to 20 times as often | 6,135 | 1,563 |
| 40 s, with a loan that doubles from 5 s. The short job of the test was late | 6,490 | 1,558 |
| A minute for each worker of the largest group, up to 5 | 6,506 | 1,546 |
| A minute for each worker of the smallest, up to 10. A large fleet would always wait the 10 | 6,289 | 1,546 |
| That, times the group's share of the fleet, from 1 minute to 30 (chosen) | 6,330 | 1,546 |

In `backlog` about as many jobs still get their loan, but at moments when it costs less.
