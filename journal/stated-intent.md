# Stated intent

## The problem

0.6.0 told from a variant's code when an `abort` was fair, and which goals, ends and streams were owed. Two rounds of patches ([aborts](when-a-protocol-may-give-up.md), [goals](bugs/050-22-switched-off-lane-is-a-goal.md)) left three kinds of false `safe`, and had begun to trade them for false violations.
Their own record shows why: a sender with credits on a second queue pair has the text of one whose standby is never tried, and a lane that an argument switches off has the text of one whose credit is never granted. No further rule could tell them apart.

## What we chose

Two lines, `may_abort` and `exempt`. The rules and their arguments head `src/language/lowering/may_abort.cc` and `src/language/passes/duties.cc`. This is version 7 of the fabric.

### Giving up

| option | why, or why not |
|---|---|
| A condition on counts of faults | Chosen. Putting a fault off only permits less, so pulled steps lose their rules for mistakes, and parts their joins. |
| A condition on words too | Each such word would have to be pulled before an `abort`. An `assert` before it says the same. |
| One line for the whole variant | It is the usual form. But a receiver that may give up at a death would then excuse its sender, so `in THREAD` narrows it. The advice uses that form. |
| A condition that holds with no fault | Refused. With `RAILS = 1`, `may_abort faults >= RAILS - 1;` would pass everything in silence. `assume(false)` says that openly. |
| A counter for each kind in the state | `faults > 0` would tell a loss from a link failure for ever, where 0.6.0 kept one bit. |
| The least automaton over the counts | Chosen, as the *tally*. `faults > 0` takes one bit, and a line that the budget cannot meet takes none, so its `abort` costs what `assert(false)` does. |

### What is owed

The hard part was a goal whose work really ends.

| option | why, or why not |
|---|---|
| The end of a thread lifts its goal, as before | A consumer that only a shutdown can end then hides its dead lane. |
| Reaching the exemption is a way out if every fair run does | An operator that is a process comes to its shutdown in every fair run, which was one of the false `safe`s. |
| `exempt g when ended(t)` | Not built. Literal steps rest inside a guard that merged steps pass over, so a state with no way out and a living thread can exist in one engine alone. Words have no such gap, since a guard changes none. |
| A line that counts a thread's end as its work | Not built. It is the easiest line to write for a lane with a shutdown, and brings the false `safe` back. |
| Conditions on words, crashes and constants alone | Chosen. Finite work is a process or a stream. The rare goal that runs out sets a word. |

Being stuck used to be stable: whatever followed a stuck state was stuck too, and nearly every reduction rests on that. An exemption on words breaks it.
Such a variant must have each quiet state asked, as a `final` needs too. Crashes and constants keep every reduction but `due-deliveries` on a stream.

| states, with an operator that may stop the ring | `credit-ring`, 4 slots, 12 messages | `cursor-rewind`, 3 slots, 6 messages |
|---|---|---|
| no `exempt` | 597 | 13,201 |
| our first design: no pulled steps | 2,445,927 | 2,817,753 |
| pulled steps, but none that waits for a later state | 1,818 | 204,552 |

The first design landed, since it was plainly sound. The second was wrong at first, in a way that no argument of ours had seen: whether a state is done was taken from the stored state, though a word that is placed on the way to rest can now change it.
Random variants showed that on 19 of their first 230 seeds. The most telling have a process that can never end and is exempt in all but a few states, so the verdict says whether those very states were asked.

Attacks found four more gaps, each now with a test. Ours: a proof over finite runs waited for a deadlock that was exempt, and [an optional end led to an `abort`](bugs/070-optional-end-leads-to-an-abort.md). A reader's (a model): a `progress` in an empty range of arms, or in a routine that nothing calls, made no goal.
We also gave up eager steps under `cpu = arm` for such variants, by argument alone: no variant has shown that they lose a hang.

## What it cost

- **Old traces keep some inference alive.** We expected to skip their `leave` steps. But a trace does not mark them, and their places follow from the old goals, which follow from the old constants. So `old_duties.cc` stays, for replays alone. The rules for `abort` could all go: an old trace that ends in one had no excuse, and an old hang had one for each `abort` within reach.
- A file that picks its goals by parameters needs a line for each that is off.
- A bug that gives up after the same faults as the correct design passes, unless an `assert` or a further kind of fault tells them apart. Four litmus files had such a pair: `abort-that-is-permitted-needs-an-assert`, `abort-after-a-close-that-answers-a-fault` and `abort-after-a-failover-on-a-completion` got an `assert`, and `abort-of-a-receiver-that-lost-data` a link failure.

## Tests that changed

Each litmus file with an `abort` was read, and got the condition that its correct design needs. Those that test hangs give up at their first fault, and their violations are still `stuck`, not `abort`.

| gone | why | its broken design is in |
|---|---|---|
| `abort-after-a-last-drain`, `-after-a-teardown`, `-before-an-unseen-mistake`, `-before-the-teller-sees-the-fault`, `-beside-the-routine-errors-of-a-peer`, `-follows-the-last-error`, `-in-a-timer-that-finds-no-error`, `-names-a-connection`, `-of-a-timer-beside-another-channel`, `-of-a-timer-beside-routine-refusals`, `-of-a-watchdog` | Their violations were correct designs that lacked a name. | They had none. |
| `abort-after-an-orderly-close` | Likewise, but for a send on what it closed. | `abort-on-a-broken-standby`, `BUG=CLOSED` |
| `abort-after-refused-retries`, `-beside-a-second-queue-pair`, and the row `A_HEDGE` | A timer gives up on a standby that refuses, or that is only slow. | `abort-after-more-of-the-same-fault`, `abort-after-a-failover-on-a-completion` |
| `abort-beside-a-queue-pair-with-another-use` | It tested two exceptions. | `tests/cli/test_standbys.py` |
| `crash-excuses-the-streams-that-an-index-selects` | It tested which streams a crash excused. | `standby-that-forgets-to-take-over-owes-its-stream` |
| `tests/cli/test_late_refusals.py`, one test of `chain_test.cc`, six of `parts_test.cc`, seven planted bugs | They tested blame. | `abort-answers-a-refusal-behind-a-time-out`, `AnAbortIsProvedOnlyIfTheWholePermitsIt` |

Some cases that were `safe` are now violations, and were broken all along: three failovers that named only their primary, and each dead lane whose operator is sure to shut it down (`SURE=1` in the three `optional-` files).
