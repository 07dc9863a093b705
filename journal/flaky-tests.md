# Tests that failed by timing

Three of five whole runs of CI had failed, each on another test of the `cluster` stage, of about 2,900. Each of those tests had passed many times before. So the stage was repeated on ten cores of a busy machine, and its tests were read for races.

## What was found

| test | cause | found by | change |
|---|---|---|---|
| Four tests of `LateJobs` in `test_given_up.py` | The helper took a job's entry to be the first key of the log behind its text, in etcd's log. Reads are in that log too, and one often comes between the two writes. In 10 of 12 runs it named the entry before, for at least one of five jobs. So the tests damaged other entries than they meant to, and one failed when it met an entry twice. | A failure, in the first run | It takes the last write. |
| `test_so_it_is_if_its_log_is_damaged_too` | It kept only one disk, which need not have been among the two that confirmed the job. | Reading | It waits for that disk. |
| `test_strangers.py` and the tutorial | Both had port 28100. The check for shared ports compared a string with a number. | Reading | Another port, and a number. |
| Three tests of `test_damage.py` | They slept 0.3 s for etcd to write its database. | Reading | They make it write, and wait. |
| The last words of an `incomplete`, in `test_hunt.py` | Its random runs begin after about 2 s of the processor, and it had 4 s. | Halving each `--max-time` of the tests of hunts, wraps, starvation and weakenings. The others pass with a quarter. | 15 s. It is no fault test. |
| A wrap of 16 bits, in `test_finds.py` | Its `check` needs over 43 s of the processor, on the old build too, and a command got 120 s. It had taken 60 s in CI. | A failure, at a load of 200 | 600 s for each command that `tests/cli` runs to its end. At first only two tests got that, but in the next run of CI two others went from 27 s to 66 s and from 15 s to 50 s. The `check` of `test_early_traces.py` gets 900 s for 300. The limits of the cluster's fault tests are the same. |
| A cancel in a long proof | A hunt has no depth either, and on a slow machine it spreads to all workers before the proof begins. | CI, and then one slowed core | It waits for the proof. |

No fault test's limit, workload or seed changed. The 600 s are looser as a guard on time, and a second reader (a model) accepted that. None of the causes was in the product.

## The load was not shared as we thought

Linux shares the processors out by session where `sched_autogroup_enabled` is set. Each node of `up` has a session of its own. So one worker weighed as much as all the rest of CI: every `check`, 32 compilers and up to 56 sanitized tests.
In one run of CI, the same search took a worker 57 s and `check` 200 s, of the 300 s that a command may take. Another `check` took 378 s, where the cluster took 30 s.

| option | why not, or why |
|---|---|
| Longer waits | They are the limits of fault tests too. |
| The C++ tests at a lower priority | [Tried before](ci-time.md#side-by-side). Those of the job store have deadlines too. |
| The cluster stage by itself | It would leave cores idle for its long tail. |
| **The C++ tests wait for the cluster stage** | The builds and clang-tidy, which have no deadlines, fill its gaps at a lower priority. |

**It gained less than I forecast.** I expected the stage to take 11 minutes. It took 961 s, against 1,073 s before, and its tests' times added up to 12,700 s, against 10,900 s. Those are single runs, and the machine was about a quarter slower in the second, by the processor time of the linters.
So the stage overloads the machine by itself. The tests with deadlines no longer meet, and the whole run is longer for it.

The coordinators and most workers that a test starts by itself now have sessions of their own too. Before that, a restore twice ran out of its 60 s, with seven clusters on three cores.

## How near the waits come to their limits

A plugin noted each wait that took over a quarter of its limit. On three busy cores a file, none did. Then each file that waits for a phase of a job ran on one core, beside a spinning process:

| wait | seconds | limit |
|---|---|---|
| Five workers get under way, before a whole domain is lost | **failed** | 60 |
| A part's search gets to depth 1,000 | 176 | 200 |
| A proof with checkpoints gets half way | 42 | 60 |
| An overflowing proof gets half way | 33 | 60 |
| A long proof spreads | 30 | 60 |
| A restore from damaged logs | 29 | 60 |

That is half a core or less for a whole cluster, where CI has two, so these stay as they are.

**A wrong start.** The first such run shared its session with many other programs, so `check` got about a thirtieth of a core. It was stopped. One test had failed by then: a search that is out of time had no profile, since its 2 s of sampling did not fit in the 60 s that the product allows for that.

## Runs

The machine had 32 cores, at a load of 90 to 210. Tests of `tests/cluster` are meant unless a row says otherwise.

| build | tests | at once, on ten cores | ran | failed |
|---|---|---|---|---|
| f142a1e0 | all but the times of stops | 10 | 656 | 1, of `LateJobs` |
| f142a1e0 | the 16 files that wait for phases of jobs | 3 | 90 | 0 |
| f142a1e0 | the mended tests, those of `LateJobs` three times | 5 | 47 | 0 |
| 0e1abced | `tests/campaign`, but those that run alone | 2 | 151 | 0 |
| 0e1abced | one core each, the wrong start; stopped | 8 | 23 | 1, the profile |
| 0e1abced | one core each, with ten files of `tests/cli`; three of eight stopped at 600 s | 8 | 340 | 1, the lost domain |
| a134fd20 | all but the times of stops and three long ones | 10 | 656 | 0 |
| a134fd20 | four files, with the new sessions | 3 | 64 | 0 |
| cfc301a2 | the same as the 656, with the new sessions; stopped at 18 minutes | 10 | 565 | 0 |
| cfc301a2 | `tests/cli` and others, beside that; stopped | 3 | 559 | 1, the wrap |
| cfc301a2 | the tests with a longer limit, and neighbours | 4 | 6 | 0 |

The whole of CI then passed on 89c53e75, in about 34 minutes where it had taken 25.

At a load of 200 the two tests of `test_checkpoints.py` waited 239 s and 179 s of their 300 s, and the filling of a store of 64 MB took 84 s of 120.

## What stands in the way

No test ran more than a few times, so these runs cannot show a rate of 1 in 30. Some tests still order events by a sleep, since a node shows nothing to wait for: `test_vouching.py` gives a worker 1 to 1.5 s to hear from the coordinators.
The pause of 12 s in `test_absences.py` has 0.6 s to spare, which is the promise that it tests. All fault tests have limits by the clock, so a machine that is several times slower will fail some.

## A second look

CI then refused another sound commit, on `test_a_job_goes_on_after_every_node_is_killed`. A tester (a model) had meanwhile traced that and nine more kinds.

| cause | change |
|---|---|
| The test counted "a member was lost" in the logs. A new leader that never had a plan gives another reason, so the count stayed short for ever. | It waits until the API has counted the loss and the states have risen twice. A new test keeps the kills back to back, and demands the exact count and four recoveries. |
| A proof's view is still its hunt's until it has states. | The wait asks for states too, and tells a proof from induction and from the try of `any`. |
| Ports were picked by hand, and the guard saw only equal ones, not ranges. | Each file is dealt 120. The guard is gone. |
| A dozen kinds of node, and all of the campaign's, still shared CI's session. | One function starts them. |
| One failure left jobs running in a shared cluster. | The next test gets new fixtures. The failure shows the jobs, the workers and the ends of the logs. |
| A night ends at noon. The tests of two zones had their own noon, at midnight in UTC. | All zones are chosen so that no noon comes within two hours. |
| Four sleeps stood for a write of etcd. | They force that write. |
| Three tests of sick workers raced a search of seconds. | A process of its own strikes when the search begins. That narrows the race, and does not end it. |
| The pause of 12 s has 0.6 s to spare. | It runs with the other promises of time. Its limits are the same, but the other tests no longer load it. |

**The campaign did not see a failed audit**, unless its words were on a list. The scheduler now lists each, and the campaign excuses only those of a job on a worker whose bits it flipped.
With `cells-nothing-filed-again` planted, it gave every right answer, and failed that check for both jobs that it had struck.

**A second reader** (a model) ruled all else as strict, and found two faults in my first version. The test with quick kills asked for one recovery, not four. And the wait compared with the highest count so far, so each loss moved the job on, and a fast machine could have ended it.
No test now shows that four *quick* losses lead to a checkpoint. A leader that dies with its plan unsent takes its count of losses with it, so that is not certain.

**Not built: holding a job where a fault should strike.** A member that stops working is suspected by its peers, and taken for stalled or slow by the scheduler. So a hold would have to reach into three engines and the scheduler, and would change the very things that those tests watch.
About 20 tests therefore still need their job to last some seconds. Also left are the sleeps of `test_vouching.py` and `damage_value`, the tests of `--max-time` by the clock, and the 1,000 ms of `child_process_test.cc`.

| soaked on five cores, at a load of 100 to 200 | rounds that passed |
|---|---|
| The cancel in a proof | 20 of 20 |
| Three tests of sick workers | 20 of 20 |
| Three tests that wait for etcd; a fourth | 20 of 20; 4 of 4 |
| Every node killed, with the first version of its wait | 20 of 20 |
| Quick kills, in its first version | 20 of 20 |
| The last version of both, up to their last kill | 20 of 20 |
| Quick kills, whole, in their last version | 11 of 11 |
| Every node killed, whole, in its last version | 4 of 7 |
| All of `test_long_proofs.py` | 5 of 10 |
| The small campaign; that of the store; that of cells | 3 of 3; 1 of 1; 1 of 1 |

**The failures** came when I ran eleven clusters on those five cores, beside builds, with about 30 runnable threads on each. Three rounds passed the 300 s that `wait` may take. Their jobs had five recoveries and were still closing levels, at a tenth of their usual speed.
Five rounds of the long proofs had an error in a fixture, presumably in its `check`, of which one was still running after four minutes. I stopped those before they said why. No core was idle that day, so the three rounds on idle cores were not run.

## What the first whole run of 0.8.0 showed

Nine tests of the stage `cluster` failed, at a load of over 100, and one under the sanitizers.

| test | cause | change |
|---|---|---|
| Three of `test_gate.py` | A message still named the port from before ports were dealt out. | It takes the dealt one. |
| Two of `test_first_release.py` | They named fabric 7. | 8. |
| Two that run every litmus file | A bug: the try of a wrap made a counter with no stream `incomplete`. | Mended. |
| The expectations of `arm-pollers-look-only-under-their-lock` | It held a job that had raised `stores` against small steps that had not. | Both get the raised `stores`, as they already did late receives. |
| A long ring's memory | The second search had come to take 3 MiB more. A slow run also loads optimised code, which takes 4. | The second search takes less. The test is unchanged. |
| One of `report_test`, with clang | Braces around one JSON value make an array only with g++. | It asks for an array. |

`test_leaders_that_are_killed_as_they_begin_change_no_answer` had not failed, but a reader (a model) saw that it could take the old leader's last plan for the new one's. It now waits for a plan that is later than all of the victim's.
