# Fitting all of CI on two cores

CI has 90 minutes, and may get only 2 cores. It compiles about 300 C++ files three times, and clang-tidy reads them
a fourth time. These are CPU seconds from a busy 32-core machine, so they are rough.

| stage | CPU seconds |
|---|---|
| optimised build and its tests | 1,330 |
| tests on real processes | 140, in 260 s of wall time |
| AddressSanitizer build, file by file, stopped by an error near its end | 1,370 |
| the same with each folder as one unit, stopped by two errors | 630 |
| AddressSanitizer build with 16 files to a unit, and its tests | 1,630, of which the tests are about 700 |
| ThreadSanitizer build with 16 files to a unit, its tests, and the program | 570 |
| clang-tidy, file by file | 2,730 |

Most of a file's cost is its headers: clang-tidy takes 3 s on a small file of the front end, and 22 to 26 s on a
command that includes CLI11. So the sanitizer builds use unity files. Clashes between anonymous namespaces were the
expected obstacle, and there were none. The real cost is the longest unit: the coordinator's take about two minutes
each, however many cores there are.

The optimised build stays file by file, because developers rebuild it all day, and because it is the one that ships.

## clang-tidy in units

It stayed file by file at first, for fear of checks that look only at the main file. With the simulator and the
campaign added, the stages took these CPU seconds, on a machine with twice as many busy threads as cores:

| release | cluster | address | thread | lint, file by file | lint, in units |
|---|---|---|---|---|---|
| 1,510 | 290 | 1,640 | 450 | 2,900 | 1,340 |

Lint was over 40% of it, so `scripts/lint` now passes up to 15 more files of a target with `-include`. Ten planted
findings, of nine checks and one compiler warning, were all reported both ways. `misc-unused-using-decls` is the check that
needs the main file, so it gets a run of its own on each file that has such a declaration.
`bugprone-suspicious-include` objects to the method itself, and is off.

## What repeated runs found

The tests on real processes were run side by side on the busy machine, and on two of its cores. Two failed now and
then, and both were right to:

- `/metrics` read the coordinator's index without first catching up, so it could count one job too few.
- A drain, or its undoing, was acknowledged up to 2 s before the roster was saved. One test undid a drain and the next
  killed the coordinators, so the worker came back drained and the tests after them timed out. The answer now waits for
  the write.

The tests that kill a worker in mid-search had the opposite risk. Their job of 17 million states took 1.4 s on two
threads of the busy machine, so on an idle one it might end before the fault. It now has 45 million.

## Waiting on 32 cores

CI took 47 minutes on 32 idle cores, most of them with one or two at work. No test was dropped or made smaller.

- **A generated source held up its whole layer.** CMake makes a target's custom commands wait for every library that it links, and its objects wait for those commands. So the coordinator's
  units, the longest of all, began only when the other layers were built, in each of the three builds. The embedded files are now object libraries.
- **Long cases shared a process.** Under AddressSanitizer coordinator_test took 555 s, and three shards of differential_test 364 to 485 s. There are now 88 processes in place of 40, and the litmus files come in five batches.
  Optimised, on a busy machine, the longest are `GateModel.LosesNothingToOldDisks` with 98 s, and the simulator's thousand workers. One process for each case was not tried: there are 1,750, and two cores would pay for each start.
- **pytest's longest files started last**, by the alphabet. They now start first, on as many workers as before.

What each change gains by itself was not measured.

## Side by side

The stages ran in a row, each with an idle tail. They now run together, after the cheap linters. Builds and clang-tidy run at a lower priority than tests, and pytest deals out single tests on half as many processes as there are cores.

The first cold run on 32 idle cores, at c0bb2467, took these seconds. A cluster's daemons are not in the CPU times.

| stage | wall | CPU |
|---|---|---|
| style | 10 | 14 |
| the program, which the next two wait for | 110 | 1,960 |
| release | 365 | 1,810 |
| cluster | 586 | 3,180 |
| tidy | 505 | 2,700 |
| thread | 797 | 2,310 |
| address | stopped at 1,330, with one of 92 processes left | |

Three things held it up, and were changed together, so their own gains are not known:

- AddressSanitizer's build had the lowest priority, and ended at minute 10. It now comes first.
- `DeadValues.RandomVariantsReachEveryRule` drew its seeds on one thread, and ran for over 12 minutes under AddressSanitizer. On eight threads, optimised, it takes 14 s for 100 s of CPU.
- ThreadSanitizer followed the new guide to modelling after the tutorial, which was never meant.

**What failed.** With the C++ tests at a lower priority too, two tests of the job store found "no majority" on a machine at a load of 120. And a campaign lost a paused coordinator to SIGHUP when the shell
that had started CI exited, as [twice before](last-check.md). Start CI with `setsid` if it will outlive its shell.

`test_workers.py` ran in a row for nearly all of the cluster stage. As five files side by side, its tests take 175 s. The stage is still bound by the processor.
`test_walks.py` took 96 s there, and 339 s when it started first, beside the builds. So it does not start first.

`test_a_search_that_outgrows_its_memory_goes_on_with_the_same_answer` twice passed the 120 s that any command of the tests gets, at a load of 135. Its first search takes 28 s on idle cores, and took 18 s
before busy states were judged. `--small-steps` makes no use of that judgement, so that cost could go. That search now has no limit on time, as its second never had. The variant and the assertions are the same.

**What is left.** The promises of time take about three minutes alone at the end. The CPU times add up to more than two cores do in 90 minutes, and two were not tried.

## Sanitizers by clang

AddressSanitizer's stage took half of all CPU time. One test of random variants took these seconds of user time on a busy machine, in one run each. It takes 2.4 s optimised.

| build | seconds |
|---|---|
| g++ 12 | 10.5 |
| the same, with shorter stacks for each allocation | 11.1 |
| clang 19 | 7.7 |
| the same, without the check of uses after a return, which g++ leaves off too | 6.1 |

So both sanitized builds now use clang, which also found an offset added to a null pointer. The reference checker asks once for each state which ends are idle, and no longer for each kind of step.
Together they took the stage from 10,975 CPU seconds to 7,276, though the second run had part of its build cached.

**Five tests were mended** after a whole run. None is a fault test.

- Two new tests of credits passed 120 s at a load of 140, since their chain of 50,000 levels takes 15 s on 32 idle threads and 1.3 s on one. They now use one. The slowness is a known issue.
- `faa-revoke` at any length became too small to start three threads, so that test has four slots.
- Random runs needed about 25,000 tries for a new litmus case, and get 20,000. Making a second fault likelier soon after a first gained nothing. The case now tries its guard 24 times, needs about 1,300, and still catches its planted bug.
- The test that every instruction is generated lacked the source of timers and events.

## A disk for the tests

A run of 4fff9e74 took 38 minutes, with every stage half as slow again as an hour before, and 25 cluster tests failed. All were in the files that start first, and all had the same symptom, in six clusters at once:
no etcd answered, and the coordinators said that a disk had stalled. That is the right answer to a stalled disk, but none of those tests had planned one. The nodes' logs had been rotated away, so the cause is inferred and not shown.

The tests shared their file system with three builds. On an idle machine, one write of 3 GB held a 4 KB `fdatasync` up for 0.54 s, which is more than etcd's election time-out. A slower disk under the builds' gigabytes would do the rest.

| option | why not, or why |
|---|---|
| Longer waits in the tests | It hides real stalls. |
| Cluster tests after all else | About five minutes more, and a stall of the host's disk would still fail them. |
| `TMPDIR` on tmpfs | Tried first. Workers and `check` rightly refuse to overflow there, so the tests would run another path. |
| **ext4 on an image in memory** | The tests see a real file system that nothing else uses. It needs root for one `mount`. |

No test's limits, timing, workload or seed changed. A checker (a model) found that the promises of time had also moved to the quicker disk, so those are back on the real one. The nodes' logs are now kept in `build/logs/nodes.tgz`.
