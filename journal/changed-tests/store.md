# Changed tests: the job store

Read by a tester (a model) who did not change them.

- The campaign's `--origin`: it had been put on `cancel`, which has no such option, and not on `nightly`. A slip in the harness, now right. No fault, limit or timing changed.
- The campaign's `leftovers`: a worker now keeps its secret and its bookmark by design. Only those two names are passed over, so any file of a job still fails it. As strict.
- The campaign's `results_never_change`: a list leaves out `searched_by`, as it does `levels`. Every answer that is no list is still compared in that key. As strict.
- test_tls.py: copied keys need `found`, which voids the token of 0.1.0, so the tests make a new one. The captures look for the token that is sent, and one still shows that it would be seen. old_store.py still uses each release's own tokens. As strict.
- The two tests of a first start moved to test_founding.py. The first cuts the start at one place and not two, since the order is now fixed. The second also demands a `found` and a greater id. Stricter.
- `test_a_snapshot_does_not_destroy_the_last_sound_copy` also damages etcd's log, or that new source would hide a broken `etcd.kept`. Needed to stay as strict.
- `Store.TheScrubberGoesOnWhereItWasAfterARestart` waits for the repair in place of a trouble, since etcd's log now has a copy. Either needs the scrubber to reach that entry. As strict.
- gate_test.cc, the founding model: its one exception, three copies, is in the new scenario only, and is the open bug of images that no disk has outlived. The old scenarios keep their faults and mutants. Its first-round unit tests no longer check `cold_ms`, whose job the restore of a founding has taken, and test_founding.py checks the ids.
- `Records.KeepTheirStoredForm` **was weakened**: "later formats only add" passes if a later field is renamed or dropped. `Records.KeepEveryFieldOfFormat3` now pins every field.
- old_store.py expects an empty `searched_by` where the old release gave none. Still an exact comparison.
- The deleted tests of `all_noted`, of a member that sends no length and of a raw `serial` served a rolling upgrade from 0.3.0, which is no longer supported. Stores without notes have two new tests, and a backup of 0.3.0 keeps its own.
- rolling_upgrade.py: old clients now also send `--assumptions`, and the old fabric's version has no default. Stricter.
- test_known_issues.py: both expected failures became ordinary tests.

## With the comparison of forks

Read by a second reader (a model).

- `test_the_later_disks_can_be_put_back` moved to `test_forks.py` unchanged. Its setup awaits the refusal's new words, by design. It now also reads the job from all three first, which is right: the case with one later disk needs that disk to hold it.
- `test_an_old_disk_that_has_served_does_not_outrank_later_ones` was an expected failure. It is stricter now: it allows no `restore` at all, and runs with the note on either kind of disk.
- `job_store_test.cc`: only a callback's signature changed.
- `records_test.cc`: it gained `at_ms`, and still pins every earlier field.
- `reuse_is_as_asked` in the campaign demanded the reuse of a `safe` from before a restore, and now forbids it. All other reuse is demanded as before. This reader made that change.

## The campaign's check of reuse

Read by a further reader (a model), who changed neither the check nor the rule.

- **The rule is right, so the old check was wrong.** A restore may lose the only copy of [a revocation](../bugs/store-new-restore-forgets-a-revoked-worker.md), and the store cannot tell. Reuse could then spread a void `safe`; a search costs only time.
- **The new check is as strict.** It still demands the reuse of every violation, and of every `safe` since the last restore. What it no longer demands, it forbids. No fault, limit, timing or seed changed.
- **Times near a restore cannot make it flake.** `since` is taken while all three coordinators are dead, and they save nothing more until the restore is recorded. It is compared with their own stamps, so only a step of the wall clock could mislead it.
- **Nor can other ends of reuse.** The campaign asks for a restore only with two disks emptied, so it is always needed. It founds only before its first job. A lost entry would fail this check, but no fault of the campaign may cause one.

## A disk starts only on its own tether

These changed with [that rule](../bugs/store-new-disk-returns-after-an-older-image.md), and still need a second reader.

- The coordinator that crashed first must now stay out until `rejoin`. The promise is weaker by design.
- In the two tests of a disk that returns after an image, `rejoin` starts the image, since workers no longer do. Their last checks are the same.
- The flaw `kCoversWithoutCatchingUp` went with its rule. The 20,000 seeds no longer find `kPartnerForgetsEnds`, so a scripted history must lose a job with it, and none without.

A second reader (a model) read these diffs and ran nothing: the old tests needed a start on a peer's tether, which lost jobs, so they had become wrong, and the new ones keep their last checks.
Two things are weaker: the coordinator that crashed first now needs an operator, which `docs/known-issues.md` does not list, and one scripted history finds `kPartnerForgetsEnds` where the seeds did.
Issue 39's row (one is away, then another crashes and restarts) is still tested with no operator by the unchanged `test_two_restart_in_every_way_while_the_third_is_away`, and its 20 s by the campaign's `restart_with_no_operator`; both let the pair settle before the crash.

`seed_that_loses` drew twice in one call's arguments, so its histories depended on the compiler. Under g++ the sound rules lost nothing either, but 20,000 seeds missed two of the five flaws. The draws now have the order in which the test was written. So those two flaws are found only rarely, and want histories of their own.

## The fault `restore` waits for three ready coordinators after its claim

Seed 11 of [the last campaign](../closing-check.md#the-last-campaign) killed the whole cluster, and 40 ms after the restart `restore` killed one coordinator. It then demanded that the other two save a revocation, with no operator.

**No safe system can meet that demand.** Call the victim A. After a kill of every node, only disks remember anything. Let C be cut off, let A and B save a job, as a majority must, and then kill all.
Bring back B and the workers on images from before the job. B and C now see what they saw in seed 11, and if they serve, one old coordinator's disk has lost an acknowledged job.
Trusting the workers' disks would not help, unless [every write that C lacks waited for workers](../witnesses.md#vouching). The campaign's own faults forbid both.

**The harness never meant to ask it.** It waited for three ready coordinators, and then for its claim on them, during which another fault could restart them.
With only `kill: whole cluster` and `store: restore`, three at once, the old harness broke off in the same way at its first try, and the new one held for 14 faults. Both ran the same program.

`restore` now waits once more after its claim, and fails if the three are not ready within the same 120 s. Its other steps and all checks are unchanged. Other faults that spoil a disk may still strike just after a restart.
The accident stays as a fault of its own, `store: one is lost as all return`: one coordinator dies 0.04 to 1 s after the restart and loses its disk, the operator obeys the advice, and no job may be lost. Seven of those held.

A second reader (a model) read the change and found it as strict. A new kind reshuffles the deck, so seeds 7 to 12 no longer deal their old order.

## Cancelled sweeps in the scheduler's tests

Two tests cancel more jobs than the scheduler saves at once. That number rose from 32 to 2,048, so their sweeps grew from 500 jobs to 5,000.
A cancel may now name 30,000 jobs, so the test of its body's limit passes 30,100 values in place of 5,000.
