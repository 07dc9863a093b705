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
