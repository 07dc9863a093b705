# A hunt on all of a job's workers

## The problem

The random runs before a proof were one errand on one core, for at most 20 s of counted work. A job whose proof was hopeless then searched for hours, with nothing said. Three more faults came with the errand: a lack of memory skipped it, a limit on time lost its count of runs, and no simulated fault reached it.

## Options

| option | why not |
|---|---|
| The scheduler deals errands to idle workers | It would need a second way to place, count and recover work. |
| Each member takes the seeds that equal its rank, modulo the group | Every change of the group deals all anew, and a slow member holds up the answer. |
| Runs numbered through the whole hunt, in place of seeds | A run's moments need the lengths of earlier runs. Every worker would first repeat eight, which takes 8 s for `rtrs-multipath`. |
| A kind of member, whose leader deals seeds. Chosen. | The scheduler, the worker and `check`'s threads host it as they do a search. They needed only a count of runs and the news. |

A seed is a quarter of a second of counted work, but at least four runs and at most 8 s. The number of seeds is not the allowance divided by that: it is the least whose work passes the allowance. That too depends on the variant alone, and dear models do not overshoot.

No path crosses the network. The leader repeats the lowest failing seed, which also shows that it was no accident of a machine. Nothing is on disk, so a group that is lost whole or set aside begins again. That costs at most 600 s of one core.

No member is ever suspected. Once no new seed is wanted, the leader deals again what others hold, and can finish alone. A leader that is cut off from its group but not from the scheduler is thus slow, and not replaced.

## Two hunts

A long hunt before induction would spend ten minutes on a job that is proved in ten seconds. So the first hunt keeps its old allowance, and the long one comes after induction. It has 50 ns for each state, a hundredth of a search at the target of 4 µs. An estimate that is 30 times too high can make that a third of a real proof, but only if it also passes four times `max_states`, or a smaller copy has a bug. The cost to a whole night is not measured.

Two toy variants with an `any` over thousands of values showed the worst case. Their first copy was too large, the guess was up to 1.7e13 states, and they hunted for minutes before a short proof. So a guess from no whole copy now earns no long hunt, and a run counts as at least 4 ms.

## What it finds

`bench/find-bugs` gave each job one core and 15 s, once, on a busy machine (ec958a79). It found 22 of the 24 bugs at full size, the slowest in 12.4 s, and the other two at smaller sizes. None of the 19 twins was accused. That is one fewer than [before](smaller-sizes.md), on a quiet machine: the seeds have changed, and the two were not compared under one load. The two that it missed, `replay-reuse` and `lost-wakeup`, took a cluster of 32 workers on three cores 14 and 13 s.

## Memory

A survey that lacks memory now fails as a compile does: a larger worker gets it, or the job ends with `no_room`. Before, the job went on without its estimate, and could end at `max_states` on one machine and with a violation on another.
