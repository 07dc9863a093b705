# The fault tests that had lost reach in 0.5.0

A reader (a model) compared the tests of 0.4.0 and 0.5.0, and listed 13 losses of reach. A developer (a model) restored what could be restored.
[A second reader](#the-second-reading) agrees with most rows, but not with 1, 3, 4 and 5, nor with all of 13. The first three campaigns of CI deal the faults that they dealt before.

| | what was lost | state | now |
|---|---|---|---|
| 1 | CI left out proofs that hand over to levels, and faults in a last stretch. | restored; one check may fail | `test_time.py` has that load. `test_proofs_are_struck_in_their_last_stretch` deals all six kinds, and one at least must meet its moment. See [below](#the-one-excuse). |
| 2 | The final campaign had no calm minute, and small jobs. | **open** | That was a run, and no test. `--faults 1000 --seed 7 --at-once 3` has yet to run on the last code. |
| 3 | The campaign could not see a proof go back. | restored | `set_back` compares a proof's states. See [below](#a-proofs-states). A cancelled proof has no depth, so `violations_are_reported` still goes by its reason alone. |
| 4 | Eight seeds of the simulator drew other nights. | restored for six; two as strict | See [below](#the-eight-seeds). |
| 5 | Seeds of the campaign were not repeated as they failed. | restored | `--edition` deals the old decks, and `test_deck.py` holds seeds 8, 9, 11 and 12 to digests from the scripts of their time. See [the repeats](../closing-check.md#the-failed-seeds-again). A seed fixes no timing, so K18 and K19 still have no test that fails. |
| 6 | `store: restore` waits for three ready coordinators. | as strict, with an expected failure | [No safe system](store.md#the-fault-restore-waits-for-three-ready-coordinators-after-its-claim) meets the old demand. `store: one is lost as all return` has the old timing and every check for losses. The demand itself, with no pause between the crashes, is `test_two_that_crash_at_the_same_moment_need_no_operator_though_one_stays_away`. The faults "with no operator" still keep other faults off the workers. |
| 7 | A test of availability was turned round. | restored; expected to fail | `test_the_one_that_crashed_first_may_be_the_one_that_returns`, beside the test that `rejoin` then loses nothing. |
| 8 | Seeds no longer found the rare flaws of tethers. | restored | A second generator is aimed at the return of an image. 2,000 of its seeds must find each of the three, and 20,000 find no loss under the real rules. The old seeds and scripts stay. |
| 9 | One flipped bit excused every failed check of its job. | restored | A job may count one failed check for each flip, and a worker may log each kind of line about one once. No night of 7,200 further ones needed more. |
| 10 | Nothing held the default `--notice` to its promise. | restored | `test_stop_times.py` runs alone. A default worker has 2 s if it is idle or has nobody to hand over to, and any worker has its notice and 2 s if a peer hangs. The campaign's added workers have the default too. |
| 11 | A late checkpoint was never met beside other faults. | restored | `AProofTakesUpALaterCheckpointBesideOtherFaults`: the coordinators lose power too, and up to four random faults follow. |
| 12 | One litmus file got a worker of 1 GiB. | restored earlier | Since 8e1f1386 it has 512 MiB again, though on a worker of its own. |
| 13 | Six smaller losses. | three restored, one in part, two argued | See [below](#the-smaller-losses). |

## The one excuse

[Bug 75](../bugs/050-75-proof-is-searched-again.md) is open. So a setback of `cubes SIDE=12 BULGE=3500` in the calm phase is now a check of its own, `outgrowing_proofs_keep_their_work`.
The campaign fails on it as on any other, and only `test_time.py` takes it as an expected failure. That is not strict, since the job may not reach its wide message within the 30 s.
If that job loses a worker, or any other job goes back, `calm_costs_no_search` still fails.

## A proof's states

The first guess was that any fall is a setback. But in a calm run of four minutes two counts fell, by some 3,000 states each, just as a drain or a share changed the group. The count includes open stretches.
So for 10 s after an assignment in the scheduler's log, a count is held to what it was 10 s before that assignment. At any other time every fall counts, and so does one into levels. No fall counted before.

## The eight seeds

They stay. Four *stories* add 60 nights each, and their events must be counted. Each old bug that needs an event was then planted again.

| seed | event that must be met | nights that catch the planted bug | other test that catches it |
|---|---|---|---|
| 9593 | An outcome comes from outside the group. | **none** | `Blame.AnOutcomeFromOutsideTheGroupEndsItsSearch` |
| 3693 | A group grows after a second try has begun. | **none** | `Room.AGroupThatGrowsDuringItsSecondTryGetsAnother` |
| 201886 | A holder that has come back crashes again. | 19 | `CrashLoops.OneThatHoldsAJobsLogsDoesNotProlongTheWaitForTheRest` |
| 204250 | A second try begins beside another job's logs. | 7 | not looked for |
| 1406, 3248 | A second try with fewer partitions gives the outcome. | not planted | |

Seeds 711606 and 731696 needed no fault or event, and `Shard.ALevelIsRefusedOnlyOnceItsBudgetIsNearlyFull` tests their cause directly. A story of the least memory that must do met no shortage in 100 nights, and was dropped.

## The smaller losses

| what | state | now |
|---|---|---|
| A roomy search had no limit on time. | restored | It has 240 s of CPU, which is the old 120 s on both threads, and takes 50. A hang ends after 1,200 s. |
| No worker fell sick between two searches. | restored | `test_a_violation_outlasts_a_worker_that_falls_sick_between_two_searches`. The old variant is too large to serve. |
| A test of a refusal went with its tag. | restored | `test_a_refusal_does_not_end_a_run_that_was_cut_short_unseen`, with records. The second run has another origin, since a run's own origin may now replace it. |
| The gate's model excuses three copies. | as strict, with an expected failure | Only a scenario that was new has the excuse. The loss is `test_a_revocation_outlasts_all_three_disks_and_every_witness`. |
| A long job behind a hopeless one has 2,400 s. | as strict | Both limits are one turn and 600 s. The turn is 1,800 s by design. |
| A C++ test program has 2,400 s. | restored in part | The optimised build has 1,200 s again, and would show a slowdown. Those under the sanitizers keep 2,400 s. |

## A change that needs a reader too

Of 1,200 further nights of proofs, seed 1186 never ended. A job was too large for a cramped fleet, and waited for a machine that had been replaced under a new name.
Since [bug 65](../bugs/050-65-added-worker-ends-a-waiting-job.md) it rightly waits 15 minutes or 24 hours, but the simulator allows 10 minutes. Any change of the sources could have drawn such a night in CI.
On a cramped fleet the simulated operator now drains the old name after 5 minutes. The limit is unchanged, and `spot_test.cc` holds the wait itself.

## What is new in the campaign

| what | in CI |
|---|---|
| Workers are added and revoked, a replaced coordinator of each index returns, racks are cut off, and jobs have limits on time. | `test_a_changing_fleet_keeps_revocations_and_limits_on_time` |
| Faults in the walk back. | `test_violations_are_struck_in_their_walk_back` |

These have unequal workers. `no_avoidable_incomplete` already forbade an `incomplete` that `check` decides in any room. It now allows a limit on time that the job had, and can have reached.
A `safe` that a revocation voids must still be exact, and two new checks hold when it goes. `results_never_change`, the order of a ladder and the time of a cancel pass over such a `safe`. With no revocation they are as they were.

The first fault of revoking waited for its worker to have a part in a `safe` by chance, and two runs of four then voided nothing. It now submits a job of its own to the whole fleet.

The campaign of last stretches **failed** `service_returns` in one run of four, while seven clusters shared eight cores. One handshake passed the client's limit of 1 s, as calls to a neighbouring cluster took over 1 s too. That limit is unchanged.

## The second reading

By a second reader (a model) who wrote none of it, from the diffs of ab813803, fd9e0799 and 27854a27 and the histories of the developer's runs. The C++ tests were read and not run, and no bug was planted again.

| | judgement | why |
|---|---|---|
| 1 | restored in part | The load and the faults are back. But a proof that reaches `max_states` also starts again, once from 107,014 states. That counts as its next search, so no check sees it and no test is expected to fail for it. The excuse covers any setback of its one variant but a lost worker. |
| 2 | not restored | As its row says. |
| 3 | restored in part | See [below](#the-allowance-of-10-s). A cancelled proof is still judged by its reason alone. |
| 4 | restored for two | 201886 and 204250 catch their bugs. The stories of 9593 and 3693 meet an event but miss the bug, so only the scheduler's own tests guard those. 1406 and 3248 meet their event, and may or may not catch their bug. The last two have a direct test. |
| 5 | restored in part | The decks are back. Seed 11 was not repeated, and 9 and 12 were stopped early. |
| 6 | as strict | The argument holds, losses are still checked at the old timing, and the old demand is a strict expected failure. |
| 7 | restored | It is a strict expected failure. |
| 8 | restored | The seeds must find each flaw, and the real rules get ten times as many. |
| 9 | restored | The excuses are counted. |
| 10 | restored | A worker with `--notice 1` has 3 s, where it had 7. |
| 11 | restored | The event must be met in 40 nights, all of which must pass. |
| 12 | restored | One of its cases also runs in a group with a worker of 512 MiB. |
| 13 | as its rows say, but for two | 240 s of CPU is as strict as the old limit only for more work: a search that waits, or loses a thread, has longer. The story of the refusal is told only across two origins. |

### The allowance of 10 s

It is stricter than 0.5.0, but hides more than it seems to. A count is held to one that is 10 s older than the assignment, and a younger proof has none. Most proofs of this load are that young.
A fall to one state was put at each view of a proof in the calm phases of three runs of `test_time.py`. **`has_lost_states` saw 132 of those 262.** A restart that counts a recovery, or says so, is still seen.
A limit on the size of the fall would not do, since one sound count fell by 51%. The check needs the states of final stretches, which the API does not give.

### The simulator's drain

**At first it was not as strict.** The old demand was wrong for a job that is too large, and `Spot.ATooLargeJobWaitsForAReplacedSpotMachineOnlyAsLongAsARebootTakes` holds that wait.
But the operator drains after every replacement on a cramped fleet, even if no job is short of room. So a job that fits, and wrongly waits for the old machine, is freed after 5 minutes and passes.
Roomy and tight fleets would still show it, and answers are checked as before. To be as strict, drain only while an unfinished job has run out of room.
The order was also dropped if no scheduler led at that moment.

**Since 1d741d7d it is as strict**, but for a night in which another job lacks room too. The operator drains only then, and repeats the order. The second reader read that change, and seed 1186 passes.

### The new campaigns run apart

They first ran beside the sanitizers' builds. Two of them strike no coordinator, so nothing excuses a handshake of over 1 s, and one had failed so. Since 1d741d7d they are in `test_aimed.py`, which runs with the other checks of time.
The second reader found their limits, loads, seeds and assertions unchanged, but had also proposed the move. It follows a failure, and takes away the timings of a crowded machine from these faults.

### A voided `safe`

The three checks are as strict for every history that was possible before: with no revocation, `is_void` is false, or `only_revocations_void_results` fails.
More than those three pass over such a `safe`, since it is left out of `results`. Its verdict and counts are compared, but not its caveats, its reuse or its probability of a collision. It may also change unseen before the revocation, in anything but its time of ending.

### The rest

The excuses for a limit on time, a revoked worker's drain and a spare's notice apply only to jobs and workers that the old campaign lacked. Nothing else got looser.
