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

All of the above was taken out before any release had it. [An `abort` now names what it gives up for](named-aborts.md).
