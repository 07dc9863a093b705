# The documents of 0.6.0 against the promises of 0.5.0

A model that read 0.5.0 listed its promises, and 25 places where its documents disagreed with the brief (W) or with each other (X). A tester (a model) held the manual against that list, and found about 20 promises in weaker words.
Another model, which wrote none of the fixes, then read every change to `docs/` since 0.5.0, and settled each. That was a check of the words. Whether the program keeps a promise is the business of the tests and of [the bugs](bugs/README.md).

A promise that is not named here has its old words, or stronger ones. *Restored* means that the manual has the promise again, and the README's known issues have the bug that breaks it. That is no fix.

## Promises that had become weaker

| | 0.5.0 promised | state | reason, or the open bug |
|---|---|---|---|
| J10, J11 | Damage that leaves one sound copy is repaired, and other damage costs only its item. | Restored | [Damage to etcd's own files](bugs/050-new-damaged-logs-lose-the-store.md) |
| J13 | A command that has seen more than the disks stops them from serving. | Restored | [Not once its `cluster.json` has moved](bugs/050-43-new-hosts-orphan-bookmarks.md) |
| J15 | `restore` does nothing to a cluster that works. | **Changed**, for a stopped one | Three sound disks after a power cut are the same as [three old images](bugs/050-new-restore-on-three-images.md), on which `restore` must void the tokens. Only the operator's word tells them apart. No job is lost. |
| J18 | A worker's revocation outlasts a founding, if any copy is left. | Restored | [Not under a new key](bugs/050-45-new-key-discards-revocations.md). That entry shows that what is left cannot be kept. |
| A6 | `method` depends only on the variant. | **Changed**: and on its limits | See X2. |
| A7 | An unstated bound decides no `safe` and no `stuck`. | Kept | The manual only adds a caveat, for [a hang that more receives end](bugs/050-new-silent-lack-of-receives.md). To call that `stuck` would break this very promise. |
| A7 | It is raised as far as needed. | Restored | [Two stop at 255](bugs/050-new-two-bounds-stop-at-255.md) |
| A8 | A proof holds for any size of the bounds that it does not name. | **Cannot be kept** | See X3. |
| A10, B15 | A breadth-first trace is minimal. | Kept in words | [Some finished searches cannot show it](bugs/050-new-finished-search-is-not-minimal.md) |
| A11, A4 | A violation always has the same trace, that of `check`. | Kept in words | [A leap](bugs/050-62-reboot-in-the-walk-back.md) may give another shortest one, but only where 0.5.0 gave none. The README says so. |
| A16 | The limit on depth is 100,000 by default. | **Changed**: a proof is not bound by the default | A proof has no depth, in 0.5.0 too. To bind it would rule out every proof, and turn the true `safe` of each long ring into `incomplete`. |
| A20 | Coverage is exact, or says that it is not. | Restored | [Some stays unconfirmed](bugs/050-new-unconfirmed-finish-passes.md). 0.5.0 counted it as reached. |
| L3 | A plain `abort` is excused only if no error is the protocol's own. | **Changed**: only its own ring's errors count | Another ring's error cannot have led to it, and [gave false violations](bugs/050-k5-correct-aborts-need-a-word.md). Nor does another ring's fault excuse it any longer. |
| L4 | A failover that could never work does not pass. | Restored | See W4. |
| L5 | An `abort` that a run can put off hides no hang. | Stronger | It now holds for processes too. Only a user who writes `fair abort` waives it. |
| L6 | A dead ring is `stuck` beside a live one. | Kept in words | [A routine's parameter that nothing sets](bugs/050-22-switched-off-lane-is-a-goal.md). This is worse than 0.5.0. [An optional shutdown](bugs/050-new-optional-end-hides-a-dead-lane.md) can hide it too, as in 0.5.0. |
| L12 | A variant may have 256 threads. | Restored | [Only 60 of a host may `revoke`](bugs/050-new-only-60-threads-may-revoke.md). This is worse than 0.5.0. |
| F1, B3 | The model has exactly the runs of hardware, but for a list. | Kept in words | The list is longer, since 0.5.0 left the same runs out unsaid: [dead adapters](bugs/050-k6-runs-that-the-model-lacks.md), [accepted reads](bugs/050-new-accepted-read-is-never-denied.md). |
| F4 | No write of its own queue pair falls within an atomic. | Restored | [One can after a fresh reset](bugs/050-12-fresh-connection-keeps-order.md). This is worse than 0.5.0. |
| T2 | A fault ends a job only after 24 hours. | Restored | See W1. |
| T15 | Every job is tried at once. | Kept in words | [Not beside 16 searches for starvation on each worker](bugs/050-new-long-conclusions-shut-out-trials.md) |
| T16 | `max_time` ends a job that has had workers for that long. | **Changed**: it counts processor time | By the clock, [a pause made a night pass over a violation](bugs/050-81-pause-makes-a-night-pass.md), which the brief forbids. Three fixes that kept the clock failed. `finish_by` still gives a deadline. |
| T16 | `finish_by` ends a job. | **Changed**: a past one does not bind a voided job | Such a job [would never run again](bugs/050-54-voided-job-past-finish-by.md), though a revocation promises that it does. |
| C4 | A misspelt `// expect` line is an error. | Kept | [Fixed](bugs/050-new-test-skips-misspelt-expect-lines.md), as far as a slip can be told from prose. |
| C7 | `nightly` replaces only the jobs of its own origin. | Stronger | The folder is now part of an origin. [Outside a checkout](bugs/050-new-one-origin-for-two-manifests.md), two projects can still share one, as in 0.5.0. |
| S3 | A read-only token allows only `GET` and `/wait`. | **Changed**: also `/revoked` | See X13. |
| O4 | An upgrade goes on without the last old coordinator only if it is away. | **Changed**: or not ready | Otherwise [one hung etcd stops all jobs](bugs/050-new-hung-older-coordinator-stops-jobs.md), which breaks the main promise of an upgrade. |
| O5 | The known issues list what is still wrong. | Restored | The 255 places, traces that are not minimal, and searches that do not end had moved to the guide. The README has them again. |
| O6 | A copy of a worker's folder gets another id. | Kept in words | [A clone that is named late keeps it](bugs/050-new-renamed-host.md). That is worse than 0.5.0, and the price of keeping a renamed machine revoked. |

## Contradictions with the brief

The brief stands in each.

| | the documents said | state | reason, or the open bug |
|---|---|---|---|
| W1 | Faults can turn a verdict into `incomplete`. | Narrower, and open | [Three rules end a job early](bugs/050-new-faults-end-a-job-before-24-hours.md), and see W2. |
| W2 | A violation can end with no trace. | Narrower, and open | [A lost waypoint](bugs/050-62-reboot-in-the-walk-back.md), or [a trace of over 512 MiB](bugs/jobs-17-trace-too-large-to-replay.md). |
| W2 | An early trace can be replaced by a deeper one, of another violation. | No contradiction | A job has one trace, and the brief wants the shortest. The verdict is never lost. The depth can rise only where it counts smaller steps. |
| W3 | A trace is `minimal` though a stray gives a shorter one. | Fixed | [Bug 26](bugs/050-26-minimal-ignores-strays.md) |
| W3 | A finished search can give `minimal` false. | Open | [Its entry](bugs/050-new-finished-search-is-not-minimal.md) |
| W4 | A plain `abort` excuses a broken standby. | Narrower, and open | [Five exceptions](bugs/050-01-plain-abort-excuses-dead-standby.md), and [standbys that pass for lanes](bugs/050-new-exceptions-hide-four-standbys.md). |
| W4 | A lane without its own goal is not judged. | Fixed, where an `abort` excused it | See X8. One goal for several lanes still asks only that one of them lives, since that is what the variant says. |
| W5 | Two running coordinators can refuse jobs. | Open | [Bug 51](bugs/050-51-two-running-coordinators.md) shows that four cases cannot be kept without losing an acknowledged job. Three others have no such argument. |
| W6 | Disks that went back in time serve without acknowledged jobs. | Cannot be kept, with no witness | [The proof](bugs/store-new-images-that-no-disk-has-outlived.md) |
| W7 | Some variants take hours, or do not end. | Open, and the README says so | [Compiling](bugs/core-15-compiling-has-no-limit.md), [searching](bugs/core-16-searches-that-do-not-end.md) |
| W8 | Some searches are not partitioned by hash. | Open, and the README now says so | [Its entry](bugs/050-new-searches-without-partitions.md) |
| W9 | No night of the brief's size has run. | Open, and the README says so | [Its entry](bugs/cluster-13-no-checked-run-at-full-scale.md). The figures from many machines name their release. |

## Contradictions among the documents

| | between | settled for | reason, or the open bug |
|---|---|---|---|
| X1 | `incomplete` only after 24 hours, or sooner | The stronger | See W1. |
| X2 | `method` depends only on the variant, or a stated depth rules out proofs | **The weaker** | A proof has no depth. So a job that must stop at a depth cannot use one, and to use it anyway was [bug 33](bugs/050-33-stated-depth-is-ignored.md). The brief asks only that faults change nothing, which holds. Of two stated limits, the higher no longer loses a verdict, but to state one at all still can. |
| X3 | A proof holds for any size, or for any larger one | **The weaker** | [Less room is another variant](bugs/050-k35-proof-holds-for-any-size.md), which can truly break. The brief speaks only of the stated bounds. |
| X4 | `token --revoke` voids tokens, or also a worker | The stronger | [Fixed](bugs/050-k15-token-revokes-worker.md) |
| X5 | Commands are upgraded first, or last | Last | [Fixed](bugs/050-k36-order-of-an-upgrade.md). [An old `wait`](bugs/050-new-six-slips-of-the-tools.md) meanwhile exits with 2 for a new violation. |
| X6 | `minimal` rules out every shorter trace, or not those with strays | The stronger | Fixed; see W3. |
| X7 | A failover that never works is caught, or not | The stronger | See W4. The changelog calls it fixed only in part. |
| X8 | A live lane's `abort` is no way out for a dead one, or can be | The stronger | The rule on attempts is gone. `progress-of-one-lane-puts-an-abort-off.ring` shows it. |
| X9 | With no fault, work is lost in five cases, or more | The stronger | [A proof](bugs/050-75-proof-is-searched-again.md), [a part](bugs/jobs-new-part-is-searched-again.md), [a stretch](bugs/jobs-new-member-stalls-with-no-fault.md) |
| X10 | Six limits on time and memory hold, or are passed | The stronger | [20 s](bugs/store-new-large-stores.md), [2 s](bugs/service-new-large-submissions-starve-others.md), [`--memory`](bugs/050-k19-worker-passes-memory.md), [4 GiB](bugs/service-new-full-store-leaves-no-memory.md), [30 s](bugs/050-k26-loss-costs-over-30-s.md), and see W7. |
| X11 | Two coordinators serve 5 s after a crash, or not always | The stronger | See W5. |
| X12 | `--exhaustive` takes no shortcut, or keeps some | **The weaker** | It is the brief's breadth-first mode, which must only keep the least depth. With no shortcut it would be `--literal`, which runs on one machine, and the jobs that use it would lose their verdicts. [The help was wrong](bugs/050-k34-exhaustive-has-shortcuts.md). |
| X13 | A read-only token only reads, or also calls `/revoked` | **The weaker** | A revocation is to be saved again as soon as anyone shows it, and a reader may have the last copy. It can hand back only a list that the cluster has signed. |
| X14 | `unplaced` goes to 16,384, or to 4,096 | Both are true | The first is what a variant may state, and the second how far a default below that is raised. |
| X14 | Each variant within the limits is accepted, or not | The stronger | [A thread of over 25,000 steps](bugs/core-15-compiling-has-no-limit.md) |
| X15 | A bound is raised as needed, or to 255 | The stronger | See A7. |
| X16 | A job waits for a machine that it needs, or not for a replaced one | The stronger | [Fixed](bugs/050-65-added-worker-ends-a-waiting-job.md), but for spot machines; see W1. |

## Exceptions that are gone

- A violation that needs no stray may have a shorter one, and a `replay --on` may pass on one run.
- A plain `abort` may give up after one fault, and the rules on attempts and chores.
- `worker.key` lets its holder run code on other workers, or feed a group unnamed.
- `token --revoke` also revokes a worker, and the dashboard keeps no bookmark.
- A stated `depth` bounds the receives, and each weakening has its own `max_time`.

## A second reading

A second reader (a model) asked of each promise that stays changed whether it is shown that it cannot be kept.

| promise | shown? |
|---|---|
| J15 | For a stopped cluster. That a `restore` beside two working coordinators can take effect later is [an open bug](bugs/050-new-restore-on-three-images.md). |
| A8, X3 | Yes, by a counterexample. |
| T16 for `finish_by`, O4, S3 and X13 | As conflicts with other promises: J17, that an upgrade takes jobs throughout, and J18. |
| A6, X2 | For a stated `--max-depth`. The manual speaks of all limits. |
| A16, L3, T16 for `max_time`, X12 | No. The arguments show that to keep them would do harm or cost much, not that it cannot be done. These are weaker by choice. |
