# Paying once for a search

## The problem

On a night of wide jobs, three kinds of work were wasted.

1. A proof that passed `max_states` was followed by levels to the same limit, only to say how deep the job had got. With raised bounds, a last resort went there a third time.
2. A proof in no order cannot tell which bound made a step wait. So any wait led to a careful proof, and then to levels, which have up to 572 times the states.
3. Three jobs had a trace, and searched for a shorter one until the night was stopped.

## A limit ends the job

A proof in order that passes the limit now ends the job, and so does a part. The last resort gets a sixteenth of the limit. The result's depth is then only the opening's.

| job, with `--max-states 1000000` | 0.6.0 | now |
|---|---|---|
| `duplex-credits`, 8 slots, 24 messages | 29.4 s | 11.7 s |
| `faa-revoke`, 3 slots, 2,000 messages | 28.1 s | 9.6 s |

These are processor times of single runs on one thread of a busy machine, and include every other change since 0.6.0.

What is lost: levels could meet a shallow violation that the proof's order puts beyond the limit. Only the opening and the random runs look for that now.

**A proof in no order cannot end the job at its limit.** If it has a violation too, timing decides which comes first, so the verdict would be `violation` on one night and `incomplete` on the next. I tried three ways on paper:

| way | why not |
|---|---|
| Count only the closed stretches against the limit | An owner that is ahead can still meet the alarm first. The race is narrower, but stays. |
| Hold an alarm back until all lower progress is closed | It is sound, but the fallback from stretches to levels has another order, and timing decides that fallback too. |
| Follow both the limit and an alarm by one short search | It loses every deep bug that random runs miss. |

So the choice is made beforehand, from counts. A job goes in order at once if its limit is under 2,000,000, or under a quarter of its estimate. The quarter is there because only about three estimates in five are within a factor of three, and order costs a job that does end several times its time.
**A long job between one and four times its limit is still searched twice**: in no order, and then in order. An engine that reports alarms in a fixed order of cells could end that.

## An alarm repeats the same proof

After any alarm in no order, the same proof is made in order. If that ends at a wait, the bound is raised and the proof leaves order again. A real violation now costs one search more, which is no larger than the levels that follow.
Doubling every bound at each alarm would need no search in order. But it widens every queue for one, and cannot tell an endless bound from a violation.

## Sizing the bounds

I listed every search of 22 jobs of 1e6 to 8e6 states, on 11 protocols. In 20 the first proof was the only one, and the searches before it had at most 67,000 states. One lost 559 states.
`stripes-flush` lost 14%: no step waited in its opening, so no pilot flew, and the pilot did not size receives.

So the pilot now also flies before any proof that is estimated at 500,000 states, and again after each lost search of that size.
My first version sized receives always. But a result warns of each raised number of receives, and the runs can count notices that never need one, so it now does that only after a notice has waited. The first such wait still costs a search: 930,000 states of about 2e8 on `stripes-flush` with 10 slots.
Send queues under `when_full = wait`, and `stale`, are still only doubled.

## The opening beside a stated depth

The opening shrank with the square of the stated `depth`, down to 200 states. Since queues get bits only for what they hold, that no longer reflects a state's cost, and small jobs paid for a pilot and a proof.

| an unused depth counts as | opening | processor time of 22 small jobs with depths of 256 to 1,024 |
|---|---|---|
| itself | 200 | 32.5 s |
| 32 | 3,125 | 32.5 s |
| 16 | 12,500 | 27.9 s |
| **8** | 50,000 | 26.1 s |

These are single runs. With 8, jobs of 1,500 to 35,000 states mostly took half the time, and two took about 1.5 times as long: one of 35,000 states, and one of 80,000.

## The shorter trace

By default the searches from the first trace on share 1e8 states. Where random runs find it beside levels, they end that search once it has so many.
That end is counted, but the runs are paced by the clock. So if they find their first trace at about the moment at which levels past 1e8 states find the shortest, either can be the result. The verdict is the same.
Starting levels again at 1e8 states would have closed that gap, at 1e8 states for every deeper bug.

A stored job without the new field asks for the shortest trace, as it did. The choice is part of a job's meaning and not of its identity, so a retry under an old key still matches, and no short result is reused for `shortest`.
