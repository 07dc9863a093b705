# Sharing workers on a night of wide jobs

## The problems

The [baseline](the-real-night.md) of 0.6.0 on 128 workers showed two.

**Groups were thrown away with no fault.** A proof by stretches was given 51 workers and then told to shrink, but each member was in a stretch of over three minutes.
A rule ended a group whose leavers took over two minutes while another job lacked workers. It tested the lack at one instant, and a small job outgrew its trial every few seconds.
The group formed again on all its holders, from nothing. With no stretch closed it had no forecast, so it was told to shrink at once, and the loop began again.
Nothing counted this: `recoveries` stayed 0. It showed only when I listed each job's states over time.

**Jobs without a forecast starved.** A search by levels has none until its sweep line moves, which for a wide job is late. It was ranked by the square root of a level's cost, beside proofs whose forecasts were linear and a hundred times larger. Two large jobs had three workers for 20 minutes.

## What changed

- One job's lack must last two minutes. While leavers linger, a quicker group gives up what that job needs.
- A proof with no forecast counts by its work so far.
- Work ahead is at least the estimate from smaller sizes, times the members' measured time for a state.
- Jobs with neither count on average as half as large as the others, at least.

Apart from these, of two jobs that both lack room for a checkpoint, the one that has done more now keeps its workers. Their ids had decided.

## Options, in the model

`night_model` runs the real scheduler on modelled searches. I added `real-128`: 19 wide jobs whose levels form a hill, a fifth of them by stretches. `estimated-128` is the same with estimates that are up to three times off.
Cells are seconds and changes of groups, as means of six seeds. **The model has no long stretches**, so it does not show the first gain. A test does.

| policy | `real-128` | `estimated-128` | `rehearsal`, no forecasts | `rings-128` |
|---|---|---|---|---|
| 0.6.0 | 1,242, 134 | 1,241, 135 | 463, 123 | 1,320, 101 |
| estimates alone | 1,242, 134 | 1,161, 34 | 463, 123 | 1,320, 101 |
| and widening levels as a sign: twice a level's work times the depth | 1,240, 116 | 1,200, 48 | 485, 119 | 1,320, 114 |
| and each unknown job as large as the mean of all | 1,281, 147 | 1,186, 56 | 479, 155 | 1,315, 153 |
| and unknown jobs scaled together, to the others' mean | 1,211, 115 | 1,186, 56 | 463, 123 | 1,315, 158 |
| the same, to half of it. Chosen. | 1,224, 132 | 1,208, 53 | 463, 123 | 1,317, 126 |

Estimates are what keeps groups still: a quarter to two fifths of the changes. They cost the mean job its early verdict, 450 s in place of 270, since all large jobs now end together.
Real estimates turned out worse than that: three in five are within three times, and one was 38 times too high. `estimated-128` now has such errors, and **the gain in time is gone**: 1,249 s, with 65 changes. Raising estimates to the power 0.7, 0.5 or 0.3 about their mean gave 1,245, 1,218 and 1,231 s, with more changes, so I left them linear.
Larger steps of growth, longer gaps between moves, and more slack before shrinking each changed the time by under 4% either way, but for one night that longer gaps slowed by a fifth. I left them.

## A fix that made it worse

At first I took lingering leavers out of the spare workers, so that other groups would be over their shares. But that lowered the share of their own job too, which released more, who lingered too. On real machines a group of 65 went down to 3 in steps of 10 s, within one level, and then grew again.
The model had not shown it, since its levels end at once. I had also timed the lack for the fleet and not for one job, so a stream of small jobs still ended two groups. The first has a test now.

A reader found that a search which had begun again divided all its time by its few new states, and so claimed every spare worker. Lost work is now left out.

## With cells

A proof by cells keeps 80 to 97% of its workers searching, whether it has 3 or 90, and a newcomer costs it little. So a night's length hardly depends on the shares: freed workers join whatever is left. What costs is a leaver, and a poor estimate matters because it makes leavers.

- **A small job no longer takes a member.** A guest gets four fifths of its host's core, so it waits for a worker as long as the leaver's work would take to redo, up to 15 s. Groups used to give in the order of their size, so the member with the most to lose went first. Now the one with the least does.
- **Cells' own progress corrects the estimate.** I had planned a survey beside the proof, up to 2% of its work. But that is 80 s of one core for a job of 1e9 states, which 50 workers end in as long.

Cells forecast as if each message had as many states. These are the forecast's total over the true one, for seven protocols at 4e6 to 4e7 states, on two threads:

| work done | as it is | to the power 1.5 | to 1.75 |
|---|---|---|---|
| 2% | 0.05 to 0.45; 1 of 7 within three times | 0.07 to 1.4; 3 | 0.08 to 2.4; 4 |
| 5% | 0.09 to 0.47; 2 | 0.12 to 1.4; 5 | 0.14 to 2.4; 5 |
| 10% | 0.21 to 0.91; 5 | 0.28 to 2.7; 6 | 0.33 to 4.7; 6 |
| 50% | 0.75 to 1.4; 7 | 0.9 to 2.5; 7 | 1.0 to 3.2; 6 |

The estimate from smaller sizes now chooses between the powers 1.5 and 2, and stands by itself only in the first eighth of the messages. The powers were fitted on these same jobs. **The target of four in five at 2% is missed**, and is met at 10%.

A running job says how far it is and how long the rest may take, but not where its states come from. That sample takes 3 to 14 s for three of the night's large jobs, which is too much before a proof, and beside one it would slow the leader.

## Wrong guesses

- **That starving a large job costs the night much.** In the model it costs 2%: no worker idles meanwhile, and the job takes the fleet later. The loss is only that of a larger group. It matters more to the job's owner.
- **That the shape of the first levels tells the size.** In twelve searches of eight protocols, the states grew as the third to twelfth power of the depth, and that power hardly moved between 0.05% and 10% of the work. It says that a job is young, and not how young.
- **That a proof by cells could simply keep its workers.** Then no other job was admitted beside it. It gives up what another job needs, and no more.

## Not done

The baseline lost no worker, so the nine that 1,000 workers lost are not explained. Four had waited 10 s for a disk. A job now waits for a disk as for a silent member, which no run on real machines has tested.

## The cheapest states first

On real machines, shares by the work ahead had two faults. Each swing of an estimate cost a hand-over, 362 in the whole night. And two dear jobs starved the cheap large ones, whose members then filled up.
Smaller sizes put the eighth's four largest open proofs at 0.2, 0.26, 30 and 180 times their states, so no damping could have made those estimates a guide.

Three facts decide it. A newcomer to cells costs little and a leaver much. Freed workers join whatever is left, so the order of jobs hardly changes the work. And a member at 2.5 µs a state fills 2.6 GB in 90 s, which a newcomer does not undo.
So a cheap job must have its workers from the start, and a dear one loses nothing by getting them late. The cost of a state is known in the first second.

I gave `night_model` the costs of cells: hand-overs, fresh starts, a member's own fill, and a forecast with a power of 1.2 to 2.5. It then thrashed as the machines had. Its slowing of a full group, to 0.7 or 0.35, is a guess from one job.
These are means of 16 seeds on 128 workers and of 3 on 1,000, whose noise is about 1.5%. The model's loss to large groups was made steeper between the two columns.

| spare workers go by | 128: seconds, shrinks, mean verdict | 1,000 |
|---|---|---|
| the work ahead, with shrinking | 549, 33, 259 | 671, 507, 303 |
| the work ahead, to jobs over 30 s old, with no shrinking | | 665, 81, 197 |
| equal shares | | 657, 90, 169 |
| the work ahead, and the square or cube of the rate of filling | 544, 5, 192 | 664, 66, 209 |
| memory that the forecast calls for, one job at a time | 531, 7, 174 | 647, 56, 191 |
| **the square of the rate of filling** | 533, 5, 166 | 638, 36, 179 |
| its fourth power | 528, 3, 167 | 648, 8, 184 |

So the night gains 3 to 5% in the model, and the mean job 35 to 40%. Every use of the estimate made it worse. The chosen rule takes states a second for the rate, since a young search's bytes are mostly fixed tables, and keeps it between 2 and 10 µs.

| also tried | outcome |
|---|---|
| Asking for workers sooner, at 55% of memory in place of 80% | 546 s against 533. The job takes them from others, who lose their work, and its old members stay full. |
| Asking later, at 120% | 526 s. Not taken: the model has no full disks. |
| Fewer workers for a job that is about to end | No change. |
| No limit on a new proof's first workers | The same time, with a third more shrinks. The first dear job can then take the fleet, so the limit stays for 15 s. |
| Only the scheduler's old rule made stricter, with the old weights | 649 s against 580, in ten seeds. Its thrashing had by luck run one giant at a time. |

A group still shrinks for another job's need, and for one with under half of an equal share that has waited as long as the leavers' work would take, or 100 s. A guest now waits up to 45 s for a member.

## Stragglers, fixed groups and poor groups

**A straggler came back after 5 s.** With four of 128 workers ten times slower, a proof dropped each, took it back, and waited for it again: 19% of its time was waiting, and it took 1.24 times as long. A new try gains a group under 1% and can stop all of it. So a straggler of a proof by cells now stays out for 5 s for every four members, up to 160 s. The same job then took 1.03 times as long, in one run each.
My first version (58ddbfc6) passed its test in the model and did nothing on real machines. There the worker's own report of its core marked it first, and a second mark was ignored.

**A job of a fixed size could not borrow.** The fault campaign's waits of 192 and 278 s were jobs with `--workers` that had lost their group, and stood in line with a second of work left. They now borrow as many cores as they had on trial. The same campaign showed levels of one dear state on six workers, each move beginning the level again, so a search by levels gets no more workers than its last level had states. Only the model has tested those two.

**A long proof kept 209 members, of which a third had work.** I had thought that its leader did not say so. By the code it would have asked for about 130, but the scheduler shrank a group only to under half, and only for a job that was far short of its share. It now does so from two thirds, for any job below its share. Two of the model's nights did not change by that, and a test shows the case.

## Where a running job's states come from

Once a search has run for 20 s, its first follower takes the sample of `--profile` in a child process, and the job's outlook names the three largest sources. Before the proof that would delay every large job by 3 to 14 s, and on the leader it would slow the whole group. The scheduler keeps nothing: if that member leaves, the next one samples again. A worker with under 1 GiB to spare takes no sample, since its search would have to make room.
