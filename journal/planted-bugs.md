# The planted bugs, run for 0.5.0

Of 442 bugs, 439 have been caught. The other three change no answer, and have left the table. Bugs that were added later were run only by their authors.

A whole `scripts/plant-bugs` has never fitted the time, since a seed takes about a second. So throwaway drivers planted the same edits, and ran the same programs on the likeliest cases first.

| run | code | caught | checked that the case passes without the bug |
|---|---|---|---|
| first | mostly before the last fixes of sequence numbers, aborts, stretches and overflowing counts | 407 | all but the first 115 or so |
| second, of the 5 that survived and the 30 that were stopped or not run | 066c9e1f | 32 | all |

## The second run

It compiled only the changed file, and linked that ahead of the libraries, which takes about 15 s a bug. Twelve bugs fell to a random variant, by seed 551 at the latest. Nine fell to a litmus test that was there already.
The table now names the litmus tests for each bug that they caught. Whether random variants catch those is not known: most of their runs were stopped after 50 to 270 seeds.

Each of the other eleven needed a variant of about 20 lines, written from the condition's own comment. Ten of those worked at the first try, which was far cheaper than more seeds.

| bug | its file in `tests/litmus` |
|---|---|
| `explicit-start-is-dropped` | `stuck-once-a-time-out-drops-an-atomic` |
| `haste-trusts-its-fair-runs`, `haste-ignores-eager-steps` | `stuck-beside-a-watchdog-that-needs-room` |
| `contested-store-is-eager` | `ownership-binds-other-threads` |
| `errors-early-despite-silence` | `silent-death-between-error-completions` |
| `successes-early-despite-overrun` | `closed-end-succeeds-into-a-full-queue`, by its coverage only: the variant overruns anyway |
| `pull-close-serves-no-result` | `closed-end-lands-a-result-ahead-of-an-atomic` |
| `pulled-accept-shows-doorbell`, `second-close-shows-doorbell` | `doorbell-stays-unseen-after-an-early-look` |
| `late-notice-is-dead` | `srd-notice-arrives-after-its-flush` |
| `poll-is-for-the-last-request` | `first-completion-proves-no-second-result` |

## Three conditions that no answer needs

Each is implied by code elsewhere. They stay, so that a change there cannot lose a run.

| bug | why it changes no answer |
|---|---|
| `joined-recv-orders-loads-late` | A `recv` is put off only if a `post_recv` is its next step. Only under `arm` are there old values, and there a barrier comes between the two. `arm-old-value-outlasts-a-post-recv.ring` has the run that would be lost. |
| `form-turns-a-sorted-queue` | A turn that moves a phase ends by forgetting dead values, which sorts the queue again. The audit of a ring with two positions in one `srd` queue passes with the bug. |
| `part-excuses-abort` | A plain `abort` joins its thread with every queue pair that is reset, and so with whoever resets it. An end of another part is then never reset, so a dead adapter leaves it in error in the whole too. A named `abort` looks only at the queue pairs that it joins. |

## Conditions that had no planted bug

| condition | what is known |
|---|---|
| no marks beside crashes | It is needed, and now has `marks-ignore-crashes`, which `reader-can-be-later-than-a-crash.ring` catches. |
| no early writes beside atomics that pass | It is implied. Atomics pass only under `placement = any`, which has no early writes. |
| the gap of marks for pauses; holding back a `settle`; an add under the reader's own store | `--mark-edges` caught no bug in these, and nor did one variant written for the last. Whether they are needed is not known. |
| the fallback of the cache of cut states | Nothing was tried. |
