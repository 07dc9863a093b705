# More false `safe`s may hide in the reductions

State: partly fixed; the rest: open

Found by a reading of the journal and the documents (a model).

Testing of 0.3.0 stopped while it was still finding false `safe`s in the search's shortcuts, and testers have since found more.

**What was done.** Each rule was [read beside its argument](verdicts-new-audit-of-reductions.md), comparisons that had been loosened are [strict again](core-20-loosened-comparisons.md), and every `safe` now
survives a [short literal search](verdicts-second-search.md).

**What is left.** That search sees only the start of a large variant. Random variants are small, so code for large sizes is barely compared. No test is expected to fail, since no such variant is known.

## Planted bugs

Each of the first 222 in tests/mutants/bugs.toml has at some time been caught by the tests that it names. That was not one run on one commit. The table had 215: 86 were caught on 3abb462, and 117 on 2999b4d.
To save time, seeds of `compare_variants` that took over a second were passed over in the second run. The other twelve follow. None showed a wrong answer in the product.

| Survivor | Why | Now |
|---|---|---|
| `form-way-in-doubt` | A hang behind one test in doubt is found once its case is split. It takes two. | `Forms.TakeNoStepInDoubtAsAWay` |
| `form-knows-what-was-delivered` | Its variant raised an alarm with the right message too. | The test has a variant that is proved with the right one. |
| `close-comes-before-link-failure` | Its test looked at coverage, which the rests now give. | The test looks for a successor whose path has failed. |
| `defer-closed-arm-polls`, `defer-closed-unsignaled`, `guard-closes-behind-its-test` | Since e028a3d, each rest after a time-out is judged, before any poll. Polls that commute with the other arms change no hang. No variant that we tried gets another verdict. | The condition stays as a second guard. `PulledRules.NoPollIsDeferredThatClosesItsArmBeforeAnError` tests the rule itself. |
| `defer-queue-is-shared` | No random event loop caught it. | The litmus test `poll-of-an-event-loop-makes-room-for-another-thread` |
| `late-notice-is-dead` | Neither the random variants nor a litmus test caught it. | The litmus test `srd-notice-arrives-after-its-sender-has-closed` |
| `outrun-counter-falls` | The edit was wrong: a negative addend overflowed the next test, which then refused it. | The edit is mended. |
| `result-not-repeated` | The simulator catches it. With `--answers-only` the scheduler's breaking of deadlocks masks it. | It names only the simulator. |
| `parts-share-one-fault` | Harmless. A part has no `assume` or `progress`, and may not abort without a fault, so a safe one finishes without any. `finish_together` is needless, and can only send a job back to the whole. | Replaced by `part-puts-off-an-abort`. |
| `shared-completions-commute` | Harmless by argument, after 1,600 seeds and 96 variants aimed at it. A shared queue keeps no order between ends. Two polls clash by their ends. Two steps that fill it overrun in either order, and one that overruns before a poll does so in the state before. | The clash stays. Replaced by `timed-test-commutes`. |

The 86 were run again after the last changes to hasty searches and pulled steps. One had come to survive, `tape-misses-later-users`, and now has `Tape.TellsApartTheLaterEventsOnAWord`. The 117 were not run again.

Seven more are new: two of deferred polls, four of hasty searches and one of parts. `shared-post-eager` is caught only by seed 3,607 of 4,000, so a change to the generator may lose it.

On 16b75b1, 68 of the 225 were planted: all 13 in the files that the last fixes changed, and 55 of the checker's at random. One survives, and no test was found for it: `haste-trusts-its-fair-runs`.
It turns seven undecided litmus cases into decided ones, but changes no verdict there. The likely reason is that every thread of a hasty search may now pause. The guard that it removes stays.

## Random variants

On 16b75b1, with the second search off, 27,256 variants agreed with literal steps and none disagreed: 25,005 from `scripts/compare` and 2,251 from other generators. Another 1,755 reached a limit.
The aim was 100,000, which the time did not allow. `compare_lengths` found no disagreement in 1,964 more.

## Undecided comparisons

A hasty search that is undecided has no verdict, and the comparisons dropped it in silence. `compare_variants` now counts those, and `HastySearches.*` bounds them: at most a sixth of the hasty random event loops, and
under half of the hasty litmus cases. They were 0 of 12 and 7 of 37. Among 400 mutants of `--triggers`, two of whose originals are hangs behind an `abort`, they were 18 of 64.
