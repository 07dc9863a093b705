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

## A wait needs no search in order

With cells that repeat became the night's second largest part: `gpu-inbox` met a wait within seconds, and levels took twelve times the whole proof to name it. The kinds of alarm that are no violation are these:

| alarm | how often on the eighth | answer |
|---|---|---|
| A default bound that the pilot took for enough | one large proof | more room, by cells |
| A queue that is too narrow | none | twice the widths, by cells |
| A race of marks, or too many marks | none | still the proof in order. The careful proof that follows is far larger than that. |
| A notice that lacks the receive of a `recv`, or a state that may be stuck | none past the opening | still the proof in order, since both change the graph |

The plan may not depend on timing, and timing decides which alarm comes first.

| way | why not, or why |
|---|---|
| Read only "no proof", and try fixed remedies in turn: all bounds doubled, then no marks | Every queue is widened for one, results warn of receives that nothing needed, and a true alarm pays for each remedy. |
| Have cells finish the bands up to the alarm's, so that their outcome is fixed | A wait mostly needs a full ring, so that is a third to a half of a proof. A buggy band can be endless. |
| **Act on whichever wait comes first, on a fixed ladder** | Each step is one that the unbounded graph needs, so all orders end at the same room. Any other alarm undoes the steps. It needs the marks held fixed, since a short queue makes races of its own. |

Wrong guesses: I first doubled a whole declaration in a part too, which listed other parts' queues as raised. And a find of random runs that does not stand had to become no event at all, or it would race with the waits.
One case is not exact: a step that has waited at one bound could go on to fill another that the unbounded graph never fills. That could change a digest between runs, and no verdict. I have not seen it.
A reader named two more, neither shown. A small `stores` compiles to other code, so its first step can change what other queues need. And a trace that runs show during the tries was met under room that timing chose; the job falls back on it if its later trace is deeper and not minimal.
With an opening of three states, 643 litmus tests and examples and 1,795 random variants gave the same result on one thread and on three. 71 of them met a wait in no order.

A variant of mine fills its store buffer in one run of a million, and so escapes the pilot. It now takes only proofs in no order.

**A true alarm** used to lead to levels with no limit, which can have 572 times a proof's states. Past 100,000 states a proof in order without marks now gives a trace first, and levels then have their limit.

**A proof at `max_states` is still searched twice.** The repeat is what makes the verdict fixed, for a job that has both a violation and too many states. Only an engine that holds an alarm until the bands below it are closed could end that.
With cells the first search costs a third of the second, and a wrong choice of order triples a job that ends. So order at once now needs an estimate of 64 times the limit, in place of 4: estimates have been 60 times too high.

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

### By counted work

On the eighth, 1e8 states of `duplex-credits` at depth 256 would have been 25,000 worker-seconds, at 125 µs of searching each.

| way to count the work | result |
|---|---|
| In the engine's ledger | Exact, but an expander's work depends on what it has expanded before, and so on the group. Not built. |
| A beam of 128 states, to the trace's depth | 27,000 units a state for that job and 4,000 for the same at the default depth, where the true times differ 16 times. A beam favours states with many ways in, which have little under way. |
| **The first levels, up to 1e9 units** | 22,000 and 3,500. No better, but it needs no new code. |

The price costs a compile, so it is asked only once a search has passed 250,000 states, which it then repeats. The allowance is 1e11 units. Counted work is 0.3 to 1 times the real time here, and later levels are dearer, so that is 2 to 10 minutes of a core.
It costs `duplex-credits` with 8 slots its `minimal`, which took 8.1e7 states.

Random runs now end a search at a counted point: the limit, or the states that earned the work of their find. If the clock had kept them back, and levels went past that point, what levels found there is dropped. That is perverse, but rare, and the result no longer depends on timing.

A stored job without the new field asks for the shortest trace, as it did. The choice is part of a job's meaning and not of its identity, so a retry under an old key still matches, and no short result is reused for `shortest`.

## The second search at `max_states`, once more

I tried again to end a job when its cells pass the limit. Any rule must give one verdict for a job that has both a violation and too many states, whichever the cells meet first.

| way | why not |
|---|---|
| After the limit, search in order only to a sixteenth of it | After an alarm the search goes further, so a violation between the two is found on some nights only. |
| The same after an alarm too, if the estimate is past the limit | It drops a violation that cells have met, on the word of an estimate that can be 180 times too high. |
| After a late violation, count whether the graph passes the limit, and if so say `incomplete` | A buggy graph mostly does, so this drops nearly all of them. |

Each is worse than the repeat, so it stays.

A fourth way fails too. Cells could go on until the bands that they have closed hold the limit's states, and end the job there. But the search in order goes by depth, so its first states reach into later bands, and it can meet a violation that those bands lack. To agree with it, every job that has an alarm would have to close the bands below that, which is a third to a half of a proof.
