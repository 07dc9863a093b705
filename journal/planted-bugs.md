# The planted bugs, run for 0.5.0

The table had 442 bugs, and 407 were caught. Those are all that this page does not name.

A whole `scripts/plant-bugs` did not fit the time: some tests take over a second a seed. So a throwaway driver planted the same edits in a build with little optimisation, and ran the same programs.
It tried the likeliest litmus files first, and stopped a test after 100 s, or 420 s in a second try. Most ran on the code before the last fixes of sequence numbers, aborts, stretches and overflowing counts, and bugs that were added afterwards were not run.
For the first 115 or so it did not check that the seed passes without the bug.

## Survived

- `explicit-start-is-dropped`
- `joined-recv-orders-loads-late`
- `haste-trusts-its-fair-runs`
- `form-turns-a-sorted-queue`
- `part-excuses-abort`

`part-excuses-abort` is probably harmless now, since an `abort` joins its thread with each queue pair that can be reset and could excuse it. That is not proved, so the condition stays. The others were not looked into.
`part-hides-a-mistake` survived too, since a mistaken `close` now shows in another way. A new test, in which the other part misses a receive, catches it.

## Stopped before a catch or the last seed

- `defer-any-path`
- `pulled-accept-shows-doorbell`
- `pull-close-serves-no-result`
- `second-close-shows-doorbell`
- `buffered-post-keeps-no-place`
- `stale-packets-all-vanish`
- `load-fence-does-nothing`
- `answer-keeps-the-fence`
- `denial-passes-acknowledgements`
- `device-word-passes-itself`
- `strict-write-pushes-nothing`
- `post-recv-outlives-error`
- `abort-gives-up-every-goal`
- `persistent-words-are-pulled`
- `persistent-flushes-are-pulled`
- `crash-pulls-no-service`
- `crash-pulls-no-fetch`
- `shared-post-eager`
- `shared-poll-is-eager`
- `notice-is-never-passed`
- `contested-store-is-eager`
- `poll-is-for-the-last-request`
- `errors-early-despite-a-test`
- `errors-early-despite-silence`
- `successes-early-despite-overrun`
- `successes-early-despite-srd`
- `late-read-is-never-denied`
- `reset-drops-new-packets`

## Not run

- `haste-ignores-eager-steps`
- `late-notice-is-dead`

## Conditions without a planted bug

`--mark-edges` aims at five conditions of marks that had none. It caught no bug in these, so the table has none for them: the gap for crashes, the gap for pauses, an add under the reader's own store, holding back a `settle`. Whether they are needed is not known.
Nothing was tried for early writes beside atomics that pass, or for the fallback of the cache of cut states.
