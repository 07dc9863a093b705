# Changed tests of excuses, goals and wraps

Read by a tester (a model) who did not change them.

- `test_giving_up.py`, `progress(work)` for `progress;` in the watchdog and the pulse: outdated by design, and as strict. With a goal of its own the watchdog would be judged for itself at the other lengths. One shared goal is what the two statements meant before, and the test still demands the violation at exactly `MESSAGES=5`.
- `known_issues/test_details.py`, the hang on Arm: now in `test_shortest_hangs.py`, and stricter. It demands `minimal` and a depth within that of literal steps, in eight forms.
- The same file, the watchdog beside a heartbeat: now there too. It states `stores = 2`, which is the default, so that it can also run under `arm`; under the file's own `sc` that changes nothing.
- The same file, the wrap in a routine's `if`: now in `test_statements.py`, and stricter. It also demands the caveat where the run is too short to wrap.

Changed later, and read by a second reader (a model):

- `test_giving_up.py`, the work that one length switches off: its sender was a process that hung, and the watchdog's freedom to give up a `progress` excused that at all lengths but 5. That is now `stuck` at every length. The sender is now a service that shares the watchdog's goal, and the watchdog never reaches its own statement, so only its `abort` can be the way out. The test still demands the violation at exactly `MESSAGES=5`.
  Finding: the old text is `stuck` at 4 too, so it was outdated by design. The new one is `safe` at 4 and 6, so a proof that counted the work would miss 5. As strict.
- `known_issues/test_excuses.py`, the dead ring beside one that may `abort`: now `tests/litmus/progress-beside-an-abort.ring`, with six more cases.
  Finding: the bug is fixed, and the first case demands `stuck` where the old test took any violation. Stricter. No case has [an idle arm in a correct ring](../bugs/verdicts-idle-arm-makes-the-peer-stuck.md).

Changed with [the order of errors](../order-of-errors.md):

- `abort-on-what-another-thread-saw.ring`, with `BROKEN=true WHO=TIMER`: it expected `safe` of a failover that never works, which was a known issue. It now demands the violation, and a new case keeps the working standby `safe`.
  Finding of a second reader (a model): the old line pinned a false `safe`. Stricter.
- `known_issues/test_excuses.py`, the three about the last error: now the first cases of `abort-after-work-on-what-it-closed`, `abort-of-a-watchdog` and `abort-after-an-orderly-close`.
  Finding: each demands the verdict that its expected failure called right, of the same shape. As strict.

Changed with [named aborts](../named-aborts.md), and read by a second reader (a model):

- 38 `safe` cases in 13 files `abort-*.ring` now run with `NAMES=true`: outdated by design. Each file also demands the violation of one of them without names. No case that demanded a violation has lost it.
  Those of `abort-on-what-another-thread-saw.ring` have names too, since its bystander alone would now give the violation.
  Finding: no violation was dropped, but some no longer test what they did. Where the plain `abort` is a violation without the bug, the cases with the bug pass for that reason too: in `abort-after-an-orderly-close`, `-beside-the-routine-errors-of-a-peer`, `-of-a-watchdog`, `-follows-the-last-error` and `-of-a-timer-beside-another-channel`. They tested guesses that are gone, so that is by design. The named cases are as strict.
- `known_issues/test_excuses.py` is now `abort-beside-a-second-queue-pair.ring`. The two false `safe`s are violations as they were written. The two false violations are `safe` only with a name.
  Finding: as strict. It also pins both verdicts without names.
- `test_giving_up.py`: a message names the queue pair, and no longer the thread that saw its error.
  Finding: as strict. Both cases demand `standby`, and the second has a bystander that could be named wrongly.
- `abort-that-a-race-puts-off-is-no-way-out.ring` names `data`. Its signal is a `close` before any fault, which would add a second violation to the hang that it is about.
- `parts_test.cc`, the two parts that each need the one fault: their aborts have names. A plain one now depends on the other's `close`, so that the variant is not split.
  Finding: as strict. It still demands two parts, no proof of the one text and a proof of the other.
- `parts_test.cc`, the mistake of another part: it asserts that there is no split.
  Finding: right. With no parts, `prove_by_parts` says nothing. The test first demands the whole's violation, and each part alone would be `safe`, so any split is wrong. Its twin demands the proof with a name.

The rule asked for was "the last error that its thread saw", with timers judged as before. The second reader agrees with the departure: that rule excuses a broken failover whenever a timer or another thread gives up.
The plain rule is laxer in one way, since a later fault on the same queue pair replaces an error that the thread saw. The run without that fault is searched too. The price is that correct variants with routine errors need names.

## A refusal behind a time-out

Two `expect` lines of `abort-on-a-time-out-ahead-of-a-refusal.ring`, and one expected failure, recorded [a false violation](../bugs/verdicts-refusal-behind-a-time-out.md). `tests/cli/test_late_refusals.py` now demands `safe` of all three.
