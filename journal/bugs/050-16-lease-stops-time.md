# A lease that nobody stops held a longer timer back for ever

State: partly fixed; the rest: open

Found by a tester with protocols from the field (a model). A leader that forgot to step down was `safe`, since its standby could never take over.

**Cause.** A timer waited for a `stop` that no thread could still run.

**Fix.** A timer holds nothing back once each of its holders has left it: by ending, by waiting with no `stop` or `expired` ahead, or by looping or polling with no `stop` ahead. The first fix counted only loops with no exit, until a tester of the fix (a model) hid the bug behind an `abort`. Another hid it in a loop that could renew the lease, so a loop that can go round with no `start` now counts as a wait, unless it is a `for`. Steps at those places are explicit.

**Cost.** None without `outlasts`.

**Test.** `tests/litmus/timer-that-is-left-running-holds-nothing-back.ring`, which fails on 0.5.0.

**The rest.** The code cannot tell whether a wait ahead of a `stop` or a renewal ever ends, and a tester of the fix (a model) hid the bug behind a `poll` that never returns. The runs now decide that.
A variant with `outlasts` gets one more process, the *clock*, which waits until nothing holds a longer timer back. So the search for hangs finds each state in which time has stopped, and the variant is `stuck`.
The verdict is not the violation that would follow the expiry: whether a wait ends is no property of one state, so no step can depend on it.
A first clock was content once the longer timer had been stopped, which let an heir that may cancel hide the bug.
With that net beneath it, the reading of the code no longer takes a `while` that counts for a wait, which gave a false violation.

The clock can double the states of a variant with one longer timer, and adds a step to its traces of hangs and of `final`. No example or benchmark has `outlasts`.
The test is `tests/litmus/timer-that-is-held-back-for-ever-is-stuck.ring`.

**Options.** Letting go as soon as no `stop` can follow would blame a holder that steps down and ends. `timer-outlasts-an-earlier-one.ring` with `STOPS=0` is one. It expected `stuck`, and is now `safe`.

**A tester of the clock** (a model) found four gaps. The cost of mending three was not measured:

- A `while` that added to a variable was taken to end, though it might also reset it. That made a new false `safe`. Now all that sets the variable in the loop must move it one way, by more than 0 (`timer-is-left-by-a-spin-whose-count-never-ends.ring`).
- If every host could crash, so could every clock. The timer's host then has a second clock, which each crash starts (`timer-is-watched-though-every-host-crashes.ring`).
- An `expired` that a parameter switched off still got a clock.

**The fourth.** Any thread's excused `abort`, or a false `assume`, was a way out for the clock too, so what follows the expiry went unchecked.
In the runs that judge `stuck`, such an end now waits while a clock is held up. The variant's own runs are as before, so no other violation can be lost.

Two ends still count. One is the holder's own: its margin covers the way there, and the run ends before the expiry. The other is an assumption straight after an `any`, which only narrows its values. We first excused those with no wait or loop before them, but the rewriting test showed that a `for` of one round then changed the verdict.

| option | why not |
|---|---|
| The end waits in every run. | A fair goal could starve behind an `abort` that is only now and then enabled, and traces of aborts would get longer. |
| A holder at an `abort` has left its timer. | The clock's end would be real progress, which hides a holder that can idle beside that `abort`. |
| The end waits until all other holders have let go. | With several leases and a timer that is restarted for ever, a holder's own `abort` would look shunned. |

A first version was missed by the fast engine, whose shortcut for a thread at an avoidable end tried that end outside the runs that judge `stuck`. The search in literal steps that precedes a `safe` caught it.

**Its cost.** One bit of state, and an `abort` or `assume` is a step of its own, in variants with `outlasts` only. Time was not measured. A holder that waits, with no arm for its lease, for a thread that an `assume` can cut off is now `stuck`, though that assumption may only be meant to bound a loop.

**Its test.** `tests/litmus/end-of-a-run-hides-no-held-timer.ring`, of which three rows were `safe`. On 210 random variants of it, the default, exhaustive and literal searches agreed, but for one in which the literal search passed its limit.

**An optional release.** A tester who read the rules (a model) showed a leader that never looks at its lease, and steps down when an operator says so, which may be never. The clock asks only that a release stays possible, so that was `safe`.
A first fix forced each other thread to take its shortest always open arm. It missed an `any` in a loop, an arm that state keeps open and an idle arm that is longer than the release. A tester of the clock (a model) also showed a new false `safe`: the forced arm could be the one that makes the holder abort, which removed the fair cycle. That fix is deleted.

Now the release must come in every fair run. Each pair of timers is a goal of the search for fair cycles, which a step lacks while the shorter holds the longer back from a clock, and the verdict is `starved`. Neither engine changes, and fabric 5 has no clock, so its traces replay as before.
Plain fairness would blame a holder that prefers work to its `expired` arm, or that needs a contested lock to step down. So while a clock is held up, both are debts. An arm that is tried and does not let go, or whose other condition is false, excuses nothing.

| option | why not |
|---|---|
| A holder has left its lease at each wait with no `expired` on it. | Not built. A correct holder that waits for a sure answer would fail, as the `ANSWERS=true` rows of `timer-that-is-held-back-for-ever-is-stuck.ring` do. |
| Excuse each cycle that passes an `expired` arm. | Not built. It would pass a holder that sees the expiry and goes on. |

The same tester hid a false assumption behind an unrelated `any`. An assumption now narrows a pick only if a test of the picked value leads to it.

**Its cost.** Each `safe` with an awaited `outlasts` also needs the search for cycles, which has one core and literal states.
A holder whose way to its `stop` can lose a race for ever, as in a retried `compare_swap`, is `starved`. So is `await (has_notice(q) || expired(lease))` in a loop that serves for as long as notices come.

**Its tests.** `timer-holder-counts-on-no-optional-arm.ring`, whose rows expected `stuck` under the first fix, `timer-holder-gets-its-turn.ring`, and the row `PICKS_IDLY` of `end-of-a-run-hides-no-held-timer.ring`.

**A budget.** A tester of that fix (a model) found that one correct lease made quick proofs take minutes or end `incomplete`.
Where no goal is `fair`, the search for cycles now has a fixed budget of states and of counted bytes. If it is undecided and has found no cycle, the verdict stays `safe`, with a caveat and a phrase in `Assumes`.

| processor seconds, one run each on a busy machine | no search for cycles | no budget (the tester's runs) | budget |
|---|---|---|---|
| `ghost-write-after-failover.ring`, `FIXED=1 WRITES=100` | 0.4 | 91, `incomplete` | 1.4 |
| `striped-flush.ring` beside the manual's lease | 0.3 | 337, `incomplete` | 1.3 |
| a ring under a lease, 128 messages in 16 slots | 3.4 | 155, `incomplete` | 6.1 |

The first two peaked at 90 MB. Skipping the search where the holder's code surely lets go was not built, for want of time to prove it sound.
The test is `test_a_lease_with_too_many_cycles_is_safe_with_a_caveat`.

The tester also hid a false assumption behind an `if` on a pick, whose sides had joined again. Now just one side of that test may lead to the assumption. A first version still passed one that follows an assumption on the pick. The tests are the rows `CLAMPS` and `NARROWS` of `end-of-a-run-hides-no-held-timer.ring`.

**What is left.** It has an expected failure in `tests/known_issues`.

- Five plausible holders are `starved`. Four need an arm of their own for `expired(lease)`: one with an arm for a watchdog's flag, one whose time-out is `when (true)`, one that tests its lease on a periodic timer, and one with `await (work || expired(lease))`.
  The fifth waits after its expiry for a worker that is busy again and again. That arm breaks it, and what mends it is that the worker waits while it is barred. No one step serves all five, so the message names none.
  We weighed making more arms a debt, and built nothing. `when (true)` as a time-out has the text of the optional release above. A debt for each arm that reads a flag or another timer would pass a leader that never looks at its lease, and may serve its work for ever.

**A tester of the budget** (a model) found two flaws in that change. A correct variant is `stuck` if its `assume` tests a pick by way of a routine or a flag, since only copies of the value count.
We counted each assignment that a test of the pick decides on too (606ca0e3), and undid that: the set of picked variables is one for the whole thread, so a further tester (a model) got nine broken variants to pass.
And `replay` passed a `starved` trace on a size past the budget, and a `stuck` one. Both went with the budget.
It also showed two false `safe`s, `assume(n == 1 && ok)` and `if (n == 1) { n = any(0, 1); } assume(ok);`. [The state now decides](050-new-assumption-with-a-load-holds-a-lease.md) all of these.

**The budget is gone** wherever it decided anything. Beyond it, a holder that a fair run kept from its `stop` was a false `safe` with a caveat, and `replay` passed that holder's traces.
A reader of the code (a model) also saw that a cycle from before a raise of a default bound was forgotten if the next round passed the budget. We reproduced that in `judge_cycles`, but not by a command, since a job has mostly raised such a bound before.

A `safe` now needs the whole search, or a proof from the code that each holder lets go (`src/job/letting_go.cc`). The proof leans on the job's own search: it shows that a starved holder would also be `stuck`. The caveat and `coverage.lacks_cycles` are deleted.

| option | why not |
|---|---|
| Only drop the budget. | That was the first fix, which made quick proofs `incomplete`. |
| Read only the holder's code. | Not built. Each `poll` and post is a wait, so it would prove no ring. |
| Search only the threads that can affect the holder. | Not built. A ring under its lease is one such group. |
| Skip the search after a proof. | Within the old budget the search still checks the proof, so no variant that it caught before can pass now. |

| processor seconds, one run each on a busy machine | budget | proof |
|---|---|---|
| `ghost-write-after-failover.ring`, `FIXED=1 WRITES=100` | 1.4, caveat | 1.2 |
| a ring under a lease, 128 messages in 16 slots | 6.1, caveat | 5.3 |
| `striped-flush.ring` beside the manual's lease | 1.1, caveat | 0.7 |
| an optional release beside three lanes | a false `safe` | 5.2, `starved` |

The first two figures for the budget are those from above. The proof also succeeds for every example beside the manual's lease.
It succeeded for 5,272 of 9,000 random variants with leases. A search of 8,000 states found a cycle in 1,071 of those. A check called 1,031 of them `stuck` or otherwise broken, 37 `incomplete` and none `starved`. In the other 3, the cycle waited at a default bound, which the job raises.

**Its cost.** A correct variant that the proof misses needs the whole search, on one core, and can be `incomplete` where it was `safe` with the caveat.
The proof misses a holder that waits for an endless thread or shares a send queue with one, that tests `quiet()` beside one, or that waits for `settle` or `drained` while its peer keeps writing. It also misses an endless holder whose lease itself outlasts a timer, and two leases under one grace if a holder can `abort`. Of 300 random variants that it missed, 101 were `safe` by the search, many of them in odd shapes.
Of 164 missed variants that the budget had passed within 3 s, 2 are now `starved`, 158 still `safe`, and 4 had no verdict after 20 s.

**Its tests.** `tests/job/letting_go_test.cc`, `test_a_lease_with_too_many_cycles_is_safe_by_its_code` and `test_a_held_lease_is_found_in_a_large_variant_and_fails_its_replay`. The last two [replace older ones](../changed-tests/leases-past-the-budget.md).

**A tester of the proof** (a model) found no false `safe` in 254 starved variants that were padded past the budget, of which 94 hit that tester's limit of 3 s. But an endless ring that never touched the lease defeated the proof in two ways:

- Each thread with an `any` and an `assume` counted as one that the holder waits for, since that assumption was a way out. Now the state before the pick is judged too. A thread that cannot affect the holder leaves it as `stuck` in that state, so the rule is deleted.
- A `revoke` counted as a wait for every thread. It waits for accepted words and atomics, and no rule that places those waits for a thread. Only later words of the same queue can put them off, so just the users of that queue count.

| the tester's variant, one run each on one core of a busy machine | before (the tester's runs) | now |
|---|---|---|
| a ring whose producer assumes, in 1 GiB | `incomplete` after 59 s | `safe` in 5 s |
| a ring of 6 slots beside a holder that revokes | no verdict after 170 s | `safe` in 12 s |

While we read those rules, we found **a false `safe` of the proof**. A `write` with an `imm` that waits for a receive is also ended by a denial, so a holder could count on another thread's optional `revoke`. Beside an endless ring, that passed. Those who can change such a request's key now count too.
Each of the three changes has a row in `tests/job/letting_go_test.cc`.

We ran the 9,000 random variants again, and 4,000 more with picks and revocations. The proof succeeded for 7,612, of which 649 are new, and a search of 8,000 states found a cycle in 1,406 of them.
A check of 2 to 4 s called 1,345 of those `stuck` or otherwise broken, 58 `incomplete` and none `starved`. The other 3 are those from above. The random variants did not show the false `safe`.

**Left.** `quiet()` still counts every thread, since an endless ring can keep it false in a fair run. We did not narrow `settle` and `drained`: we have no argument yet that a peer's endless writes cannot put them off.
No arm helps such a holder. The variant needs a smaller size, or the time and memory for the whole search. The first line of that `incomplete` names no lease.
