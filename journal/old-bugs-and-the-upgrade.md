# The old bugs' cases and the upgrade, on 0.7.0

The 230 cases of the bugs of 0.3.0 to 0.5.0 lie outside the repository. Each is a variant with `expect` lines, or a script that says whether its bug is gone.
They ran once each, several at a time, on cores that other tests shared. So a case that waits for a time could fail for want of a core.

| outcome | cases |
|---|---|
| gone | 185 |
| gone once the variant has its upgrade step | 15 |
| a known issue: `two-running-coordinators-refuse-jobs` | 1 |
| the script could not tell | 11 |
| not run to its end | 18 |

They did not all run on the last code. 128 ran on f142a1e0, 84 on 000e9a44, and two of those again on 89c53e75.
Those two, `04-job-log-unreadable-after-restart` and `08-large-queue-blocks-election`, first said that their bug was there, since they passed limits of 120 and 90 s. With more cores both said "gone", though the first still took 102 s to start.

## Cases that need an upgrade step

Each was run again with the step that its refusal or violation names. No broken variant then passed.

| cases | step | then |
|---|---|---|
| `abort-passes-standby-on-same-path`, `plain-abort-excuses-dead-standby`, `reconnect-to-dead-adapter-is-no-excuse`, `refused-send-arrives`, `idle-standby-with-a-shared-goal-hides-a-dead-lane`, `probe-with-progress-hides-dead-lane`, and `computed-stream-index-`, `constant-argument-` and `test-of-failed-lets-a-probe-hide-a-lost-message` | `abort;` and a `may_abort` | as expected |
| `last-drain-lets-a-probe-hide-a-lost-message` | the same, and an `exempt` for a `progress` that a parameter switches off | as expected |
| `switched-off-lane-is-still-a-goal` | `exempt goal` | as expected |
| `computed-stream-index-keeps-a-dead-hosts-stream-owed`, `crash-counts-as-a-finished-run` | `exempt stream ... when crashed(...)` | as expected |
| `08-large-id-taken-for-a-count` | a type of 63 bits for the count | gone |
| `13-proof-crashes-below-a-lower-bound` | `notices = 2`. Its control is `incomplete` without it on 0.6.0 too. | gone |

## Cases that could not tell

| cases | reason |
|---|---|
| `full-disk-ends-checkpoints-of-a-proof`, `proof-stands-still-after-it-grows` | The engine is gone: both are bugs of stretches. Their job was no longer under way when they looked, probably since induction had proved it. |
| `one-upgraded-coordinator-stops-the-other-two`, `move-during-upgrade` | They upgrade 0.4.0 and 0.3.0 one coordinator at a time, and such a cluster must now be stopped whole. |
| `01-failure-lost-in-failover` | It waited in vain, probably for its variant to fail to compile in 256 MiB. |
| `17-package-takes-builders-umask` | It needs the program to lie in a checkout, and ours was a copy. |
| `smaller-worker-makes-proof-incomplete`, `reboot-in-walk-back-loses-violation`, `restore-hides-a-workers-part-in-a-safe`, `29-size-range-over-four`, `05-drain-ends-running-job` | A search did not get far enough in the script's time. We take that for the crowded cores, and have not shown it. |

## What stands in the way

`long-trace-is-dropped`, and the jobs' cases 03 and 06 to 21, did not run to their end. Those of them that we began search for minutes on a core of their own, and ours had about a third of one.
The 128 cases of the first run took 4,800 s in all. The whole set needs a quiet machine for about an hour.

## The upgrade from 0.6.0

CI opens a store that 0.6.0 wrote, and replays its traces (`tests/cluster/test_later_releases.py`, and `tests/reference/traces-of-0.6.0`).

`scripts/test-upgrade` has five plans. It had checked only the revocations of tokens, and now also revokes a worker under 0.6.0, which must still be listed and turned away afterwards.

| plan | code | outcome |
|---|---|---|
| all at once | 89c53e75 | passed: 105 jobs, 70 traces |
| scheduler first | 89c53e75 | passed: 342 jobs, 240 traces |
| scheduler last | 89c53e75 | passed: 329 jobs, 220 traces |
| workers first | 89c53e75 | passed: 325 jobs, 325 traces |
| crashes | 89c53e75 | passed: 334 jobs, 332 traces |

Each is one run, and the first two had also passed on earlier commits. We stopped other runs before they had a result: on crowded cores the users submit faster than the workers search, and a plan took over 7 minutes.
