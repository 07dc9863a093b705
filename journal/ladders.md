# Ladders

A user cannot know which size fits in a night. The production size alone teaches nothing, and a sweep gives every hopeless size its workers.

## Who climbs

These were weighed on paper.

| option | verdict |
|---|---|
| The client submits each rung when the last is safe | No. A laptop sleeps. |
| The store adds the next rung in the entry that saves a `safe`, as for weakenings | No. It would have to compile there, and a night's record could not name its jobs beforehand. |
| One job that searches all sizes | No. Nothing could be reused, and a result has one verdict. |
| All rungs are submitted at once, and each waits for the one below | Chosen. Keys, records, reuse, cancels and `wait` did not change. The cost is an `incomplete` job for each rung that is not reached. |

## Choices

- **Sizes.** Where a step costs 10 to 230 times the states, doubling would stop at 2 or 4, and where it costs little, steps of one would take 512 jobs.
  Every size to 8 and then two for each doubling gives 20 rungs up to 512, with every power of two, where counters wrap.
- **Time.** The rungs share `max_time`. With a limit for each, a ladder could take 20 times as long as its user wrote.
- **No forecast.** A rung is started even if those below suggest that it cannot end. It may still find a violation, and it says what made it large.
- **Standing.** A ladder that stops short is undecided, though that keeps CI red. A pass would be taken for a verdict on the size that was asked for.
- **Tied values** are worked out by the client, with the language's own evaluator, so a rung is identical to the job that one would submit by hand.
