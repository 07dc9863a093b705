# Bugs

Every known bug of 0.3.0, and every one found since. A bug's file tells who found it, how it showed, its cause, its fix and its test.
The testers are models that did not write the fix.

| state | means |
|---|---|
| fixed | Nothing is known to be left of it. |
| open | It is there, and no fix of it, or of what is left, has been tried to the end. |
| tried and failed | A fix was built, and undone or found wanting. Its file has the attempt. |
| no fix possible | Its file has the argument. |

An entry that leaves part of its bug is "partly fixed", and is counted under the state of the rest. The numbers in brackets are those.

| bugs | all | fixed | open | tried and failed | no fix possible |
|---|---|---|---|---|---|
| [of 0.7.0](#of-070) | 123 | 105 | 18 (10) | 0 | 0 |
| of 0.5.0 or later | 247 | 196 | 36 (16) | 3 | 12 (10) |
| earlier entries | 392 | 351 | 34 (24) | 2 (2) | 5 (5) |

The last two rows overlap: what 0.5.0 left of an [earlier entry](#earlier-entries) is in both.

Each bug that is not fixed has a test that is expected to fail, which its file names. These have none:

| why | entries |
|---|---|
| It is a gap in testing, and no known bug. | [K32](cluster-13-no-checked-run-at-full-scale.md), [cluster-15](cluster-15-power-loss-untested.md), [cluster-16](cluster-16-simulator-omits-default-search.md), [cluster-17](cluster-17-upgrades-outside-ci.md), [core-17](core-17-few-comparisons-of-reductions.md), [core-21](core-21-shared-code-has-no-judge.md), [the campaign's checks](jobs-new-loosened-campaign-checks.md) |
| It was never reproduced, or is known only from reading. | [a repeated proof](070-proof-past-max-states-is-repeated.md), [K23](cluster-12-four-unexplained-events.md), [K7](050-k7-bad-core.md), [K19](050-k19-worker-passes-memory.md), [a trace under churn](050-new-churn-keeps-a-too-large-job-waiting.md), [calls in a stated buffer](verdicts-store-of-a-call-took-a-stated-place.md), [sound entries that a restore gave up](070-new-restore-drops-jobs-of-a-sound-disk.md), [a timer behind a `poll`](070-new-post-is-never-passed.md) |
| Only a clock or the timing of faults shows it. | [a dear try](070-new-try-of-a-wrap-holds-a-small-job.md), [a lap's piece](070-53-end-of-a-lap-runs-out-of-room.md), [a busy leader's pause](070-pause-of-a-busy-leader.md), [36](050-36-pairwise-invariant.md), [a neighbour's first visit](050-new-neighbour-makes-a-proof-incomplete.md), [K18](cluster-08-no-headway-in-failing-fleet.md), [K25](cluster-11-times-to-recover-are-missed.md), [K26](050-k26-loss-costs-over-30-s.md), [K27](store-new-large-stores.md), [K29](050-k29-weakenings-multiply-max-time.md), [slow aborts](verdicts-new-aborts-of-services-are-slow.md), [a false stall](jobs-new-member-stalls-with-no-fault.md), [a stalled `fsync`](jobs-new-job-waits-on-a-stalled-disk.md), [a young job](jobs-new-restart-of-draining-worker-strands-young-job.md), [the quota](service-new-concurrent-submissions-pass-quota.md), [a first start](store-new-crash-in-first-start.md), [z3's effort](070-45-prover-holds-a-tiny-job.md) |
| It takes minutes or gigabytes to show. | [a lap's end](070-end-of-a-lap-stands-still.md), [K20](service-new-full-store-leaves-no-memory.md), [K28](service-new-large-submissions-starve-others.md), [verdicts-34](verdicts-34-memory-grows-with-messages.md), [jobs-17](jobs-17-trace-too-large-to-replay.md), [searches on one core](050-new-searches-without-partitions.md), [a due delivery](050-new-due-delivery-puts-off-a-second-violation.md) |
| It needs the program of an earlier release, which CI lacks. | [an old `report`](050-new-old-report-passes-a-cut-night.md), [an old `wait`](050-new-six-slips-of-the-tools.md), [a hung etcd](050-new-hung-older-coordinator-stops-jobs.md) |
| None has been written yet. | [the pages](070-new-untrue-pages.md), [a stray entry's job](070-new-stray-key-blocks-the-log.md) |
| What is left has no right answer that a test could expect. | [62](050-62-reboot-in-the-walk-back.md), [clones](050-new-renamed-host.md) |
| The program cannot tell it from a case in which it acts rightly, so there is no answer to demand. | [K14](050-k14-worker-key-runs-code.md), [cluster-18](cluster-18-shared-worker-key.md), [a cut backup](store-new-cut-backup-restores-without-jobs.md), [a backup without its mark](070-73-backup-without-its-mark.md), [a `restore` that cannot ask](070-71-restore-is-dropped-or-strikes-later.md) |

## Of 0.7.0

Numbered bugs were found by testers of that release, and those with a K were in its own records.

| bug | what | state |
|---|---|---|
| [1](070-01-landed-result-is-blanked.md) | A result that had landed was blanked before its `poll` | fixed |
| [2](070-02-late-receives-hide-calls.md) | Late receives were searched only where a pool ran dry | fixed |
| [3](070-03-stop-behind-a-reset.md) | A dead adapter could stop only if it had something to lose | fixed |
| [4](070-04-late-silence-spares-requests.md) | An end that fell silent late still completed all that it had | fixed |
| [5](070-05-orphan-waits-for-later-atomics.md) | The denial of an orphan waited for later atomics | fixed |
| [6](070-06-orphans-only-where-the-peer-looks.md) | Orphans were kept only where the responder seemed to look | fixed |
| [7](070-07-cover-changes-the-verdict.md) | A call hid behind a store only if something read that word | fixed |
| [8](070-08-arm-lacks-runs-of-tso.md) | `cpu = arm` lacked runs that `tso` has | fixed |
| [9](070-09-dead-code-decides-strays-and-places.md) | A `reset` or a write that never ran changed the verdict | fixed |
| [10](070-10-post-behind-a-death.md) | `Assumes` did not say that a dead adapter sends no later post | partly fixed; the rest: open |
| [11](070-11-two-failures-at-the-start.md) | Two threads that failed as the run started lost the violation | fixed |
| [12](070-12-path-to-a-starvation-needs-all-states.md) | A starvation that was found ended `incomplete` for lack of memory | fixed |
| [13](070-13-hang-behind-a-time-out-is-not-minimal.md) | A hang behind a time-out was called `minimal` at too great a depth | fixed |
| [14, with 13](070-13-hang-behind-a-time-out-is-not-minimal.md) | A hang behind a time-out was called `minimal` at too great a depth | fixed |
| [15](070-15-abandoned-end-keeps-unseen-receives.md) | The engines counted differently beside an abandoned end | fixed |
| [16](070-16-chosen-steps-miss-a-cover.md) | `--reference` called a reachable cover unreached | fixed |
| [17](070-17-regions-share-a-bit.md) | Regions 61 to 63 shared a bit | fixed |
| [18](070-18-late-denial-drops-an-atomic.md) | The denial of a late packet dropped an earlier atomic | fixed |
| [19](070-19-abort-beside-a-shutdown.md) | A permitted `abort` beside a shutdown was `stuck` | fixed |
| [20](070-20-fair-finish-awaits-the-clock.md) | `fair finish` waited for a lease's hidden clock | fixed |
| [21](070-21-named-goal-is-not-the-threads.md) | `progress(NAME)` did not serve the thread of that name | fixed |
| [22](070-22-abort-for-an-exempt-goal.md) | An `abort for` an exempt goal became a plain `abort` | fixed |
| [23](070-23-survives-a-fault-that-never-fired.md) | A `safe` claimed to survive a fault that never fired | fixed |
| [24](070-24-control-message-is-called-a-retry.md) | A control message was called the retry of a failed send | fixed |
| [25](070-25-hang-blames-an-exempt-process.md) | The summary of a hang blamed an exempt process | fixed |
| [26](070-26-read-slots-are-called-unreused.md) | Slots that reads land in were called unreused | fixed |
| [27](070-27-profile-calls-events-faults.md) | The profile called events and timers "faults" | fixed |
| [28](070-28-upgrade-steps-name-nothing.md) | Three changes of 0.7.0 did not say what to write | fixed |
| [29](070-29-found-wrap-bug-is-called-safe.md) | A bug near the wrap was found, and the job said `safe` | fixed |
| [30](070-30-wrap-tried-in-too-little-room.md) | The wrap was tried with bounds of at most 8 | fixed |
| [31](070-31-any-length-skips-the-wrap.md) | `any` and `--exhaustive` tried no wrap | fixed |
| [32](070-32-wrap-misses-a-plain-comparison.md) | Five spellings of `tail > taken` were not tried at the wrap | fixed |
| [33](070-33-wrap-depends-on-line-breaks.md) | Line breaks decided a verdict | fixed |
| [34](070-34-wrap-accuses-a-correct-comparison.md) | Correct handling of a wrap was accused | fixed |
| [35](070-35-fence-behind-a-recv-ends-the-proof.md) | The prover took all code behind `recv; mfence;` for dead | fixed |
| [36](070-36-read-amid-an-ordered-atomic.md) | The prover lacked a read that is sampled amid a later atomic | fixed |
| [37](070-37-prover-lacks-late-receives.md) | The prover never saw the program with late receives | fixed |
| [38](070-38-cover-of-a-smaller-copy.md) | A cover that only a smaller copy reached counted as reached | fixed |
| [39](070-39-time-limit-drops-a-hidden-violation.md) | At a limit on time, a `safe` lacked "A bound hides a violation" | fixed |
| [40](070-40-any-length-hides-an-exemption.md) | "Safe for every N" left out an `exempt` of short lengths | fixed |
| [41](070-41-cancel-drops-a-hunts-find.md) | A cancel dropped a find that was being shrunk | fixed |
| [42](070-42-failed-try-ends-a-provable-job.md) | A long job ended at the limit of its try of `any` | fixed |
| [43](070-43-lifted-hang-without-a-budget.md) | A guessed hang was replayed without a budget | fixed |
| [44](070-44-prover-costs-the-verdict.md) | A failure of the prover cost a job its verdict | fixed |
| [45](070-45-prover-holds-a-tiny-job.md) | The prover held a tiny job until its time limit | partly fixed; the rest: open |
| [46](070-46-upgrade-replaces-the-prover.md) | An upgrade replaced the prover under running workers | fixed |
| [47](070-47-long-job-loses-covers.md) | The automatic `any` missed covers that the job reaches | fixed |
| [48](070-48-long-job-never-tries-any.md) | A long job never tried `any` if its small copies were unsound | fixed |
| [49](070-49-random-runs-pass-memory.md) | Random runs passed a worker's `--memory` | fixed |
| [50](070-50-hunt-judges-all-the-time.md) | A hunt made 7 runs in a minute | fixed |
| [51](070-51-first-trace-drops-smaller-sizes.md) | A result that the scheduler made lacked `smaller_sizes` and `raised` | fixed |
| [52](070-52-untrue-details-of-a-survey.md) | A result told of a queue that was never full, and a refuted guess | fixed |
| [53](070-53-end-of-a-lap-runs-out-of-room.md) | A lap's end ran out of room | partly fixed; the rest: open |
| [54](070-54-second-try-throws-away-finished-laps.md) | A second shortage threw away all finished laps | fixed |
| [55](070-55-one-full-member-restarts-all.md) | One member's shortage sent the whole group back | fixed |
| [56](070-56-survey-passes-memory-and-stalls.md) | The survey took ten times the memory, and the job stood still | fixed |
| [57](070-57-set-aside-proof-gets-its-max-time-back.md) | A proof got its whole `max_time` back | fixed |
| [58](070-58-proof-has-no-estimate.md) | A proof by cells had no estimate | fixed |
| [59](070-59-slow-link-stops-a-proof.md) | A slow link stopped a whole proof | fixed |
| [60](070-60-replaced-workers-hand-nothing-over.md) | Workers with SIGTERM handed nothing over | fixed |
| [61](070-61-leavers-beside-newcomers-lose-a-proof.md) | Two quick changes of leader lost a proof | fixed |
| [62](070-62-late-workers-cost-a-long-proof-all-its-laps.md) | One early worker made the others delete their images | fixed |
| [63](070-63-long-proof-gets-no-keepers.md) | A long proof got no keepers | fixed |
| [64](070-64-rebooted-worker-is-not-asked-for-its-checkpoint.md) | The scheduler could not see that a wide proof was behind | fixed |
| [65](070-65-pause-makes-a-worker-a-straggler.md) | A pause made a worker a straggler | fixed |
| [66](070-66-drain-starts-a-hunt-again.md) | A drain began a hunt again | fixed |
| [67](070-67-each-cut-doubles-a-proofs-wait.md) | Each cut doubled a proof's wait | fixed |
| [68](070-68-hardened-workers-pass-as-healthy.md) | Workers that could not run new code passed as healthy | fixed |
| [69](070-69-count-and-outlook-after-a-change.md) | The count stayed low after a loss, and the outlook fell to message 0 | fixed |
| [70](070-70-moved-cluster-file-orphans-the-bookmark.md) | A moved `cluster.json` still lost its bookmark | fixed |
| [71](070-71-restore-is-dropped-or-strikes-later.md) | A `restore` was dropped, or struck later | partly fixed; the rest: open |
| [72](070-72-restore-gives-up-sound-jobs.md) | A restore gave up sound jobs, or named the wrong disk | fixed |
| [73](070-73-backup-without-its-mark.md) | A backup without its mark lost a job untold | partly fixed; the rest: open |
| [74](070-74-safe-omits-a-worker.md) | After disks went back in time, a `safe` omitted a worker | fixed |
| [75](070-75-revoked-worker-gets-back-in.md) | A revoked worker got back in under a later id | fixed |
| [76](070-76-upgrade-hides-a-violation.md) | An upgrade hid a shown violation from the report | fixed |
| [77](070-77-safe-vouches-for-old-weakenings.md) | A new `safe` vouched for the weakenings of an older fabric | fixed |
| [78](070-78-upgrade-keeps-the-time-of-a-discarded-search.md) | An upgrade discarded a search, and kept its time | fixed |
| [79](070-79-old-trace-hands-on-a-removed-setting.md) | `replay --on` refused an old trace with a removed setting | fixed |
| [80](070-80-empty-option-passes.md) | An empty `--signoff` passed a night unseen | fixed |
| [81](070-81-green-page-outlives-a-failed-run.md) | A green sign-off page outlived a failed run | fixed |
| [82](070-82-two-spellings-two-pages.md) | A file under two spellings got a green page beside its violation | fixed |
| [83](070-83-green-page-for-an-older-fabric.md) | A `safe` of an older fabric got a green page | fixed |
| [84](070-84-conform-passes-a-misnumbered-run.md) | `conform` passed a run that no sequence numbers allow | fixed |
| [85](070-85-default-bound-makes-a-run.md) | A default bound made a run for `witness` and `conform` | fixed |
| [86](070-86-witness-finishes-in-a-violation.md) | `witness` showed a violation as a good run | fixed |
| [87](070-87-nul-hides-events.md) | Events behind a NUL byte were dropped | fixed |
| [88](070-88-events-overwrite-an-input.md) | `--events` overwrote the user's variant | fixed |
| [89](070-89-ladder-claims-for-all-sizes.md) | A ladder's page claimed for all sizes what one rung showed | fixed |
| [90](070-90-page-omits-notes-and-skipped-sizes.md) | A page gave another text's lines, and omitted skipped sizes | fixed |
| [91](070-91-merged-steps-hide-prefixes.md) | Merged steps hid the prefixes of a log | fixed |
| [92](070-92-conform-gives-up-on-orderly-logs.md) | `conform` gave up on an orderly log, or stalled beside an `exempt` | fixed |
| [93](070-93-witness-fails-behind-a-choice.md) | `witness` could not replay a cover behind an `any` | fixed |
| [94](070-94-conform-wrong-statuses.md) | `conform` failed on a large id, took an unknown word for a departure, and understated its best run | fixed |
| [95](070-95-ladder-has-one-rungs-time.md) | A ladder's row had one rung's time | fixed |
| [K2](070-k02-wrap-by-remainder-or-sentinel.md) | A wrap by `%` alone, or against a sentinel, was not tried | fixed |
| [K40](070-k40-long-gap-keeps-the-cluster-shut.md) | A restore after heavy damage left the cluster shut | fixed |
| [new](070-new-any-drops-bound-hides-a-violation.md) | A proof for every length lacked "A bound hides a violation" | fixed |
| [new](070-new-audit-at-line-zero.md) | A long proof stood still when its leaver's successor died | fixed |
| [new](070-new-copies-near-the-wrap.md) | The new copies accused sound rings, and missed some counters | fixed |
| [new](070-new-copies-that-never-met-the-wrap.md) | A job or a copy that never met the wrap spoke for it | fixed |
| [new](070-new-copy-of-a-gift-restarts-a-proof.md) | The spare copy of a gift could start a proof again | fixed |
| [new](070-new-counters-that-are-not-tried.md) | Some counters are not tried at their wrap | fixed |
| [new](070-new-counters-that-no-copy-wraps.md) | Some counters still meet no wrap in any copy | open |
| [new](070-new-dead-reset-makes-a-poster-starve.md) | A `reset` that never runs makes a poster starve | open |
| [new](070-new-dead-write-sizes-a-queue.md) | A write that never runs sizes the placement queue | open |
| [new](070-new-default-atomics-lack-a-run.md) | The default `atomics = any` lacks a run of `atomics = ordered` | fixed |
| [new](070-new-early-notice-is-never-late.md) | With `landing = ordered`, `notice = early` lacks runs of `notice = ordered` | fixed |
| [new](070-new-hang-after-an-early-death-is-not-minimal.md) | A hang after an early death is called `minimal` a step too late | open |
| [new](070-new-lap-of-ranges-lasts-minutes.md) | A lap of ranges lasted minutes | fixed |
| [new](070-new-lease-outruns-a-doorbell.md) | An unused queue pair decided whether a lease's end could outrun a receive | fixed |
| [new](070-new-passing-exemption-hides-starvation.md) | An `exempt` that comes and goes hides a starvation | open |
| [new](070-new-piece-for-a-lost-stranger.md) | A proof stood still after a change of leader | fixed |
| [new](070-new-post-is-never-passed.md) | A post behind no buffered store was never passed by a later load | partly fixed; the rest: open |
| [new](070-new-prover-lacks-fabric-8.md) | The prover lacked two kinds of run that fabric 8 adds | fixed |
| [new](070-new-restore-drops-jobs-of-a-sound-disk.md) | A restore threw away the jobs of a sound disk | partly fixed; the rest: open |
| [new](070-new-rolling-upgrade-from-0.4.0.md) | Coordinators of 0.4.0 and 0.5.0 could no longer be upgraded in turn | fixed |
| [new](070-new-sigterm-of-all-saves-nothing.md) | If all workers get SIGTERM, they save nothing | open |
| [new](070-new-stray-key-blocks-the-log.md) | One flipped bit in a restored backup stopped all writes later | partly fixed; the rest: open |
| [new](070-new-takeover-before-any-range.md) | A new leader dealt a range that its predecessor had | fixed |
| [new](070-new-timer-is-never-late-behind-a-poll.md) | A timer is never late behind a `poll` alone | open |
| [new](070-new-untrue-pages.md) | Untrue things on the pages | partly fixed; the rest: open |
| [new](070-new-young-proof-has-its-count-as-estimate.md) | A young proof's estimate was the count that it already had | fixed |
| [new](070-new-try-of-a-wrap-holds-a-small-job.md) | The try of a wrap can hold a small job for minutes | partly fixed; the rest: open |

The other K rows of 0.7.0 that are not fixed have an earlier entry below, or are these:

| bug | what | state | why it has no test that is expected to fail |
|---|---|---|---|
| K32 | Where bounds are raised, [timing could change a digest](../paying-once.md) | open | It is known only from reading. |
| K37 | The [benchmark's night](../the-real-night.md) has never ended | open | It takes 128 workers. |
| K41 | A job that lost its group [waited minutes in line](../checks-of-0.7.0.md#the-waits-of-192-s-and-278-s) | open | Only the timing of faults shows it. |
| K45 | The search for starvation has [one core and no checkpoints](../fair-cycles-on-native-code.md) | open | It takes minutes to show. |
| K47 | A few variants of length `any` never end | open | No small one is on record. |
| K64 | With full disks, cells [save no checkpoint](../checkpoints-of-cells.md) | partly fixed; the rest: open | It takes minutes to show. |
| K75 | [Estimates](../the-real-night.md) are up to 60 times off | open | An estimate has no right answer that a test could expect. |
| | A lost domain costs a long proof [about 20 s](../as-strict-as-stretches.md) | open | Only a clock shows it. |
| | A slow disk makes no member a straggler | open | Only a clock shows it. |
| | Past 100 million messages, [a cover stays unconfirmed](070-47-long-job-loses-covers.md) | open | It takes minutes to show. |
| | A cancelled job's result [lacks `smaller_sizes`](070-51-first-trace-drops-smaller-sizes.md) | open | None was written. |

K42, two tests that failed now and then, were [wrong waits](../flaky-tests.md#a-second-look).

## Of 0.5.0: verdicts

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [1](050-01-plain-abort-excuses-dead-standby.md) | A failover that could never work passed by a plain `abort` | fixed | not its last fix |
| [2](050-02-standby-on-the-same-path.md) | One fault that struck both rails excused any `abort` | fixed | not its last fix |
| [3](050-03-probe-with-progress.md) | A probe with a `progress` behind it hid a lost message | fixed | yes |
| [4](050-04-probe-beside-a-computed-stream.md) | A computed stream index let a probe hide a lost message | fixed | yes |
| [5](050-05-probe-beside-a-dead-deliver.md) | A `deliver` that an argument switched off let a probe hide a lost message | fixed | yes |
| [6](050-06-probe-beside-a-test-of-failed.md) | A test of `failed` let another thread's probe hide a lost message | fixed | yes |
| [7](050-07-probe-before-a-last-drain.md) | A last drain let a probe hide a lost message | fixed | yes |
| [8](050-08-idle-standby-with-a-shared-goal.md) | An idle standby that shared a goal hid a dead lane | fixed | yes |
| [9](050-09-arm-is-a-fence.md) | A variable index made `arm` a fence | fixed | yes |
| [10](050-10-gap-ends-discards.md) | A packet in order ended the discards under `arrival = any` | fixed | yes |
| [11](050-11-impossible-way-out.md) | A run that no sequence numbers allow was a way out of a hang | fixed | yes |
| [12](050-12-fresh-connection-keeps-order.md) | A fresh connection stayed behind the old one's writes | fixed | not yet |
| [13](050-13-depth-bounds-receives.md) | Stating `depth` also bounded the receives | fixed | yes, and its gap was mended |
| [14](050-14-fence-after-close.md) | A fenced write never left a closed end | fixed | yes, and its gap was mended |
| [15](050-15-bounded-loop-excuses-deadlock.md) | A bounded `for` made a deadlocked process count as endless | fixed | not its last fix |
| [16](050-16-lease-stops-time.md) | A lease that nobody stops held a longer timer back for ever | partly fixed; the rest: open | yes, and found a cost |
| [17](050-17-revoke-waits-for-another.md) | One thread's `revoke` waited for another's words | fixed | yes |
| [18](050-18-crash-behind-a-fence.md) | A crash behind a fence failed the search | fixed | yes |
| [19](050-19-engines-disagree-on-stale.md) | The engines disagreed on a small `stale` | fixed | yes |
| [20](050-20-reconnect-to-a-dead-adapter.md) | A reconnect to a dead adapter did not excuse an `abort` | fixed | by its case and by reading |
| [21](050-21-dead-hosts-stream-stays-owed.md) | A computed index kept a dead host's stream owed | fixed | yes, and its gap was mended |
| [22](050-22-switched-off-lane-is-a-goal.md) | A lane that a routine switched off was still a goal | fixed | not its last fix |
| [23](050-23-receive-passes-poll.md) | A `post_recv` showed ahead of the `poll` before it | fixed | yes |
| [24](050-24-late-packet-is-never-due.md) | A fair run kept a late packet in flight for ever | fixed | yes |
| [25](050-25-store-outlasts-grace.md) | A store stayed buffered through a grace period | fixed | yes, and found a gap |
| [26](050-26-minimal-ignores-strays.md) | A trace was `minimal` though a stray gives a shorter one | fixed | yes, and its gap was mended |
| [27](050-27-crash-counts-as-finished.md) | Allowing a crash turned "no run finishes" into a pass | fixed | yes |
| [28](050-28-impossible-run-covers.md) | A run that no sequence numbers allow reached a required cover | fixed | yes |
| [29](050-29-cover-in-uncalled-routine.md) | A cover in a routine that nothing calls was not required | fixed | yes |
| [30](050-30-pulled-ring-has-no-reuse-caveat.md) | A ring of reads that never lapped had no caveat | fixed | not yet |
| [31](050-31-crash-budget-of-zero.md) | A host that `crashes` had no caveat with a budget of 0 | fixed | yes |
| [32](050-32-any-length-says-no-reuse.md) | A proof for every length said that no slot was reused | fixed | yes |
| [33](050-33-stated-depth-is-ignored.md) | A stated `--max-depth 100000` was ignored | fixed | yes, and its gap was mended |
| [34](050-34-all-kinds-omits-strays.md) | `--all-kinds` left out the kinds that need a stray | fixed | yes, and its gap was mended |
| [35](050-35-chain-of-variables.md) | A chain of 20,000 variables overflowed the stack | fixed | yes |
| [36](050-36-pairwise-invariant.md) | A one-line invariant compiled for minutes | partly fixed; the rest: open | not its last fix |
| [37](050-37-prelude-beside-an-abort.md) | Steps beside an `abort` cost their square | fixed | yes, and its gap was mended |
| [38](050-38-other-record-is-accepted.md) | A record of the wrong type was accepted in five places | fixed | yes |
| [39](050-39-small-table-is-refused.md) | 20,000 terms were refused as a million | fixed | yes |
| [40](050-40-hidden-words-count.md) | Hidden words counted against the user's limit | fixed | by its case |

## Of 0.5.0: the job store and the operator's tools

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [41](050-41-replaced-coordinator-returns.md) | A replaced coordinator 0 let itself back in | fixed | yes |
| [42](050-42-restore-with-damaged-key.md) | A restore from a backup with a damaged key and no mark lost every job | fixed | not its last fix |
| [43](050-43-new-hosts-orphan-bookmarks.md) | On new hosts, no command showed its bookmark | partly fixed; the rest: no fix possible | by its case |
| [44](050-44-restore-hides-a-worker.md) | After a restore, a `safe` omitted a worker that had a part in it | fixed | not its last fix |
| [45](050-45-new-key-discards-revocations.md) | A restore under a new key erased the revocations of workers | partly fixed; the rest: no fix possible | yes |
| [46](050-46-late-undo.md) | A late `revoke --undo` overturned a later revocation | fixed | yes, and its gap was mended |
| [47](050-47-one-upgraded-coordinator.md) | One upgraded coordinator could stop the other two | fixed | by its case |
| [48](050-48-up-doubles-a-coordinator.md) | `up` started a second copy of a coordinator that was starting afresh | fixed | by its case |
| [49](050-49-doubted-safe-is-reused.md) | A doubted `safe` was still reused after `--no-reuse` | fixed | yes |
| [50](050-50-stalled-disk.md) | One stalled disk and a clean restart stopped the cluster | fixed | yes |
| [51](050-51-two-running-coordinators.md) | Two running coordinators refuse jobs if the second crash came with the first | open |  |
| [52](050-52-one-slow-name.md) | One coordinator's slow name kept workers from the other two | fixed | by its case |
| [53](050-53-certificate-of-a-wrong-clock.md) | A certificate that was made under a wrong clock was kept | fixed | by its case |
| [54](050-54-voided-job-past-finish-by.md) | A voided job whose `finish_by` had passed never ran again | fixed | yes |
| [55](050-55-revocation-ends-a-drain.md) | A revocation undid a drain | fixed | only its first form |
| [56](050-56-cancel-misses-weakenings.md) | `cancel` missed the weakenings of a voided job | fixed | by its case |
| [57](050-57-expired-token-after-write.md) | A saved job got 504 if its token had just expired | fixed | by its case |
| [58](050-58-interrupted-up.md) | Ctrl-C in `up` left nodes that `down` missed | fixed | yes |

## Of 0.5.0: jobs

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [59](050-59-group-loses-ownership-and-overrun.md) | A group could not report `ownership` or `overrun` | fixed | yes |
| [60](050-60-cluster-skips-the-last-resort.md) | A cluster missed a violation that `check` finds in the same memory | fixed | yes |
| [61](050-61-large-group-loses-the-walk-back.md) | A group ran out of memory on a trace that one worker could make | fixed | yes |
| [62](050-62-reboot-in-the-walk-back.md) | A reboot in the walk back ended a job with no trace | partly fixed; the rest: no fix possible | not its last fix |
| [63](050-63-random-runs-pass-memory.md) | Random runs took 256 MiB that no limit covered | fixed | yes |
| [64](050-64-smaller-worker-makes-a-proof-incomplete.md) | A smaller worker beside a large one made a proof `incomplete` | fixed | yes |
| [65](050-65-added-worker-ends-a-waiting-job.md) | A worker that was added while another rebooted ended a job | fixed | not its last fix |
| [66](050-66-running-rung-not-reached.md) | A new scheduler ended a running rung as not reached | fixed | by its case |
| [67](050-67-cut-workers-evict-leaders.md) | Two workers that were cut off got each healthy leader evicted | fixed | yes |
| [68](050-68-numbered-search-ignores-cancel.md) | A search with sequence numbers ignored `cancel` and `max_time` | fixed | by its case and by reading |
| [69](050-69-reuse-witness-outlasts-limits.md) | The look for a reused slot passed every limit | fixed | by its case and by reading |
| [70](050-70-explaining-passes-memory.md) | Explaining a result passed `--memory` | fixed | by its case and by reading |
| [71](050-71-lost-worker-restarts-a-proof.md) | One pause started a long proof again | fixed | by its case and by reading |
| [72](050-72-fourth-power-cut-discards-checkpoints.md) | The fourth power cut discarded sound checkpoints | fixed | by its case and by reading |
| [73](050-73-full-disk-ends-checkpoints.md) | A disk that was full for seconds ended a proof's checkpoints | fixed | by its case and by reading |
| [74](050-74-next-scheduler-forgets-sigterm.md) | A new scheduler forgot that a worker was stopping | fixed | by its case and by reading |
| [75](050-75-proof-is-searched-again.md) | A proof starts again once one message outgrows a worker | partly fixed; the rest: open | yes |
| [76](050-76-proof-stands-still-after-it-grows.md) | A proof stood still after it grew | fixed | by its case and by reading |
| [77](050-77-reused-rungs.md) | Reused rungs multiplied a ladder's `max_time` | fixed | by its case |
| [78](050-78-stopped-proof-reports-first-search.md) | A stopped proof reported only its first search | fixed | by its case and by reading |
| [79](050-79-own-files-pass-disk.md) | A worker's own files were outside `--disk` | fixed | by its case and by reading |

## Of 0.5.0: commands, reports and the dashboard

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [80](050-80-waiting-nightly-passes-on-voided-safe.md) | A waiting `nightly` passed on a voided `safe` | fixed | yes |
| [81](050-81-pause-makes-a-night-pass.md) | One pause made a night with a violation pass | fixed | not its last fix |
| [82](050-82-replay-takes-raised-bound-as-stated.md) | A replay took a raised bound as stated | fixed | yes |
| [83](050-83-default-bound-blocks-replay.md) | A default bound blocked the old run, and the replay passed | fixed | yes |
| [84](050-84-replay-passes-though-cut-off.md) | A replay passed though its matcher was cut off | fixed | yes |
| [85](050-85-replay-ignores-strays.md) | A replay passed though a stray follows | fixed | yes |
| [86](050-86-ladder-drops-lower-rungs.md) | A ladder "stayed safe" on a fabric that broke its lower rungs | fixed | by its case and by reading |
| [87](050-87-sweep-drops-hidden-violation.md) | A sweep dropped "a bound hides a violation" at random | fixed | by its case and by reading |
| [88](050-88-proxys-503.md) | Behind a proxy, `submit` said "Nothing was saved" of a saved job | fixed | by its case and by reading |
| [89](050-89-gateways-json-error.md) | A gateway's JSON error hid a saved job's key | fixed | by its case and by reading |
| [90](050-90-starved-trace-is-harmless.md) | A `starved` trace was harmless on its own file | fixed | yes |
| [91](050-91-ladder-change-is-wrong.md) | "No verdict changed" was said of a ladder that did | fixed | by its case and by reading |
| [92](050-92-used-key-gives-status-3.md) | A ladder with a used key exited as `incomplete` | fixed | by its case and by reading |
| [93](050-93-untrue-opening-sentences.md) | Four opening sentences of traces were untrue | fixed | by its case and by reading |
| [94](050-94-discarded-write-not-yet-visible.md) | A discarded write "was not yet visible" | fixed | yes, and its gap was mended |
| [95](050-95-metric-label.md) | A metric had the label `not reached`, with a space | fixed | by its case and by reading |
| [D1](050-d01-troubles-not-shown.md) | The dashboard was green beside `troubles` | fixed | yes |
| [D2](050-d02-older-fabric-not-shown.md) | The dashboard did not warn of a `safe` on fabric 4 | fixed | yes, and its gap was mended |
| [D3](050-d03-weakening-says-safe.md) | A weakening called its first job safe, though that was void | fixed | yes |
| [D4](050-d04-copy-drops-settings.md) | "Edit and submit again" dropped limits and options | fixed | not its last fix |
| [D5](050-d05-draft-is-lost.md) | A removed file, or a change of only the limits, was lost | fixed | not yet |
| [D6](050-d06-resubmit-runs-nothing.md) | A second Submit looked like a success, and ran nothing | fixed | yes |
| [D7](050-d07-standing-not-shown.md) | A `safe` that was expected to fail was plain green | fixed | yes |
| [D8](050-d08-no-advice-on-coordinator.md) | A stopped coordinator got no advice | fixed | yes |
| [D9](050-d09-backticks-vanish.md) | Backticks in a user's text vanished | fixed | yes |
| [D10](050-d10-small-untruths.md) | Three details of the pages were untrue or unreadable | fixed | yes |

## Of 0.5.0: what its journal, documents and tests already showed

A row that names a numbered bug is that bug, and is counted once.

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [K1, which is 1](050-01-plain-abort-excuses-dead-standby.md) | A failover that could never work passed by a plain `abort` | fixed | not its last fix |
| [K2, which is 3](050-03-probe-with-progress.md) | A probe with a `progress` behind it hid a lost message | fixed | yes |
| [K3, which is 26](050-26-minimal-ignores-strays.md) | A trace was `minimal` though a stray gives a shorter one | fixed | yes, and its gap was mended |
| [K4, which is 33](050-33-stated-depth-is-ignored.md) | A stated `--max-depth 100000` was ignored | fixed | yes, and its gap was mended |
| [K5](050-k5-correct-aborts-need-a-word.md) | Correct variants get violations by the rules for `abort` | fixed | not its last fix |
| [K6](050-k6-runs-that-the-model-lacks.md) | The model leaves out runs that hardware has | partly fixed; the rest: no fix possible | not yet |
| [K7](050-k7-bad-core.md) | A core that miscomputes can give a false `safe` | no fix possible |  |
| [K8, which is 78](050-78-stopped-proof-reports-first-search.md) | A stopped proof reported only its first search | fixed | by its case and by reading |
| [K9, which is 62](050-62-reboot-in-the-walk-back.md) | A reboot in the walk back ended a job with no trace | partly fixed; the rest: no fix possible | not its last fix |
| [K10, which is 65](050-65-added-worker-ends-a-waiting-job.md) | A worker that was added while another rebooted ended a job | fixed | not its last fix |
| [K11](050-k11-failures-end-a-job-early.md) | Failures on several workers end a job long before 24 hours | fixed | not its last fix |
| [K12, which is 42](050-42-restore-with-damaged-key.md) | A restore from a backup with a damaged key and no mark lost every job | fixed | not its last fix |
| [K13](050-k13-witness-of-another-build.md) | A worker of another build was no witness against old disks | partly fixed; the rest: no fix possible | not yet |
| [K14](050-k14-worker-key-runs-code.md) | Whoever had `worker.key` could run code on every worker, and feed any group | partly fixed; the rest: no fix possible | by reading |
| [K15](050-k15-token-revokes-worker.md) | `token NAME --revoke` also revoked a worker of that name | fixed | yes |
| [K16, which is 51](050-51-two-running-coordinators.md) | Two running coordinators refuse jobs if the second crash came with the first | open |  |
| [K17, which is 48](050-48-up-doubles-a-coordinator.md) | `up` started a second copy of a coordinator that was starting afresh | fixed | by its case |
| [K18](cluster-08-no-headway-in-failing-fleet.md) | A job in a failing fleet makes no headway | no fix possible |  |
| [K19](050-k19-worker-passes-memory.md) | A worker passed `--memory` by 2% | partly fixed; the rest: open | not yet |
| [K20](service-new-full-store-leaves-no-memory.md) | A coordinator with a full store can pass its 4 GiB | open | yes |
| [K21](core-15-compiling-has-no-limit.md) | Small variants do not end or do not stop. Bugs 36 and 37 are two of them | partly fixed; the rest: open |  |
| [K22](050-k22-waits-that-are-left.md) | Five rare faults are left by entries that are marked as fixed | partly fixed; the rest: open | yes |
| [K23](cluster-12-four-unexplained-events.md) | Events were seen and never explained. Bug 76 is one of them | open |  |
| [K24](jobs-new-part-is-searched-again.md) | Work is repeated with no fault. Bug 75 is one such case | open |  |
| [K25](cluster-11-times-to-recover-are-missed.md) | Recoveries take longer than 5 s and 15 s | open |  |
| [K26](050-k26-loss-costs-over-30-s.md) | A loss can cost more than 30 s | open |  |
| [K27](store-new-large-stores.md) | With a year's jobs, coordinators need over 20 s | open |  |
| [K28](service-new-large-submissions-starve-others.md) | A cancel takes over 2 s beside huge submissions | tried and failed |  |
| [K29](050-k29-weakenings-multiply-max-time.md) | Each weakening has its own `max_time` | partly fixed; the rest: open | yes |
| [K30](core-16-searches-that-do-not-end.md) | Reductions give up with no notice | open |  |
| [K31](050-k31-answer-depends-on-the-machine.md) | Whether a variant gets a verdict can depend on the machine | open |  |
| [K32](cluster-13-no-checked-run-at-full-scale.md) | A night of jobs of 2 to 5 billion states has not been shown | open |  |
| [K33, which is 57](050-57-expired-token-after-write.md) | A saved job got 504 if its token had just expired | fixed | by its case |
| [K34](050-k34-exhaustive-has-shortcuts.md) | `--help` said that `--exhaustive` takes no shortcut | fixed | not yet |
| [K35](050-k35-proof-holds-for-any-size.md) | The manual said that a proof holds for any size of the bounds that it does not name | fixed | not yet |
| [K36](050-k36-order-of-an-upgrade.md) | The manual upgraded the commands too early | fixed | not yet |
| [K37](050-k37-lists-omit-open-bugs.md) | The lists of bugs omitted open ones | fixed | not yet |

## Found in 0.5.0 or since

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [new](050-new-any-length-hides-a-short-assume.md) | A proof for every length hid what a short one assumes or misses | fixed | yes, and its gap was mended |
| [new](050-new-any-length-ignores-a-short-fair-goal.md) | A proof for every length ignored a fair goal of a short one | fixed | yes, and its gap was mended |
| [new](050-new-any-length-raise-hides-an-overflow.md) | A bound that was raised for one length hid an overflow of the others | fixed | yes, and its gap was mended |
| [new](050-new-any-length-skips-sizes-of-short-lengths.md) | A proof for every length skipped sizes of a queue that only a short one can see | fixed | yes, and its gap was mended |
| [new](050-new-as-of-ahead-repeats-an-order.md) | An `As-Of` ahead of the clock repeated an order | fixed | by reading |
| [new](050-new-chain-forgets-an-old-value.md) | A chain forgot that its way needed an old value | fixed | yes |
| [new](050-new-churn-keeps-a-too-large-job-waiting.md) | Spot machines that keep being replaced keep a too large job waiting | partly fixed; the rest: open | by reading |
| [new](050-new-coordinators-time-zones.md) | A coordinator in another time zone hid a violation from `report` | fixed | not its last fix |
| [new](050-new-drain-awaits-a-revoked-worker.md) | `drain --wait` never returned for a revoked worker | fixed | by its case |
| [new](050-new-event-passes-no-call.md) | `has_event` could not pass a `recv` or a `poll` | fixed | yes |
| [new](050-new-expiry-waits-for-a-later-lease.md) | A timer that has expired waits for a later lease's stores | fixed | yes |
| [new](050-new-failed-early-replay.md) | One failed replay dropped what random runs had found | fixed | yes |
| [new](050-new-fast-clock-blocks-a-revocation.md) | After a fast clock, a worker could not be revoked | fixed | yes, and its gap was mended |
| [new](050-new-long-conclusions-shut-out-trials.md) | Two searches for starvation on each worker shut out all new jobs | partly fixed; the rest: open | not yet |
| [new](050-new-minimal-beside-an-unwatched-bound.md) | A trace is `minimal` though more room gives a shorter one | fixed | not its last fix |
| [new](050-new-neighbour-makes-a-proof-incomplete.md) | Another user's jobs made a proof too large | partly fixed; the rest: open | not yet |
| [new](050-new-nightly-drops-require-covers.md) | `nightly --require-covers` did nothing unless it waited | fixed | yes |
| [new](050-new-old-report-passes-a-cut-night.md) | The `report` of 0.4.0 passes a night that was cut short | open |  |
| [new](050-new-one-origin-for-two-manifests.md) | Under one `--origin`, one manifest's job replaced another's violation | partly fixed; the rest: no fix possible | yes, and found a gap |
| [new](050-new-placing-walks-the-whole-queue.md) | Asking whether a queue is endless took minutes | fixed | by reading |
| [new](050-new-worker-is-unknown-after-an-undo.md) | A worker could not be revoked again just after an undo | fixed | no |
| [new](050-new-probe-in-a-process.md) | An optional probe of a process hides a lost message | fixed | yes |
| [new](050-new-recover-block-makes-a-fence.md) | A `recover` block made `start` a fence | fixed | yes |
| [new](050-new-renamed-host.md) | A new host name let a worker escape its revocation | partly fixed; the rest: no fix possible | not its last fix |
| [new](050-new-restore-on-three-images.md) | `restore` was dropped on three old images | fixed | not its last fix |
| [new](050-new-small-slips-of-commands.md) | Three small slips of the commands | fixed | not yet |
| [new](050-new-stated-depth-conflicts-with-its-key.md) | A job with a stated depth of 100,000 conflicted with its own key | fixed | by reading |
| [new](050-new-test-skips-misspelt-expect-lines.md) | `test` skipped several misspelt `// expect` lines | fixed | not its last fix |
| [new](050-new-unreachable-abort-costs-reductions.md) | An `abort` that no run can reach switched reductions off | fixed | yes |
| [new](050-new-unseen-loss-makes-a-night-pass.md) | Power cuts made a night with a violation pass | fixed | not its last fix |
| [new](050-new-void-safe-forgets-cancel.md) | A `safe` that was void on arrival undid a cancel | fixed | not yet |
| [new](050-new-wait-passes-an-unproved-ladder.md) | `wait` and `status` passed a ladder that lacked its top rungs | fixed | not its last fix |
| [new](050-new-worker-compiles-in-half-the-memory.md) | A worker gave up on a variant that `check` compiles in the same memory | fixed | not yet |
| [new](050-new-dashboard-calls-weakenings-unfinished.md) | The dashboard called every weakening of a ladder unfinished | fixed | not yet |
| [new](050-new-hung-older-coordinator-stops-jobs.md) | In a rolling upgrade, one hung etcd made the cluster refuse jobs | partly fixed; the rest: open | yes, and found a gap |
| [new](050-new-ladder-hides-a-change.md) | A ladder that became `incomplete` was shown as `safe` and unchanged | fixed | not yet |
| [new](050-new-manifests-trace-is-overruled.md) | `check --trace first` overruled a manifest's `"trace": "shortest"` | fixed | not yet |
| [new](050-new-one-proxy-shuts-out-commands.md) | The proxy of one stopped coordinator failed most commands | fixed | not yet |
| [new](050-new-power-cut-is-not-counted.md) | A result's `recoveries` left out a power cut | fixed | not yet |
| [new](050-new-two-more-untrue-sentences.md) | Two more opening sentences of traces were untrue | fixed | not yet |
| [new](050-new-accepted-read-is-never-denied.md) | A requester's error made its responder forget an accepted read | fixed | not yet |
| [new](050-new-no-dashboard-after-a-founding.md) | A cluster that was founded or restored had no dashboard | fixed | not yet |
| [new](050-new-pause-makes-a-child-too-large.md) | One pause of 6 s ended a job as too large | fixed | not yet |
| [new](050-new-responder-that-resets-first-never-discards.md) | A responder that reset first never took an old write for a duplicate | fixed | not yet |
| [new](050-new-rung-awaits-no-drained-worker.md) | A planned reboot made an accepted rung `incomplete` | fixed | not yet |
| [new](050-new-abort-beside-a-spin-is-slow.md) | A process's `abort` beside a polling consumer multiplies the states | partly fixed; the rest: open | yes |
| [new](050-new-advice-on-aborts-misleads.md) | The advice at an `abort` can hide a bug, or do nothing | fixed | not its last fix |
| [new](050-new-clock-gives-false-violations.md) | The watch on timers gives false violations | fixed | not yet |
| [new](050-new-deleted-logs-stay-charged.md) | Logs that somebody deleted made a worker small | fixed | not yet |
| [new](050-new-forgotten-increment-is-endless.md) | A process that forgets to count was taken to be endless | fixed | not its last fix |
| [new](050-new-two-faults-on-one-rail.md) | Two faults of the primary excuse a standby that never works | fixed | not yet |
| [new](050-new-voided-reuse-ignores-finish-by.md) | A voided job that had reused a result ignores its `finish_by` | fixed | by reading |
| [new](050-new-wait-for-memory-spends-time.md) | A wait for another job's memory used up `max_time` | fixed | not yet |
| [new](050-new-trace-left-by-no-room-is-reused.md) | A deep trace that a lack of room had left was reused | fixed | not yet |
| [new](050-new-engines-count-differently.md) | The engines count different states behind a fence and a `close` | fixed | not yet |
| [new](050-new-error-rungs-break-keys.md) | A ladder's saved errors break the promises of `--key` | fixed | not yet |
| [new](050-new-failing-job-awaits-an-absent-worker.md) | A failing job waits for an absent worker, and tries no other again | fixed | not yet |
| [new](050-new-named-abort-with-no-budget.md) | With no budget of faults, the reference checker excused a named `abort` | fixed | not yet |
| [new](050-new-recalled-read-blocks-later-writes.md) | A read that an error puts back in flight blocks the writes behind it | fixed | yes |
| [new](050-new-heartbeat-makes-minimal-slow.md) | Beside a heartbeat that nobody reads, `minimal` is slow or is lost | partly fixed; the rest: open | not yet |
| [new](050-new-damaged-logs-lose-the-store.md) | One bad bit in each disk's log, or in the only backup's, lost every job | partly fixed; the rest: no fix possible | not its last fix |
| [new](050-new-submit-form-behind-a-gateway.md) | The submit form believed a gateway, and dropped two kinds of draft | fixed | not yet |
| [new](050-new-buffered-store-to-a-lent-word.md) | `ownership` misses a store that reaches memory during a loan | fixed | yes |
| [new](050-new-half-reset-way-out.md) | A way out of a hang crosses a queue pair of which one end has reset | fixed | yes |
| [new](050-new-silent-lack-of-receives.md) | A `safe` hides a hang for lack of receives | fixed | not yet |
| [new](050-new-stopped-proof-understates-collisions.md) | A stopped search gave a collision probability of 0 | fixed | yes |
| [new](050-new-large-note-is-called-saved.md) | A note of over 1 MiB was skipped, and reported as saved | fixed | by reading |
| [new](050-new-unconfirmed-finish-passes.md) | A `safe` passed on a finish that no real run may have | partly fixed; the rest: open | yes |
| [new](050-new-replay-drops-caveats.md) | `replay --on` called an edit safe, and dropped its caveats | fixed | yes |
| [new](050-new-six-slips-of-the-tools.md) | Six small slips of the commands and the operator's tools | partly fixed; the rest: open | in part |
| [new](050-new-forgotten-takeover-excuses-a-stream.md) | A standby that forgot to take over owed nothing | fixed | not its last fix |
| [new](050-new-old-trace-beside-a-closed-standby.md) | A trace of 0.5.0 did not replay beside a standby that was switched off | fixed | yes |
| [new](050-new-old-workers-cannot-vouch.md) | In an upgrade, no worker vouched for an upgraded coordinator | partly fixed; the rest: open | not yet |
| [new](050-new-restarted-clock-hides-a-final.md) | A restarted clock kept a `final` from being judged | fixed | yes |
| [new](050-new-doubtful-abort-ignores-cancel.md) | A job with a doubtful `abort` ignored `cancel` and `max_time` | fixed | yes |
| [new](050-new-exceptions-hide-four-standbys.md) | A plain `abort` overlooked four broken standbys | fixed | not its last fix |
| [new](050-new-killed-child-spends-max-time.md) | The lost work of a killed child used up `max_time` | fixed | not yet |
| [new](050-new-minimal-beside-a-visible-bound.md) | A trace was `minimal` though a longer queue gave a shorter one | fixed | not its last fix |
| [new](050-new-minimal-beside-private-stores.md) | A trace was `minimal` though a larger store buffer gave a shorter one | fixed | yes |
| [new](050-new-abort-under-arm-is-slow.md) | Under `cpu = arm`, a process's `abort` makes a tiny variant slow | open |  |
| [new](050-new-assumption-with-a-load-holds-a-lease.md) | An `assume` that loads a word makes a lease's holder `stuck` | fixed | yes |
| [new](050-new-refusal-hides-an-absent-coordinator.md) | A refusal took a sound coordinator for a replaced one, and hid the real trouble | fixed | yes |
| [new](050-new-faults-end-a-job-before-24-hours.md) | Faults can end a job before 24 hours | open |  |
| [new](050-new-finished-search-is-not-minimal.md) | A finished search can give a trace that is not `minimal` | tried and failed |  |
| [new](050-new-only-60-threads-may-revoke.md) | At most 60 threads of a host may `revoke` | open |  |
| [new](050-new-searches-without-partitions.md) | Some searches are not partitioned by hash | open |  |
| [new](050-new-two-bounds-stop-at-255.md) | An unstated `stores` or send queue is raised only to 255 | open |  |
| [new](050-new-coverage-of-lengths-and-mixes.md) | Coverage of short lengths and of mixes broke a result | fixed | yes |
| [new](050-new-short-lengths-skip-held-timers.md) | A proof for every length passed a lease that only short lengths have | fixed | yes |
| [new](050-new-status-says-a-search-has-ended.md) | `status` said that a running search had ended | fixed | not yet |
| [new](050-new-tables-grow-at-once.md) | A search ran out of memory though its disk had room | fixed | yes |
| [new](050-new-due-delivery-puts-off-a-second-violation.md) | A state with a due delivery can show fewer kinds of violation | open |  |
| [new](050-new-minimal-across-mixes.md) | A trace was `minimal` though another mix of sizes had a shorter one | fixed | yes |
| [new](050-new-optional-end-hides-a-dead-lane.md) | A shutdown that need never come hid a dead lane | fixed | not its last fix |
| [new](050-new-bare-store-under-another-index.md) | A bare store was accepted under another coordinator's index | fixed | yes |
| [new](050-new-last-resort-forgets-a-lack-of-room.md) | The last resort forgot that room had run out | fixed | yes |
| [new](050-new-look-for-progress-ignores-max-time.md) | The look for progress without a crash took minutes, and ignored `--max-time` | fixed | yes |
| [new](050-new-small-worker-passes-progress-after-a-crash.md) | On a small worker, progress that takes a crash passed | fixed | yes |
| [new](070-optional-end-leads-to-an-abort.md) | An end that need never come led to an `abort` that hid a hang | fixed | not its last fix |
| [new](070-rebuilt-disk-is-of-another-cluster.md) | A rebuilt disk can count as one of another cluster | fixed | not yet |
| [new](070-stop-with-nothing-to-lose.md) | A violation behind a dead adapter's stop can have no trace | fixed | yes |
| [new](070-hunt-begins-again-when-it-moves.md) | A hunt begins again when it is moved or set aside | fixed | not yet |
| [new](070-pause-of-a-busy-leader.md) | A pause of 12 s can cost a job its levels, if its leader was busy | tried and failed | |
| [new](070-end-of-a-lap-stands-still.md) | The end of a lap stops a large group, and can lose a healthy worker | open | |
| [new](070-proof-past-max-states-is-repeated.md) | A proof that passes `max_states` can be made twice in no order | open | |

# Earlier entries

Those that 0.5.0 left open are also rows above, unless they are only slow, honestly `incomplete`, or gaps in testing.

## The checker

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [verdicts-01](verdicts-01-closed-polling-arm-hides-lost-write.md) | A count behind `has_completion` hid a lost write | fixed | yes |
| [verdicts-02](verdicts-02-false-safe-after-large-job.md) | Code and tables that were loaded far apart | fixed | yes |
| [verdicts-03](verdicts-03-known-violation-passes.md) | A violation that only a default bound hid passed with status 0 | fixed | yes |
| [verdicts-04](verdicts-04-abort-with-no-fault.md) | A ring that gave up on a healthy fabric was `safe` | fixed | yes, and found a gap |
| [verdicts-05](verdicts-05-time-out-empties-pools-no-rest.md) | A time-out that flushed a pool hid the rests behind it | fixed | yes |
| [verdicts-06](verdicts-06-blocked-visible-write-hides-rests.md) | A watched write that could never arrive hid a lost notice | fixed | yes |
| [verdicts-07](verdicts-07-arm-recv-joined-with-post-recv.md) | A joined `recv` moved a load fence later | fixed | yes |
| [verdicts-08](verdicts-08-large-id-taken-for-a-count.md) | A large constant was taken for a count | fixed | yes |
| [verdicts-09](verdicts-09-outrun-counter-wraps-at-64-bits.md) | A 64-bit counter was taken never to fall | fixed | yes |
| [verdicts-10](verdicts-10-srd-value-range-wraps-at-top.md) | A range of values wrapped at the top of 64 bits | fixed | yes |
| [verdicts-11](verdicts-11-record-hides-host.md) | A record with a host's name took over `HOST.NAME` | fixed | yes |
| [verdicts-12](verdicts-12-import-through-link-reads-other-file.md) | An import of `../x.ring` from a linked folder read another file | fixed | yes |
| [verdicts-13](verdicts-13-proof-crashes-below-a-lower-bound.md) | A proof lowered a notice below its range, and the value spilled | fixed | yes |
| [verdicts-14](verdicts-14-proof-crashes-at-length-zero.md) | A proof reached the length 0 | fixed | yes |
| [verdicts-15](verdicts-15-assume-hides-hang.md) | An `assume` in a loop hid another thread's deadlock | fixed | yes |
| [verdicts-16](verdicts-16-dead-word-hides-hang-beside-assume.md) | Beside an `assume`, dropping a dead word lost a hang | fixed | yes |
| [verdicts-17](verdicts-17-arm-eager-fence-hides-hang.md) | Under `arm`, an eager fence hid a hang beside an `assume` | fixed | yes |
| [verdicts-18](verdicts-18-arm-unpulled-write-hides-hang.md) | Under `arm`, a write that no step pulled hid a hang beside an `assume` | fixed | yes |
| [verdicts-19](verdicts-19-arm-old-value-cycle-missed.md) | The searches disagreed on a cycle that lives on an old value | fixed | yes |
| [verdicts-20](verdicts-20-progress-hides-lost-message.md) | One `progress;` turned off the check that a stream is delivered | fixed | yes |
| [verdicts-21](verdicts-21-assumptions-skip-placement-for-reads.md) | `--assumptions` did not try `placement = any` on reads | fixed | yes |
| [verdicts-22](verdicts-22-arm-store-passes-load.md) | Under `cpu = arm`, a slot that was freed before it was read was `safe` | fixed | yes, and found a gap |
| [verdicts-23](verdicts-23-relaxed-atomic-waits-for-its-data.md) | With relaxed ordering, an atomic still waited for the writes before it | fixed | yes |
| [verdicts-24](verdicts-24-field-add-loads-once-or-twice.md) | `word.field += E` loaded the word once or twice | fixed | yes |
| [verdicts-25](verdicts-25-finite-loop-called-endless.md) | A finite loop was `endless`, and an endless one `incomplete` | fixed | yes |
| [verdicts-26](verdicts-26-small-any-called-too-large.md) | An `any` of three values was called too large | fixed | yes |
| [verdicts-27](verdicts-27-replay-aborts-beside-limit.md) | A replay aborted if some other step would pass a limit | fixed | yes |
| [verdicts-28](verdicts-28-tapes-outgrow-memory-of-threads.md) | The tapes of several threads outgrew the memory | fixed | yes |
| [verdicts-29](verdicts-29-hang-trace-not-minimal.md) | The trace of a hang was called minimal, and was not | fixed | yes |
| [verdicts-30](verdicts-30-early-trace-replaced-by-longer.md) | An early trace was replaced by a longer one | fixed | by its script and random variants |
| [verdicts-31](verdicts-31-deadlock-beside-heartbeats.md) | A plain deadlock beside three heartbeats got no verdict | partly fixed; the rest: open | by its script and random variants |
| [verdicts-32](verdicts-32-reference-hides-violation-at-limit.md) | In the reference checker, a limit hid a violation at the same depth | fixed | by its script and random variants |
| [verdicts-33](verdicts-33-hang-beside-large-any-replays-for-minutes.md) | A hang beside a wide `any` replayed for minutes | fixed | by its script and random variants |
| [verdicts-34](verdicts-34-memory-grows-with-messages.md) | The record of the levels filled a long ring's memory | partly fixed; the rest: open | its first fix, and only the output of its last |

## The job store and the operator's tools

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [store-01](store-01-one-flipped-entry-kills-store.md) | One flipped entry, spread by snapshots, made the store unreadable | fixed | yes, and found a gap |
| [store-02](store-02-stale-receipt-after-rejoin.md) | A receipt outlived its log after `rejoin` | fixed | yes |
| [store-03](store-03-rejoin-beside-unrefilled-backup.md) | `rejoin` next to a backup that had not caught up | fixed | yes |
| [store-04](store-04-job-log-unreadable-after-restart.md) | Valid submissions made the job log unreadable | fixed | yes |
| [store-05](store-05-lost-text-stops-scheduling.md) | One lost text stopped all scheduling | fixed | yes |
| [store-06](store-06-old-disk-rejoins-after-restore.md) | A disk from before a restore passed the gate by `rejoin` | fixed | yes |
| [store-07](store-07-restore-marker-in-backup.md) | A leftover `restore` file restored by itself, with its old time | fixed | yes |
| [store-08](store-08-large-queue-blocks-election.md) | A large queue kept every scheduler from taking office | fixed | yes |
| [store-09](store-09-worker-deletes-foreign-files.md) | A worker deleted other people's files in its folder | fixed | yes |
| [store-10](store-10-old-plus-empty-disk.md) | One old and one emptied disk lost jobs in silence | fixed | yes |
| [store-11](store-11-restore-of-slow-store-never-ends.md) | A restore never ended if the store was slow to open | fixed | yes |
| [store-12](store-12-going-back-drops-early-trace.md) | Going back a release dropped a violation that had been shown | fixed | yes |
| [store-13](store-13-rolling-upgrade-fails-valid-job.md) | An older scheduler ended a job that a newer coordinator had accepted | fixed | yes |
| [store-14](store-14-restore-ignored-under-umask.md) | `restore` under a strict umask was never obeyed | fixed | yes |
| [store-15](store-15-credentials-resets-ports.md) | `credentials` moved all coordinators to port 7400 | fixed | yes |
| [store-16](store-16-up-on-moved-folder-orphans-nodes.md) | `up` and `down` mistook which nodes belong to a folder | fixed | yes |
| [store-17](store-17-package-takes-builders-umask.md) | A package took its builder's umask | fixed | yes |
| [store-18](store-18-ipv6-coordinators-refused.md) | `credentials` refused IPv6 addresses without ports | fixed | yes |

## The scheduler and the workers

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [jobs-01](jobs-01-failure-lost-in-failover.md) | A failure that a scheduler missed left its job running for ever | fixed | yes |
| [jobs-02](jobs-02-violation-without-trace.md) | A violation that was found ended with no trace | fixed | yes |
| [jobs-03](jobs-03-parts-lose-race.md) | A variant that its parts prove safe ended as too large on two workers | fixed | yes |
| [jobs-04](jobs-04-failed-search-is-reused.md) | A bad disk shaped a result, which was then reused | fixed | yes |
| [jobs-05](jobs-05-drain-ends-running-job.md) | A drain ended the job that ran on the only large worker | fixed | yes |
| [jobs-06](jobs-06-drain-to-small-worker.md) | A drain moved a job to a worker that could not hold it | fixed | yes |
| [jobs-07](jobs-07-huge-result-poisons-worker.md) | A result of over 64 MiB broke its link for ever | fixed | yes |
| [jobs-08](jobs-08-rolling-stop-ends-job.md) | Stopping workers in the order of their names ended a healthy job | fixed | yes |
| [jobs-09](jobs-09-starved-parts.md) | A leader that lacked the memory for the parts turned a finished `safe` into `incomplete` | fixed | yes |
| [jobs-10](jobs-10-full-disk.md) | A disk that something else had filled ended a job as too large | fixed | yes |
| [jobs-11](jobs-11-larger-worker-never-tried.md) | A job ended as too large without a try on the worker that it had waited for | fixed | yes |
| [jobs-12](jobs-12-job-returns-to-dying-worker.md) | A job went back for ever to the machine that kept dying under it | fixed | yes |
| [jobs-13](jobs-13-restarting-worker-stalls-jobs.md) | A worker in a crash loop kept jobs queued | fixed | yes |
| [jobs-14](jobs-14-parts-make-no-headway.md) | A job that its parts decide never ended in a failing fleet | fixed | yes |
| [jobs-15](jobs-15-guest-on-drained-worker-hangs.md) | A job that was a guest on a drained worker never ended when it ran out of room | fixed | yes |
| [jobs-16](jobs-16-taking-a-level-back-freezes.md) | Taking a level back froze a worker | fixed | yes |
| [jobs-17](jobs-17-trace-too-large-to-replay.md) | `check` wrote a trace that `replay` refused | partly fixed; the rest: no fix possible | yes |
| [jobs-18](jobs-18-parts-jobs-block-trials.md) | Jobs that searched their parts kept a tiny job waiting for two minutes | fixed | yes |
| [jobs-19](jobs-19-drain-wait-returns-early.md) | `drain --wait` called a busy worker drained | fixed | yes |
| [jobs-20](jobs-20-deep-search-passes-memory.md) | The leader of a deep search passed `--memory` when its group grew | fixed | yes |
| [jobs-21](jobs-21-killed-child-drops-profile.md) | A killed child left a result without its profile | fixed | yes |

## Access and limits

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [service-01](service-01-nightly-publishes-runners-files.md) | An `import` made `nightly` publish a line of any file | fixed | yes |
| [service-02](service-02-chunked-body-has-no-limit.md) | A chunked request passed the limits on body and headers | fixed | yes |
| [service-03](service-03-handshakes-take-workers-memory.md) | Connections with no credentials took a worker past its memory | fixed | yes |
| [service-04](service-04-trace-page-exhausts-coordinator.md) | The page of a long trace took a coordinator past its 4 GiB | fixed | yes |
| [service-05](service-05-one-variant-blocks-all-submissions.md) | One user's long variant left no coordinator able to take a job | fixed | yes |
| [service-06](service-06-deep-results-exhaust-coordinator.md) | A night of deep jobs could not be listed, and took a coordinator past its 4 GiB | fixed | yes |
| [service-07](service-07-unread-answers-fill-memory.md) | Answers that were not read counted against no limit | fixed | yes |
| [service-08](service-08-one-reader-shuts-out-all-users.md) | One burst of lists shut out all users, and the token's own revocation | fixed | yes |
| [service-09](service-09-cancel-of-sweep-freezes-scheduler.md) | Cancelling a sweep stopped the scheduler while it compiled each job | fixed | yes |
| [service-10](service-10-slow-sweep-never-acknowledged.md) | A sweep that took over 6 s to check was saved, but `submit` never got its ids | fixed | yes |
| [service-11](service-11-revoked-token-still-served.md) | A revoked token was still served, by a wait and by a coordinator without a majority | fixed | yes |
| [service-12](service-12-metrics-without-majority.md) | `/metrics` showed workers for 3 s after the majority was lost | fixed | yes |

## Commands, reports and the dashboard

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [reports-01](reports-01-weakened-job-hides-latest-night.md) | A weakened job hid the latest night | fixed | yes |
| [reports-02](reports-02-unknown-key-in-variant-ignored.md) | An unknown key inside `variant` was ignored | fixed | yes |
| [reports-03](reports-03-comma-in-define-makes-sweep.md) | `-D MESSAGES=1,000` was a sweep of 1 and 0 | fixed | yes |
| [reports-04](reports-04-cut-nightly-passes-after-refusal.md) | A `nightly` that was cut short after a refusal left a report that passed | fixed | yes |
| [reports-05](reports-05-files-not-written-if-stdout-fails.md) | A failure of standard output lost the trace and the JUnit file | fixed | yes |
| [reports-06](reports-06-nothing-was-saved-is-false.md) | `submit` said "Nothing was saved" of saved jobs | fixed | yes |
| [reports-07](reports-07-retry-counts-as-slot-reuse.md) | A retry counted as the reuse of a slot | fixed | yes |
| [reports-08](reports-08-weakened-jobs-fill-report.md) | Weakened jobs filled the 1,500 that `report` reads | fixed | yes |
| [reports-09](reports-09-no-verdict-changed-is-false.md) | The dashboard said "No verdict changed" of a partial comparison | fixed | yes |
| [reports-10](reports-10-chosen-file-matched-wrongly.md) | A chosen file replaced the wrong text | fixed | yes |
| [reports-11](reports-11-double-click-submits-sweep-twice.md) | A double click submitted a sweep twice | fixed | yes |
| [reports-12](reports-12-outcome-of-submission-wiped.md) | The outcome of a submission was wiped | fixed | yes |
| [reports-13](reports-13-no-collision-line.md) | Only a `safe` printed its chance of a collision | fixed | yes |
| [reports-14](reports-14-assumes-an-order-that-is-not-kept.md) | `Assumes` stated orders that the model does not keep | fixed | yes |
| [reports-15](reports-15-flushed-requests-called-acknowledged.md) | Failed requests were said to have been acknowledged | fixed | yes |
| [reports-16](reports-16-silent-post-called-flushed.md) | A post on a silent adapter was shown as FLUSHED | fixed | yes |
| [reports-17](reports-17-no-fault-fired-is-false.md) | "No fault fired" was false | fixed | yes |
| [reports-18](reports-18-wrap-by-remainder-not-seen.md) | "No `mod` value wrapped" was said of a position that wraps by `%` | fixed | yes |
| [reports-19](reports-19-filtered-report-says-cut-short.md) | A filtered report said that `nightly` was cut short | fixed | yes |
| [reports-20](reports-20-night-wrong-at-summer-time.md) | `nightly` named the wrong night when clocks changed | fixed | yes |
| [reports-21](reports-21-large-parameter-shown-wrong.md) | A parameter above 2^53 was shown rounded | fixed | yes |
| [reports-22](reports-22-event-link-opens-other-trace.md) | A link into an early trace opened another event | fixed | yes |
| [reports-23](reports-23-slow-trace-never-opens.md) | A slow trace never opened | fixed | yes |
| [reports-24](reports-24-edit-gives-empty-unread-file.md) | "Edit and submit again" gave an empty file | fixed | yes |
| [reports-25](reports-25-early-trace-jumps-back.md) | Stepping through a running job's trace jumped back | fixed | yes |
| [reports-26](reports-26-false-status-lines.md) | Three status lines claimed what was not so | fixed | yes |
| [reports-27](reports-27-replay-on-refuses-inherited-params.md) | `replay --on` refused parameters that were valid with the trace's | fixed | yes |
| [reports-28](reports-28-cancel-over-1000-jobs.md) | `cancel` refused more than 1,000 jobs | fixed | yes |
| [reports-29](reports-29-size-range-over-four.md) | A size range was wider than a factor of four | fixed | yes |

## Gaps that the journal and the documents of 0.3.0 admitted

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [core-06](core-06-executions-that-the-fabric-lacks.md) | The fabric lacked executions that hardware has | fixed | yes, and found a gap |
| [core-07](core-07-atomic-is-one-lock.md) | Two locks that are written as `atomic` are one | fixed | yes |
| [core-09](core-09-answers-from-samples.md) | `replay --on` passed on a sample, and other answers rest on one | fixed | yes |
| [core-15](core-15-compiling-has-no-limit.md) | Compiling had no limit on time | partly fixed; the rest: open | yes |
| [core-16](core-16-searches-that-do-not-end.md) | Some searches do not end in a night | open |  |
| [core-17](core-17-few-comparisons-of-reductions.md) | More false `safe`s may hide in the reductions | partly fixed; the rest: open | not yet |
| [core-18](core-18-audit-of-forms.md) | The audit of forms failed on seven proofs | fixed | yes |
| [core-19](core-19-planted-bug-not-caught.md) | No test caught a `close` that pulls no time-out of its peer | fixed | not yet |
| [core-20](core-20-loosened-comparisons.md) | Comparisons that were loosened after they failed | fixed | yes |
| [core-21](core-21-shared-code-has-no-judge.md) | What both engines share has no independent judge | partly fixed; the rest: open |  |
| [cluster-04](cluster-04-bad-machines-end-job.md) | Three bad machines, or the only one, ended a healthy job | fixed | not its last fix |
| [cluster-05](cluster-05-does-not-fit-though-it-would.md) | "Does not fit" for jobs that would fit | fixed | yes |
| [cluster-08](cluster-08-no-headway-in-failing-fleet.md) | A job in a failing fleet could make no headway | partly fixed; the rest: no fix possible | yes, and found a gap |
| [cluster-09](cluster-09-sharing-repeats-levels.md) | Jobs that shared a worker repeated levels with no fault | fixed | yes |
| [cluster-10](cluster-10-two-coordinators-wait-for-an-operator.md) | Two live coordinators can refuse jobs until an operator acts | open |  |
| [cluster-11](cluster-11-times-to-recover-are-missed.md) | The times to recover were missed, and the checks on time were soft | partly fixed; the rest: open | not yet |
| [cluster-12](cluster-12-four-unexplained-events.md) | Four events were seen once and never explained | open |  |
| [cluster-13](cluster-13-no-checked-run-at-full-scale.md) | No checked run at full scale | open |  |
| [cluster-14](cluster-14-two-recovery-paths.md) | Two paths of recovery had never run on real processes | fixed | yes, and found a gap |
| [cluster-15](cluster-15-power-loss-untested.md) | No test cut the power of the job store | partly fixed; the rest: open | not yet |
| [cluster-16](cluster-16-simulator-omits-default-search.md) | The simulator did not run the search that users get by default | partly fixed; the rest: open | not yet |
| [cluster-17](cluster-17-upgrades-outside-ci.md) | Upgrades were hardly tested in CI | partly fixed; the rest: open | from 0.3.0 only |
| [cluster-18](cluster-18-shared-worker-key.md) | Workers are trusted with verdicts, and three empty disks forgot revocations | partly fixed; the rest: no fix possible |  |

## Found since

| bug | what | state | fix checked by a tester |
|---|---|---|---|
| [jobs-new](jobs-new-damaged-waypoints-repeat-search.md) | A disk that always damaged waypoints repeated the search for ever | fixed | under load only |
| [jobs-new](jobs-new-drain-stops-chain.md) | A drain stopped a job between two of its searches | fixed | yes, and found a gap |
| [jobs-new](jobs-new-finished-search-is-set-aside.md) | A job that was making its result was set aside, and a move counted as a recovery | fixed | under load only |
| [jobs-new](jobs-new-full-job-is-not-grown.md) | A job that had run out of memory was never given more workers | fixed | yes |
| [jobs-new](jobs-new-hang-in-the-allocator.md) | A worker that hung inside the allocator never started afresh | fixed | yes |
| [jobs-new](jobs-new-large-part-hides-violation.md) | A large part hid a shallow violation in another | fixed | yes |
| [jobs-new](jobs-new-loosened-campaign-checks.md) | Checks of the fault campaign were loosened for chains of searches | partly fixed; the rest: open | not yet |
| [jobs-new](jobs-new-neighbours-end-job-that-fits.md) | Other users' jobs made a job that fits end as too large | fixed | yes |
| [jobs-new](jobs-new-pause-across-failover-loses-search.md) | A short pause cost a job its search if the scheduler changed meanwhile | fixed | yes |
| [jobs-new](jobs-new-scheduler-cut-from-workers.md) | A scheduler that no worker could reach kept its office | fixed | yes |
| [jobs-new](jobs-new-wide-trial-blocks-others.md) | A trial that wanted several workers held up all others | fixed | yes |
| [jobs-new](jobs-new-wiped-cluster-adopts-higher-term.md) | A wiped cluster adopted members that ignored it | fixed | yes |
| [jobs-new](jobs-new-workers-of-one-name-evict-each-other.md) | Workers with one name and address put each other out | fixed | under load only |
| [reports-new](reports-new-assumes-omits-limits.md) | `Assumes` left out limits of the model | fixed | its first fix, and part of its last |
| [reports-new](reports-new-cancelled-job-passes.md) | A cancelled job passed where `incomplete` was expected | fixed | yes |
| [reports-new](reports-new-cut-nightly-fails-for-good.md) | A report said "run it again" for good | fixed | yes |
| [reports-new](reports-new-false-date-hides-night.md) | A mistyped date hid the latest night | fixed | yes |
| [reports-new](reports-new-gaps-in-the-first-fixes.md) | Five gaps in the first fixes of the reports | fixed | yes |
| [reports-new](reports-new-harmless-though-violation-follows.md) | `replay --on` said `harmless` though a violation followed | fixed | yes |
| [reports-new](reports-new-killed-nightly-lands-late.md) | A killed `nightly` replaced a newer text's violation | fixed | yes, and found a gap |
| [reports-new](reports-new-misleading-summaries.md) | Two sentences of a summary misled | fixed | yes |
| [reports-new](reports-new-nightly-keeps-old-builds-safe.md) | After an upgrade, `nightly` kept the old build's `safe` | fixed | yes |
| [reports-new](reports-new-option-swallows-wait.md) | An option without its value swallowed `--wait` | fixed | yes |
| [reports-new](reports-new-sweep-overwrites-trace.md) | Two variants of one `check` shared a trace file | fixed | yes |
| [reports-new](reports-new-sweep-skips-whole-file.md) | A sweep skipped all of one file | fixed | yes |
| [reports-new](reports-new-test-manifest-drops-options.md) | `test --manifest` dropped its options | fixed | yes |
| [reports-new](reports-new-test-skips-expect-line.md) | `test` skipped some expect lines in silence | fixed | yes |
| [service-new](service-new-abandoned-order-runs-late.md) | A paused coordinator carried out an old drain or revocation after later orders | fixed | yes |
| [service-new](service-new-kept-reports-fill-memory.md) | Kept reports can take a coordinator past its 4 GiB | fixed | yes |
| [service-new](service-new-parsed-bodies-shut-out-all.md) | Very long lists of ids in many requests at once shut out other users | fixed | yes |
| [service-new](service-new-refused-drain-takes-effect.md) | A drain that was refused with 503 took effect | fixed | by its script only |
| [service-new](service-new-weakened-jobs-pass-queue-limit.md) | The jobs that `--assumptions` adds pass the limit of the queue | fixed | yes, and found a gap |
| [store-new](store-new-backup-not-known-for-a-copy.md) | Two ordinary backups were not known for copies | fixed | yes |
| [store-new](store-new-entry-lost-on-all-disks.md) | An entry of the job log that was damaged on all three disks blocked a start | fixed | yes |
| [store-new](store-new-gate-leads.md) | A read-only disk or a lack of descriptors misled the gate | fixed | yes |
| [store-new](store-new-half-open-pipe.md) | A connection that was reset at one end stopped the store for two hours | fixed | yes |
| [store-new](store-new-large-stores.md) | A large store took too much memory, and is slow to open | partly fixed; the rest: open | at 397 MiB only |
| [store-new](store-new-refill-spreads-damage-unchecked.md) | A refill took the leader's flipped bit unchecked | fixed | yes |
| [store-new](store-new-restore-discards-sound-disk.md) | The advised `restore` discarded the one sound disk | fixed | yes |
| [store-new](store-new-unsaveable-writes.md) | A write that could not be saved was tried for ever, with others behind it | fixed | tried, but could not trigger it |
| [store-new](store-new-upgrade-keeps-old-weakenings.md) | A job that was unfinished at an upgrade kept the old build's weakenings | fixed | yes |
| [store-new](store-new-warm-round-fails-under-load.md) | On a slow machine a warm round failed again and again | fixed | under load only |
| [verdicts-new](verdicts-new-audit-of-reductions.md) | An audit of the reductions | fixed | yes, and found a gap |
| [verdicts-new](verdicts-new-choices-of-moduli.md) | Nested choices of moduli doubled the code with each | fixed | yes |
| [verdicts-new](verdicts-new-dependent-load-is-old.md) | Under `cpu = arm`, a load that depends on another can give an old value | fixed | yes |
| [verdicts-new](verdicts-new-far-count-taken-for-delivered.md) | A proof took a message for delivered by a far count | fixed | yes |
| [verdicts-new](verdicts-new-notices-of-a-pool.md) | A third default bound, on the notices at an end with a pool, decided a `safe` | fixed | yes, and found a gap |
| [verdicts-new](verdicts-new-record-stand-in-outside-range.md) | A notice or an id was replaced by a value that its reader cannot take | fixed | yes |
| [verdicts-new](verdicts-second-search.md) | Nothing checked a `safe` | fixed | yes |
| [jobs-new](jobs-new-crash-loop-prolongs-gathering.md) | A worker in a crash loop kept a job queued for ever | fixed | yes |
| [jobs-new](jobs-new-drain-hangs-on-other-build.md) | `drain --wait` never returned for a worker of another build | fixed | yes |
| [jobs-new](jobs-new-empty-disks-are-cleared.md) | A job lost its logs to clear a disk that was nearly empty | fixed | under load only |
| [jobs-new](jobs-new-move-refused-beside-a-child.md) | A small job was refused memory as it moved to a busy worker | fixed | under load only |
| [jobs-new](jobs-new-next-search-wipes-early-trace.md) | A job's next search wiped an early trace that was not yet saved | fixed | yes, with no control |
| [jobs-new](jobs-new-pause-changes-violation.md) | A pause of one worker changed a job's violation | fixed | yes |
| [jobs-new](jobs-new-reason-depends-on-group.md) | The reason of an `incomplete` can depend on the size of its group | fixed | yes |
| [reports-new](reports-new-cancelled-page-lacks-collision.md) | The page of a cancelled job gave no chance of a collision | fixed | by its script only |
| [reports-new](reports-new-key-with-other-tags.md) | A key that was sent again with other tags gave the old job | fixed | yes |
| [reports-new](reports-new-loop-limit-never-passes.md) | An expected `incomplete` failed at the limit on a loop's rounds | fixed | yes |
| [reports-new](reports-new-namesake-manifest.md) | A manifest of the same file name hid another's violation | fixed | yes, and found a gap |
| [reports-new](reports-new-replay-on-beside-heartbeats.md) | `replay --on` did not end for a hang beside heartbeats | fixed | yes |
| [store-new](store-new-going-back-once-needs-restore.md) | After one start of 0.3.0, an upgraded cluster asked for a `restore` | fixed | yes |
| [tests-new](tests-new-stopped-child-fails-the-campaign.md) | The campaign's power cut failed by chance, and with it all of CI | fixed | yes |
| [verdicts-new](verdicts-new-bound-of-one-pair-overrules.md) | The bound of one queue pair overruled a later one for all | fixed | yes, and found a gap |
| [verdicts-new](verdicts-new-notice-bound-invents-violation.md) | The default bound on a pool's notices caused violations | fixed | yes, and found a gap |
| [verdicts-new](verdicts-new-old-hang-beside-assumption.md) | Some of 0.3.0's traces of a hang no longer replayed | fixed | yes |
| [verdicts-new](verdicts-new-ownership-with-computed-signaled.md) | `ownership` was `safe` where `signaled` was computed and `frees = ack` | fixed | yes |
| [verdicts-new](verdicts-new-short-lengths-keep-default-bounds.md) | Under `any`, a default bound still decided a `safe` at a short length | fixed | yes |
| [jobs-new](jobs-new-failover-stops-chain-on-draining-worker.md) | A change of scheduler can stop a job on a draining worker | fixed | its first fix, and its last under load only |
| [jobs-new](jobs-new-redirected-move-counts-as-recovery.md) | A move that was redirected counted as a recovery | fixed | under load only |
| [reports-new](reports-new-late-request-hides-cut-night.md) | A late request made a night that was cut short look whole | fixed | yes, and found a gap |
| [service-new](service-new-night-with-assumptions-is-refused.md) | A night with `assumptions` was refused on an empty queue | fixed | by its script only |
| [service-new](service-new-report-drops-ordinary-night.md) | `GET /report` judged only part of a night of ordinary violations | fixed | by its script only |
| [service-new](service-new-wide-params-pass-4-gib.md) | Reads of a job with 490,000 parameters took a coordinator past 4 GiB | fixed | yes |
| [store-new](store-new-crash-after-move-needs-restore.md) | A crash just after a move needed a `restore` | fixed | yes |
| [store-new](store-new-one-run-as-root-needs-restore.md) | After one run as root, sound disks needed a `restore` | fixed | yes, and found a gap |
| [store-new](store-new-restore-ignored-on-three-copies.md) | `restore` was dropped in silence when all three folders were backups | fixed | yes |
| [store-new](store-new-slow-scheduler-deposed-at-once.md) | A scheduler that was slow to load its queue was deposed at once | fixed | by its script only |
| [verdicts-new](verdicts-new-aborts-of-services-are-slow.md) | A service's `abort` could make a search far larger or slower | partly fixed; the rest: open | yes |
| [verdicts-new](verdicts-new-gaps-of-the-new-executions.md) | The fabric's new executions had three gaps | fixed | yes, and found a gap |
| [verdicts-new](verdicts-new-larger-bounds-ignore-defaults.md) | What a `safe` said of larger bounds ignored the default ones | fixed | yes |
| [verdicts-new](verdicts-new-probe-of-a-failed-path-is-undecided.md) | A probe that goes on over a failed path gets no verdict | open |  |
| [store-new](store-new-move-during-upgrade.md) | A move in the middle of an upgrade needed a `restore` | fixed | yes |
| [verdicts-new](verdicts-new-receive-passes-an-earlier-store.md) | A `post_recv` could pass its thread's earlier store | fixed | yes, and found a gap |
| [service-new](service-new-many-parameters-are-refused.md) | A job that set over 10,000 parameters was refused | fixed | yes |
| [service-new](service-new-report-reads-part-of-a-night.md) | `GET /report` judged only part of a night whose `safe` jobs leave much unreached | fixed | its first fix, and its last on small nights only |
| [verdicts-new](verdicts-new-many-late-loads-are-undecided.md) | Under `cpu = arm`, a correct ring with many loads before a store gets no verdict | open |  |
| [reports-new](reports-new-late-request-ends-an-undone-edit.md) | A late request completed a night that undid an edit | fixed | yes |
| [reports-new](reports-new-namesakes-that-claim-one-name.md) | A manifest that states another's name replaces its jobs | fixed | yes |
| [store-new](store-new-images-that-no-disk-has-outlived.md) | Images that no disk has outlived lose jobs in silence | partly fixed; the rest: no fix possible |  |
| [store-new](store-new-unreadable-log-stops-the-cluster.md) | One log that could not be read stopped all three coordinators | fixed | yes |
| [jobs-new](jobs-new-cut-makes-replay-too-large.md) | A short cut turned a violation into `incomplete` | fixed | yes |
| [jobs-new](jobs-new-full-ext4-disk-freezes-job.md) | A job stood still on a full ext4 disk | fixed | yes |
| [jobs-new](jobs-new-grown-group-gets-one-try.md) | A job that had fitted ended as too large, without its trace | fixed | yes |
| [jobs-new](jobs-new-restart-on-full-disk-ends-jobs.md) | A worker that started while its disk or memory was short ended jobs as too large | fixed | yes, and found a gap |
| [reports-new](reports-new-output-overwrites-another-file.md) | An output could overwrite another, or an input | fixed | yes, and found a gap |
| [service-new](service-new-deep-progress-passes-4-gib.md) | The progress of one very deep job took a coordinator past 4 GiB | fixed | yes |
| [store-new](store-new-repeats-ignore-the-quota.md) | A resumed night was written whatever the store's size | fixed | yes |
| [verdicts-new](verdicts-new-deep-queues-take-small-steps.md) | A deep queue that can time out got no verdict | fixed | yes |
| [verdicts-new](verdicts-new-hasty-search-misses-a-hang.md) | Beside a service's `abort`, a deferred poll, an old value or an eager store hid a hang | fixed | yes |
| [verdicts-new](verdicts-new-late-loads-compile-slowly.md) | A tiny variant under `cpu = arm` could take half a minute to compile | partly fixed; the rest: open | not yet |
| [verdicts-new](verdicts-new-late-receive-passes-no-load.md) | Under `cpu = arm`, a late `post_recv` passed no load | fixed | yes |
| [verdicts-new](verdicts-new-no-proof-beside-an-idle-arm.md) | A consumer that may idle and abort lost its proof for any length | fixed | yes |
| [verdicts-new](verdicts-new-notice-bound-still-invents-violations.md) | The default bound on notices still invented hangs | fixed | yes |
| [verdicts-new](verdicts-new-what-the-model-assumes.md) | Adapters can do things that the model leaves out | partly fixed; the rest: open | yes, and found a gap |
| [verdicts-new](verdicts-new-work-behind-a-test-of-the-length.md) | "Safe for every N", though one length hangs | fixed | yes |
| [jobs-new](jobs-new-full-disk-rejoins-and-restarts-job.md) | A worker with a full disk kept sending a job back to its start | fixed | yes, and found a gap |
| [service-new](service-new-full-store-leaves-no-memory.md) | With a store near its limit, requests take a coordinator past 4 GiB | partly fixed; the rest: open | not its limit, and found a gap |
| [store-new](store-new-flood-deposes-the-scheduler.md) | A full queue and a flood of requests caused elections | fixed | yes |
| [verdicts-new](verdicts-new-answered-read-ends-the-duplicates.md) | An accepted read was taken for proof that sequence numbers agree | fixed | yes |
| [verdicts-new](verdicts-new-early-receive-hides-a-hang.md) | A receive that passed a store was a way out of a hang | fixed | by random variants |
| [verdicts-new](verdicts-new-endless-discards-hide-a-hang.md) | Discards never ran out, and so hid a hang | fixed | its first fix, and its last by random variants |
| [verdicts-new](verdicts-new-test-passes-no-load.md) | Under `cpu = arm`, a test such as `has_notice` passed too few loads, and no store passed it | fixed | yes |
| [jobs-new](jobs-new-drain-ends-job-that-fits.md) | A drain ended a job that fits as "does not fit", beside a long neighbour | fixed | yes, but not its wait of five minutes |
| [jobs-new](jobs-new-drain-in-the-gap-between-searches.md) | A drain that came just between two searches of a job could leave it queued | fixed | tried, but may not have triggered it |
| [jobs-new](jobs-new-drain-strands-replay-and-set-aside-job.md) | A drain stranded a job that was set aside, or whose replay had to be repeated | fixed | yes, and found a gap |
| [jobs-new](jobs-new-mended-worker-loses-to-crash-loop.md) | A job stayed on a worker in a crash loop, beside an idle one that had failed it once | fixed | yes, with no control |
| [reports-new](reports-new-namesake-completes-a-cut-night.md) | A namesake's run made a night that was cut short pass | fixed | yes, and found a gap |
| [reports-new](reports-new-same-checkout-refused-over-an-error.md) | A second checkout was refused as a namesake if a variant did not compile | fixed | yes |
| [store-new](store-new-old-release-counts-as-gone-back.md) | In an upgrade from 0.3.0, one lost disk needed a `restore` | fixed | yes |
| [store-new](store-new-unwritable-stores-stay-damaged.md) | Sound stores that took no writes for a while stayed "damaged" | fixed | yes |
| [reports-new](reports-new-namesake-replaces-a-refusal.md) | A namesake replaced the record of a variant that the cluster had refused | fixed | yes |
| [reports-new](reports-new-run-across-noon.md) | A run that went on past the coordinators' noon passed without its earlier jobs | fixed | yes, and found a gap |
| [reports-new](reports-new-output-overwrites-a-needed-file.md) | An output could overwrite the token, a key or an import | fixed | yes |
| [reports-new](reports-new-saved-night-called-unsaved.md) | `nightly` said that a saved night "is not all saved" | fixed | yes |
| [jobs-new](jobs-new-judge-refuses-waypoint-lost-to-full-disk.md) | The simulator failed nights in which a full disk cost a waypoint | fixed | by a review |
| [verdicts-new](verdicts-new-way-out-across-a-receive.md) | A loop that ends only if a load passes a store across a `post_recv` was called stuck | fixed | yes, and found a gap |
| [jobs-new](jobs-new-drain-hands-job-to-tiny-worker.md) | A drain handed a job that was set aside to a worker that was far too small | fixed | yes |
| [jobs-new](jobs-new-full-disk-restarts-job-on-draining-worker.md) | Beside a draining worker, a full disk sent a job back to its start again and again | fixed | yes |
| [reports-new](reports-new-refusal-ends-an-unseen-run.md) | After a refusal, `nightly` ended a run that was cut short and that it had never seen | fixed | tried, but not with its trigger |
| [store-new](store-new-backup-without-log-founds-cluster.md) | Restoring a backup without its log founded a new cluster | fixed | yes, and found a gap |
| [store-new](store-new-keys-said-to-be-kept.md) | `credentials` said "the keys are kept" after making new ones | fixed | yes |
| [jobs-new](jobs-new-cancel-counts-a-level-too-many.md) | A job that was cancelled just after its search ended had one level too many | fixed | under load only |
| [cluster-new](cluster-new-drain-fails-during-upgrade.md) | During an upgrade from 0.3.0, `drain` failed at random with a raw JSON error | fixed | yes |
| [jobs-new](jobs-new-drain-and-job-wait-for-each-other.md) | A drain and a job waited for each other, after another worker had been away | fixed | yes, and found a gap |
| [store-new](store-new-crash-in-first-start.md) | A crash during a cluster's first start could lock it out | partly fixed; the rest: open | yes, and found a gap |
| [jobs-new](jobs-new-restart-of-draining-worker-strands-young-job.md) | A restart of a draining worker left a young job queued | partly fixed; the rest: open | yes |
| [verdicts-new](verdicts-new-test-passes-no-unlock.md) | Under `cpu = arm`, a test passed no load in an `atomic` block before it | fixed | yes |
| [verdicts-new](verdicts-new-write-takes-an-old-acknowledgement.md) | A write could take the acknowledgement of one from before a reset | fixed | twice, and each found a gap; the last fix had no tester |
| [verdicts-new](verdicts-new-strays-multiply-the-states.md) | Strays and early tests multiply the states of correct rings | open |  |
| [verdicts-new](verdicts-new-larger-bounds-search-does-not-end.md) | The search with larger bounds could hold a finished `safe` back for many minutes | fixed | yes |
| [verdicts-new](verdicts-new-all-kinds-lacks-room-for-late-receives.md) | `--all-kinds` could miss a kind behind several late receives | fixed | yes, and found a gap |
| [jobs-new](jobs-new-part-is-searched-again.md) | With no fault, a large independent part is searched again from its start | open |  |
| [verdicts-new](verdicts-new-lock-is-no-wait-before-abort.md) | The entry to an `atomic` block was not counted as a wait before a service's `abort` | fixed | yes |
| [verdicts-new](verdicts-new-loop-behind-a-test-of-the-length.md) | A proof for any length exempted a process that one length holds to its end | fixed | yes |
| [verdicts-new](verdicts-new-close-passes-a-late-receive.md) | A `close` could pass its thread's late `post_recv` | fixed | yes, and found a gap |
| [jobs-new](jobs-new-large-blocks-waste-small-budget.md) | A simulated job "did not fit" while its members had a quarter of their memory free | fixed | only for harm to real workers |
| [store-new](store-new-cut-backup-restores-without-jobs.md) | A backup whose log was cut short restored without its jobs | partly fixed; the rest: no fix possible | yes |
| [jobs-new](jobs-new-fault-in-the-walk-costs-a-job-at-the-edge-its-trace.md) | A job that only just fitted can lose its violation to a fault in the walk back | partly fixed; the rest: tried and failed |  |
| [verdicts-new](verdicts-new-credit-outruns-efas-doorbell.md) | A credit on another path can outrun EFA's doorbell for a receive | fixed | yes |
| [jobs-new](jobs-new-stalled-disk-ends-a-job.md) | One stall of a shared disk ended a healthy job | fixed | yes, and found a gap |
| [service-new](service-new-cancelled-sweep-holds-up-results.md) | One user's cancel of a sweep held up everyone's results | fixed | yes, and found a gap |
| [store-new](store-new-unborn-log-beside-two-lost-disks.md) | Two lost disks beside one that saw no leader used job ids again | fixed | yes |
| [verdicts-new](verdicts-new-false-hangs-without-late-receives.md) | Hangs whose way out needs a late receive, or a deeper store buffer, are called stuck | fixed | yes |
| [verdicts-new](verdicts-new-forwarded-index-is-ordered.md) | Under `cpu = arm`, a load whose index came from the thread's own store was taken as ordered | fixed | yes |
| [verdicts-new](verdicts-new-lock-is-a-fence.md) | Under `cpu = arm`, entering an `atomic` block orders more than a lock that only acquires | fixed | yes |
| [verdicts-new](verdicts-new-unlock-is-a-fence.md) | Under `cpu = arm`, leaving an `atomic` block held back every later store | fixed | yes, and found a gap |
| [verdicts-new](verdicts-new-unlock-passes-too-few-stores.md) | Under `cpu = arm`, an unlock that waits for a late load passed too few later stores | fixed | yes |
| [service-new](service-new-concurrent-submissions-pass-quota.md) | Concurrent submissions passed the store's quota | partly fixed; the rest: open | yes |
| [service-new](service-new-large-submissions-starve-others.md) | One user's large submissions made another's commands fail | partly fixed; the rest: tried and failed | yes |
| [jobs-new](jobs-new-job-waits-on-a-stalled-disk.md) | A job that has one worker waits out the hang limit if that worker's disk stalls | partly fixed; the rest: open | yes |

## Found in 0.4.0 or since

A tester tried each fix that was on the list at the start. What a tester found, it also mended, and nobody else has checked.

| bug | what | state |
|---|---|---|
| [cluster](cluster-new-flipped-finding-gives-false-safe.md) | One flipped bit could lose a finding or a coverage point | fixed |
| [cluster](cluster-new-flipped-state-ends-job.md) | One flipped bit ended a healthy job, with no retry | fixed |
| [cluster](cluster-new-flipped-state-gives-false-safe.md) | One flipped bit in a waiting state gave a false `safe` | fixed |
| [cluster](cluster-new-safe-outlives-a-revocation.md) | A `safe` could outlive the revocation of its worker | fixed |
| [reports](reports-a-record-began-no-night.md) | A night that had only records passed as the night before | fixed |
| [reports](reports-a-stored-run-could-not-be-mended.md) | A run that 0.4.0 had stored could not be mended | fixed |
| [reports](reports-new-dashboard-loses-drafts.md) | The dashboard lost a user's edits | fixed |
| [reports](reports-page-of-a-packed-trace.md) | The page of a packed trace drew an empty diagram | fixed |
| [service](service-new-unready-coordinator-answers-void-token.md) | A coordinator that was not ready served `/cluster` and `/metrics` to a void token | fixed |
| [store](store-new-early-etcd-accepted.md) | Any etcd 3.4 was accepted | fixed |
| [store](store-new-old-disk-outranks-later-ones.md) | An old disk that has served outranks later disks that are put back beside it | fixed | yes |
| [store](store-new-old-disks-after-a-founding.md) | The disks of an earlier cluster served in silence after a founding | fixed |
| [store](store-new-restore-cuts-log-at-damaged-key.md) | A restore cut the job log at an entry whose key was damaged | fixed |
| [verdicts](verdicts-adapter-outlives-close.md) | An end in error read no source and landed no result | fixed |
| [verdicts](verdicts-broken-standbys-still-excused.md) | Three broken failovers were still `safe` | fixed |
| [verdicts](verdicts-close-passes-earlier-store.md) | A `close` could pass its thread's earlier stores | fixed |
| [verdicts](verdicts-dead-lane-beside-a-live-one.md) | A ring that was dead on every schedule was `safe` beside a live one | fixed |
| [verdicts](verdicts-default-bounds-decide.md) | Bounds that the variant never stated decided a `safe`, a `stuck` and `minimal` | partly fixed; the rest: open |
| [verdicts](verdicts-endless-bound-makes-a-hang.md) | An endless bound made a hang that 45 places end | fixed | yes |
| [verdicts](verdicts-error-completions-at-once.md) | All error completions came with the error | fixed |
| [verdicts](verdicts-forms-miss-failed-results.md) | A form did not count a result that can land after a `close` | fixed |
| [verdicts](verdicts-last-error-is-not-always-the-cause.md) | The last error that a thread saw is not always why it gives up | fixed | yes |
| [verdicts](verdicts-new-dependent-test-is-early.md) | Under `cpu = arm`, a test can pass the load that picks its queue pair | fixed | yes |
| [verdicts](verdicts-new-old-answers-across-a-lock.md) | Under `cpu = arm`, a test behind a lock gave wrong answers both ways | fixed |
| [verdicts](verdicts-new-picked-value-loses-its-dependency.md) | Under `cpu = arm`, `min`, `max` and a `?:` between records passed on no dependency | fixed |
| [verdicts](verdicts-ok-after-a-close.md) | No request gets its `OK` after a `close` | fixed | yes |
| [verdicts](verdicts-old-fault-excuses-broken-standby.md) | A failover that could never work was `safe` | fixed |
| [verdicts](verdicts-old-packet-shows-a-doorbell.md) | On EFA, a packet from before a receive shows that receive's doorbell | fixed | yes |
| [verdicts](verdicts-poll-passes-late-receive.md) | A `poll` or `recv` could pass its thread's late `post_recv` | fixed |
| [verdicts](verdicts-poll-passes-plain-store.md) | A `poll` or `recv` could pass its thread's plain stores | fixed | yes |
| [verdicts](verdicts-pools-room-gives-its-peer-receives.md) | Room for a pool's notices gave its peer more receives | fixed |
| [verdicts](verdicts-recv-behind-a-receive-is-a-fence.md) | A `recv` behind a `post_recv` was a full fence | fixed |
| [verdicts](verdicts-refused-send-arrives.md) | `RNR_EXC` proved that nothing had arrived | fixed |
| [verdicts](verdicts-routine-error-spoils-an-excuse.md) | A peer's routine error made a violation of an `abort` after a real fault | fixed |
| [verdicts](verdicts-stated-depth-hides-stale-requests.md) | A stated `depth` hid a violation behind endless stale requests | fixed | yes |
| [verdicts](verdicts-live-ring-may-abort-beside-a-dead-one.md) | A dead ring was `safe` while a live one was free to `abort` | fixed |
| [verdicts](verdicts-abort-hides-a-dead-lane-of-its-thread.md) | A thread that was free to `abort` hid a dead lane of its own | fixed | yes |
| [verdicts](verdicts-idle-arm-makes-the-peer-stuck.md) | An event loop that may idle before its `abort` left its peer `stuck` | fixed | yes |
| [jobs](jobs-gaps-in-limits-and-ladders.md) | Four gaps in limits on time and ladders | fixed |
| [reports](reports-new-old-trace-meets-dated-answers.md) | A trace of 0.4.0 with a dependent test does not replay | fixed |
| [store](store-new-long-revocation-empties-bookmarks.md) | A revoked name with many ids left the bookmarks without any revocation | fixed |
| [store](store-new-lost-disk-is-given-up-untold.md) | Jobs on a damaged disk, or on one from before a restore, were given up untold | fixed |
| [store](store-new-restore-forgets-a-revoked-worker.md) | A restore or a lost entry forgot that a worker was revoked | fixed |
| [verdicts](verdicts-drained-srd-end-makes-no-ok.md) | A closed `srd` end that is `drained` makes no `OK` | fixed | yes |
| [verdicts](verdicts-late-receive-stays-unseen.md) | A job did not search a late receive that only EFA's doorbell could miss | fixed |
| [verdicts](verdicts-new-abort-beside-a-dead-lane-goes-by-the-code.md) | Beside a live lane, one thread alone decided whether its `abort` ended a dead lane's work | fixed | yes |
| [verdicts](verdicts-new-drain-is-taken-for-work.md) | The marker of a drain is taken for new work | fixed | yes |
| [verdicts](verdicts-new-early-tests-repeat-for-ever.md) | Under `cpu = arm`, a thread can take its early tests for ever | fixed |
| [verdicts](verdicts-new-endless-old-values-have-no-budget.md) | Old values that pile up for ever get a search without a budget | fixed |
| [verdicts](verdicts-new-hang-beside-a-heartbeat-rests-on-order.md) | A hang beside an endless heartbeat is undecided if it rests on order | open |
| [verdicts](verdicts-new-refused-retries-excuse-a-timer.md) | An `srd` standby that refuses every try excuses a timer | fixed | yes |
| [verdicts](verdicts-new-timer-is-blamed-for-another-channel.md) | A timer is blamed for an error on another channel | fixed | yes |
| [verdicts](verdicts-new-too-many-mixes-of-sizes.md) | Many queue pairs that a thread finds full leave a variant undecided | fixed |
| [verdicts](verdicts-nothing-passed-a-recv.md) | Nothing passed a `recv` that followed no store | fixed |
| [verdicts](verdicts-store-of-a-call-took-a-stated-place.md) | The store of a `poll` took a place of a stated `stores` | partly fixed; the rest: open |
| [jobs](jobs-new-last-mix-crashes.md) | The last mix of sizes crashed its job | fixed |
| [strays](strays-two-runs-neither-followed-nor-withheld.md) | Two runs with strays were neither followed nor withheld | fixed |
| [verdicts](verdicts-new-neighbours-make-receives-endless.md) | An end's receives were taken for endless beside four others | fixed |
| [verdicts](verdicts-new-news-by-a-completion-makes-no-fallback.md) | News that comes by a completion makes no fallback | fixed | yes |
| [long](long-write-never-fails-a-responder-that-is-ahead.md) | A long write never failed a responder that was ahead | fixed |
| [core](core-new-late-success-frees-a-blanked-place.md) | A late success frees a place that was blanked | fixed |
| [core](core-new-trace-accepts-a-dead-read.md) | A trace accepts a dead read | fixed |
| [store](store-bookmarks-held-fifty-revocations.md) | A restore forgot all but the last fifty revoked workers | fixed |
| [store](store-last-moment-is-given-up-untold.md) | A restore gave up untold a job that a lost disk got in its last moment | fixed |
| [verdicts](verdicts-new-buffered-post-shows-a-later-receive.md) | A buffered post shows its adapter a later receive | fixed |
| [verdicts](verdicts-new-chosen-error-passes-for-a-forced-abort.md) | An error that a run could choose passed for one that forces an `abort` | fixed |
| [verdicts](verdicts-new-dead-requests-are-forgotten-too-late.md) | Dead `srd` requests are forgotten after the rule that waits for them | fixed |
| [verdicts](verdicts-new-endless-failover-is-taken-for-a-drain.md) | The failover of a process that works for ever is taken for a drain | fixed |
| [verdicts](verdicts-new-flush-shows-words-outside-its-range.md) | A flush makes words outside its range visible | fixed |
| [verdicts](verdicts-new-payloads-remember-a-dead-rail.md) | A payload behind a passed flag remembers when its rail died | open |
| [verdicts](verdicts-new-probe-with-the-text-of-an-attempt.md) | A probe with the text of an attempt hid a dead lane | fixed |
| [verdicts](verdicts-new-shared-queue-makes-a-probe-an-attempt.md) | A shared completion queue made an attempt of a probe | fixed |
| [verdicts](verdicts-new-trace-names-another-datagram.md) | A trace names another datagram than the search did | fixed |
| [verdicts](verdicts-stale-packets-in-any-order.md) | Stale packets came in orders that no RC responder takes | fixed | yes |
| [cancel](cancel-waits-for-a-saved-trace.md) | A cancel waited for a trace that was already saved | partly fixed; the rest: open |
| [jobs](jobs-new-early-late-receives-lose-violation.md) | A job that skipped its first round lost a violation at its limit | fixed |
| [jobs](jobs-new-pause-costs-a-proof-its-stretches.md) | A pause of 5 s cost a proof all its open stretches | fixed |
| [jobs](jobs-new-pilot-depends-on-memory.md) | A result depended on whether the pilot fitted in memory | partly fixed; the rest: open |
| [jobs](jobs-new-proof-never-saves-between-losses.md) | A proof by stretches never ended if it lost a worker every 2 s | fixed |
| [jobs](jobs-new-real-workers-lose-a-proofs-checkpoints.md) | Real workers never found a proof's checkpoints again, and never deleted them | fixed |
| [marks](marks-took-an-eager-flush-for-a-barrier.md) | Marks took an eager flush for a barrier | fixed |
| [store](store-new-disk-returns-after-an-older-image.md) | Workers vouched for a disk after an older image had served in its place | fixed |
| [verdicts](verdicts-unread-race-breaks-a-trace.md) | An unread race breaks a trace | fixed |
| [verdicts](verdicts-waking-puts-off-a-failing-event.md) | A waking puts off a failing event | fixed |
| [cluster](cluster-new-flipped-totals-give-false-safe.md) | A flipped bit in a proof's totals could give a false `safe` | fixed |
| [jobs](jobs-new-move-restarts-a-young-proof.md) | A move to another worker began a young proof again | fixed |
| [verdicts](verdicts-new-count-that-overflows-runs-out.md) | A count that overflows passed for one that runs out | fixed |
| [verdicts](verdicts-refusal-behind-a-time-out.md) | Under `srd`, a routine refusal behind a time-out takes an `abort`'s excuse away | fixed |
| [jobs](jobs-new-member-stalls-with-no-fault.md) | A dealer reports a stalled member with no fault | partly fixed; the rest: open |
| [jobs](jobs-new-proof-needs-the-workers-it-filled.md) | A proof came to need the workers whose memory it happened to fill | fixed |
| [jobs](jobs-new-proofs-that-do-not-spread.md) | Some long proofs gain nothing from more workers, and still take them | fixed |
| [jobs](jobs-new-stretch-takes-over-its-scouts-batch.md) | A stretch that outlasted an epoch could count states twice | fixed |
| [core](core-new-drain-of-a-result-that-never-landed.md) | A read into device memory before a `close` could make a search loop for ever | fixed |
| [service](service-new-restart-leaves-a-caller-waiting.md) | A coordinator that started afresh could leave a caller waiting | fixed |
