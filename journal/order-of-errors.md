# The order of errors

**The problem.** [An `abort` was judged by the last error that its thread saw](blame.md). That gave [two false `safe`s and a false violation](bugs/verdicts-last-error-is-not-always-the-cause.md),
and any fault excused a timer. Two facts were missing: which error led to which, and whether a closed end is being drained or used.

## Which error came first

Each queue pair's error is unseen, a fresh fault, or spent. When any thread first sees the protocol's own error on a fallback, all fresh faults are spent, and a spent fault is news to nobody.
`quiet()` looks at every end, and a timer is not excused while something is spent and nothing is fresh.

| order | verdict |
|---|---|
| In which the aborting thread looked | The old rule. A watchdog chooses it freely. |
| In which the errors arose | Not built. Pulled steps put faults off, so the engines would disagree. |
| Causal, by a taint on words and packets | Not built. It is exact, but costs a bit on each of them. |
| In which any thread first saw them | Taken. A failover follows the sight of its fault, through any chain of helpers, so causes come first. Only steps of threads make this order. |

Errors that have nothing to do with each other are seen in both orders, and one of those spends the fault. So only errors on a *fallback* spend any: a queue pair on which an error, a timer or the news of one makes a thread post.
My first draft counted every refusal there. On paper that blamed an EFA ring whose timer repeats a request while a credit is refused and sent again, so under `srd` a refusal that the thread [can try until it succeeds](bugs/verdicts-new-refused-retries-excuse-a-timer.md) is left out.
A fallback spends nothing unless [a fault that can have led to it](bugs/verdicts-new-timer-is-blamed-for-another-channel.md) is fresh.

Where several threads look, their looks write one order, and so none is eager. What `quiet()` looks at is no dead value. I first missed that of an `srd` refusal which nobody polls,
and the comparison of the engines showed it on `abort-after-more-of-the-same-fault.ring`.

## Drain or work

An end that is closed while nothing is known to be wrong there is *retired*. To drain it shows no error, and new work on it is the protocol's mistake.

| how to tell them apart | verdict |
|---|---|
| By the verb | Linux drains a send queue with a write, and a model as often with a `send`. |
| The thread is bound to abort anyway | A teardown routine also runs where a path is left, or only tells another thread. So it is not needed, but [it is enough](bugs/verdicts-new-drain-is-taken-for-work.md). |
| The code only waits for the error, and does nothing more for one than for success | Taken (`passes/drains.cc`). |

## What no rule can tell

`tests/litmus/abort-after-a-teardown.ring` has no failover: after a fault it says goodbye on `control`, and gives up. That must be `safe`.
Rename `control` to `standby`, and each of its cases is a broken failover, with not another token changed:

| as a teardown | as a failover |
|---|---|
| It lingers for an answer, which need not come. | Nobody listens on the standby, so it only ever times out. |
| It closes the channel behind its goodbye. | It closes the standby too early. |
| A reaper has closed the channel, to make it give up. | Another thread closes the wrong queue pair. |

In none does the fabric refuse anything, or a thread go against its own `close`. Only a required `cover` can say that success was meant.

A second reader (a model) agrees. Each pair is one text, so a rule can only choose which of the two it gets wrong, and to fail the teardown would leave a correct protocol no way to pass.
The same holds the other way round: a goodbye on a channel that the peer had closed *before* the fault, and then a timer, is the text of a failover whose peer closed the standby for no reason. That is a violation, as it already was with a `poll` for the timer.

## Why a timer is judged too

The first plan was that any fault excuses a timer. The second reader holds the change right: with that plan, a standby that can never work turned from a violation into `safe` when its sender stopped polling and set a timer, and real code has that timer.
Its price is that `quiet()` cannot say what it waits for, so [correct protocols can be blamed](bugs/verdicts-new-timer-is-blamed-for-another-channel.md).

## Cost

States:

| variant | before | after |
|---|---|---|
| `nccl-port-failover` | 40,985 | 40,985 |
| `cursor-rewind` | 2,321 | 2,321 |
| `cursor-rewind`, with an adapter's death and 3 messages | 105,872 | 102,750 |
| a model of `rtrs` with two paths | 20,745 | 21,500 |
| the same with three paths and two faults | 1,252,900 | 993,538 |
| the same with two paths, without end | 13,509,760 | 12,812,495 |

## One rule in place of the guesses

This is a design. It is not built, and is checked only on paper.

Every patch above guesses from the code what an `abort` gives up for. [One text can mean two things](#what-no-rule-can-tell), so the guesses cannot all be right. The user must say it, and silence must mean the strict reading. The manual would say:

> `abort(q, ...)` is excused if the latest error of each queue pair that it names came from a fault, and its own end has not been reset since.
> A plain `abort` is excused if a fault has put some end in error, and the protocol has caused no error of its own in the whole run.

### Options

| rule | verdict |
|---|---|
| Counterfactual: it would also abort if the protocol's errors were forgiven | It needs a second fabric, in which a wrong key or a closed end works, and a match between runs. A timer that can fire early aborts there too, and so excuses a broken standby. |
| Success is reachable after the fault | It blames every protocol that has no failover, and passes a standby that a race breaks only sometimes. It needs the whole graph, so no trace shows it. |
| A taint on words and packets | It finds causes, but not intent: a goodbye and a failover both follow from the fault. It also misses news by a receive or by silence. |
| The plain rule alone | A correct protocol with a routine refusal has no way to pass. |
| Names, with today's rule as the default | It keeps all the guesses, and their false `safe`s. |
| Names, with the strict default | Chosen. |

### The state

- Each end has a bit, `struck`. A fault that fails a request or an end sets it on both ends of the pair. A `reset` clears it on its own end only, so a peer that resets first takes no excuse away.
- The run has one bit, `erred`, which is never cleared. It is set by a refusal (under `srd` too), a wrong key, a discard, the use of a connection that the peer has not joined, and a `close` or `reset` of an end that is not struck. Each also clears `struck` on that end.
- A flush, or a time-out because the peer has failed, changes neither.

Only named ends need `struck`. Only a variant with a plain `abort` and a queue pair that the protocol can break needs `erred`. No thread has a bit, and no look writes anything, so polls can be eager again.
A name is picked as in `poll`, so `abort(link[i])` works. To give up for either of two, write two aborts.

A fault that comes after a mistake on the same pair can excuse that run. It hides nothing if the run without that fault aborts too, as it does when the mistake has failed the end.

**Reductions.** To put a fault off excuses less, as today. To put a refusal off would excuse more. So an `abort` must depend on, and pull, each step that can set `erred` or clear a bit that it names, and such a `close` or `reset` is not eager. An unpolled `srd` refusal is no dead value. Each of these needs a planted bug.

### On paper

Each `violation abort` in tests/litmus/abort-*.ring has no fault, or has an error of the protocol, so all stay violations as written. Cases with no such error keep their verdicts, as does `nccl-port-failover`.
So do `on-a-broken-standby`, `on-a-completion-that-must-be-an-error`, `after-more-of-the-same-fault`, `after-a-failover-on-a-completion` and `on-a-connection-that-the-peer-never-joins`, which closes and resets only struck ends.

In 16 files, `safe` cases turn into violations until they have names:

| file, after `abort-` | names | its violations, with the same names |
|---|---|---|
| `after-draining-what-it-closed`, `on-what-another-thread-saw` | `primary, standby` | Stay. |
| `after-a-close-that-answers-a-fault` | `data` | Stay. |
| `after-a-teardown`, `of-a-timer-beside-routine-refusals` | `data` | It has none. |
| `in-a-timer-that-finds-no-error` | `back` | It has none. |
| `after-a-last-drain`, `after-an-orderly-close`, `beside-the-routine-errors-of-a-peer`, `of-a-timer-beside-another-channel` | `data` | Excused. |
| `after-work-on-what-it-closed`, `after-refused-retries` | `primary` | Excused. |
| `before-the-teller-sees-the-fault`, `follows-the-last-error` | `second` | Excused. |
| `of-a-watchdog` | `weak`, or `sibling` | Excused. |
| `of-a-timer-after-a-failover`, with a third path | `primary, third` | They have no third path, and stay plain. |

"Excused" is what those names ask for. Such cases keep the plain `abort`, or name the second queue pair too, and are then violations.

| open bug | plain | with names |
|---|---|---|
| [Endless retries](bugs/verdicts-new-refused-retries-excuse-a-timer.md) | Violation, rightly. | The same with `data, other`. |
| [News by a receive](bugs/verdicts-new-news-by-a-completion-makes-no-fallback.md) | Violation, rightly. | The same with `data, other`. |
| [Another channel](bugs/verdicts-new-timer-is-blamed-for-another-channel.md) | Still a violation. | `safe` with `data`. |
| [A drain's marker](bugs/verdicts-new-drain-is-taken-for-work.md) | Still a violation. | `safe` with `data`. |
| A standby closed too early, or by another thread | Violation, rightly. | The same with both. |
| Nobody listens on the standby | Still `safe`. | Violation with both. |

### What it breaks, and what it leaves

- A correct variant that has an `abort` and closes a healthy end, or meets a routine refusal, becomes a violation. That includes some that follow 0.4.0's manual, and may include `cursor-rewind` with an adapter's death. The upgrade step is to name what the `abort` gives up for. The report should show the protocol's first error, but propose no names: the struck pairs are just those that would excuse a broken failover.
- Too few names excuse a broken standby. The result should list each excused `abort` with its names.
- A timer in its own thread can fire before the sender has tried the standby, or while the receiver is only slow. With both names that is a violation, and a real run. Such a variant names only the primary, and still needs a required `cover`.
- Under `srd`, a routine refusal after a fault on the same pair takes the excuse away, and no name helps. That errs towards a violation.

### To build it

1. Add the names and the two bits to the reference fabric, under a new fabric version, and check the tables above by running them.
2. Add the native twin, the pulls, and names in the random variants. Compare the engines.
3. Take witnesses, fallbacks, sightings, retired ends, drains and retries out of the native engine. The passes and the reference fabric keep them only if a release has written traces under them.
4. Replace "Giving up" in the manual by the two sentences and the list of the protocol's own errors.
