# Small jobs on a full cluster

Small jobs must be answered in 3 s while large ones fill the cluster, and no job's size is known in advance.

Keeping some workers free for new jobs was the starting design. I did not build it: on 1 to 4 workers it gives up a quarter or
more of the cluster, or is impossible. Instead every job starts as a trial beside a large one, with priority for the core, and
stops being a trial at 2 million states. On 6 workers, all busy with 20 jobs of up to 3e8 states, 24 probes of 923,521 states took
0.38 s at the median and 0.92 s at worst, client included.

## Throwing away an outgrown trial

A trial that finds no free worker is dropped, and starts again when it is admitted. On `bench/night ordinary --size 0.005` with 8
workers, about 25 of the 32 large jobs did that. I put the loss at over a second each, near a sixth of the night, and built the
alternative: park the trial in memory, and admit it by preference when its own worker comes free (2b1a170).

The machine was shared and had more runnable threads than cores, so times are rough. Every answer was checked.

| design | restarts | night, s | workers' CPU, s |
|---|---|---|---|
| drop | 27, 25 | 32.5, 29.0 | 263, 242 |
| park up to 4, of a 64th of memory each | 25, 23 | 30.6, 33.3 | 250, 268 |
| park up to 8, in an eighth of memory | 16 | 29.4 | 243 |

My first guess, that a trial holds a few megabytes, was wrong: a worker whose only sizeable job had 3.9 million states held 187 MiB. With
more room, half the jobs still restarted, and the night was no shorter. When there are more workers than jobs, as on the full
fleet, no trial is dropped at all. Parking also holds memory that a large job may need while no coordinator is there to free it.
I removed it (f25e3b1).

## When to optimise

I suspected `Model::optimise()` of the slow mid-sized jobs, since it shares the worker's one core. On the six example families it
takes 0.11 to 0.61 s and saves 9 to 217 ns a state, so it mostly pays after 1 to 4 million states. It runs once a trial has become a
large job or has lasted 2 s. Warming up a new member before it joins did not seem worth building for half a second.
