# More false `safe`s may hide in the reductions

State: partly fixed

Found by a reading of the journal and the documents (a model).

Testing of 0.3.0 stopped while it was still finding false `safe`s in the search's shortcuts, and testers have since found more.

**What was done.** Each rule was [read beside its argument](verdicts-new-audit-of-reductions.md), comparisons that had been loosened are [strict again](core-20-loosened-comparisons.md), and every `safe` now
survives a [short literal search](verdicts-second-search.md).

**What is left.** That search sees only the start of a large variant. Random variants are small, so code for large sizes is barely compared. No test is expected to fail, since no such variant is known.

## Planted bugs, on 3abb462

All 215 of tests/mutants/bugs.toml apply. There was time for 93, none of them the simulator's: 86 were caught, 6 survived, and one run was cut short. A survivor shows a gap in the tests or
a rule that is no longer needed, and no wrong answer. **None has a test that catches it yet.** Whether they survived on 0.3.0 is not known.

| Bug | Survived | Notes |
|---|---|---|
| `defer-closed-arm-polls`, `defer-closed-unsignaled` | Every litmus case, 600 seeds of `--loops`, and 40 variants aimed at them | Probably harmless since e028a3d judges every rest, which meets the hang before the poll. That is not proved. |
| `shared-completions-commute` | About 1,600 of its 4,000 seeds, and 96 variants aimed at it | Cut short. A shared queue keeps no order between ends, so perhaps only an overrun could tell. |
| `parts-share-one-fault` | `Parts.*` | Its test passes for another reason: an `abort` with no fault is a violation, so neither part is `safe`. |
| `close-comes-before-link-failure` | `PulledRules.*` | Not examined. |
| `form-way-in-doubt`, `form-knows-what-was-delivered` | forms_test | Not examined. |

`differential-litmus` had 600 seeds for 649 cases. It now has enough, and tests/mutants/test_table.py keeps it so.

Caught: `assume-excuses-any-hang`, `assume-keeps-eager-steps`, `assume-keeps-pulled-steps`, `contested-store-is-eager`, `cover-is-never-watched`, `defer-knows-other-counters`, `defer-never-meets`,
`defer-past-a-clash`, `denial-passes-acknowledgements`, `failed-cpu-compare-writes`, `finished-work-excuses-abort`, `first-landing-commutes`, `form-count-strays`, `form-end-never-in-doubt`,
`form-equal-at-least-gap`, `form-final-in-doubt`, `form-fixed-number-turns`, `form-gap-never-in-doubt`, `form-gives-up-at-empty-any`, `form-lowers-a-notice`, `form-lowers-the-length`,
`form-phase-read-freely`, `form-phase-unchecked`, `form-residue-of-open-end`, `form-turns-a-dead-lap-bit`, `form-turns-a-sorted-queue`, `haste-trusts-its-fair-runs`,
`large-number-posted-among-counts`, `large-number-read-as-count`, `late-read-is-never-denied`, `length-short-ones-skipped`, `load-fence-does-nothing`, `oldest-value-never-loaded`,
`only-oldest-atomic-runs`, `outrun-counter-overflows`, `outrun-scalar-skips-an-operand`, `outrun-ticket-has-no-class`, `part-excuses-abort`, `part-misses-end-of-span`, `post-recv-outlives-error`,
`pull-any-two-words-alike`, `pull-close-always-follows`, `pull-close-cuts-nothing`, `pull-cut-history-is-lost`, `pull-death-loses-every-word`, `pull-device-read-accepted-late`,
`pull-explicit-words-are-hidden`, `pull-full-queue-blocks`, `pull-late-packets-all-vanish`, `pull-load-stops-at-first-write`, `pull-loop-has-no-head`, `pull-no-drain-for-a-read`,
`pull-poll-sees-no-time-out`, `pull-pool-never-runs-out`, `pull-post-recv-always-follows`, `pull-race-has-no-doubt`, `pull-reads-clash-with-nothing`, `pull-reset-cuts-no-result`,
`pull-rests-have-no-time-out`, `pull-revoke-cuts-no-accept`, `pull-source-never-changes`, `pull-store-passes-reads`, `pull-time-out-cuts-no-result`, `pull-time-out-cuts-no-service`,
`pull-time-out-fetches-nothing`, `pull-update-holds-up-nothing`, `pull-view-never-comes-back`, `pull-words-arrive-as-posted`, `pull-words-in-posting-order`, `pull-wrong-key-stays-lazy`,
`refused-notice-arrives-late`, `reset-drops-new-packets`, `result-waits-for-completion`, `revoke-commutes`, `source-addresses-wrap`, `spill-is-not-noted`, `stale-packets-keep-order`,
`tables-within-32-bits`, `tape-keeps-half-a-pull`, `tape-misses-a-shape`, `tape-misses-later-users`, `tape-misses-traits`, `ud-post-recv-follows`, `unlike-atomics-in-order`,
`write-commutes-with-load`, `writes-commute`.
