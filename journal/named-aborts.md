# An `abort` names what it gives up for

**The problem.** [Four passes guessed](order-of-errors.md) from the code what an `abort` gives up for. [One text can mean two things](order-of-errors.md#what-no-rule-can-tell), so the guesses could not all be right:
two false `safe`s and two false violations were left. The user must say it, and where they do not, any error of the protocol must count.

## Options

| rule | verdict |
|---|---|
| Counterfactual: it would also abort if the protocol's errors were forgiven | It needs a second fabric, in which a wrong key or a closed end works, and a match between runs. A timer that can fire early aborts there too, and so excuses a broken standby. |
| Success is reachable after the fault | It blames every protocol that has no failover, and passes a standby that a race breaks only sometimes. It needs the whole graph, so no trace shows it. |
| A taint on words and packets | It finds causes, but not intent: a goodbye and a failover both follow from the fault. It also misses news by a receive or by silence. |
| The plain rule alone | A correct protocol with a routine refusal has no way to pass. |
| Names, with today's rule as the default | It keeps all the guesses, and their false `safe`s. |
| Names, with the strict default | Chosen. |

## The rule

`src/reference/fabric/blame.h` states it. It takes two bits an end and one a queue pair, and only where an `abort` can depend on them. No thread has a bit, and no look writes one.

The design on paper had one bit for the whole run, which any mistake set, and any `close` of a healthy end too. We narrowed that in three ways, to break fewer variants:

| change | why it is sound | what stays `safe` without names |
|---|---|---|
| The bit is a queue pair's, and a later fault there clears it. | The run without that fault is searched too. If it aborts, it is a violation. | An EFA sender that retries refusals, and gives up on a time-out. |
| A `close` or `reset` after a fault is no mistake. | One that does not answer the fault also runs without it. It strikes nothing, so names still catch it. | A teardown of every queue pair. |
| A post behind its own thread's `close` is a mistake, unless its process can no longer end or [work on](bugs/verdicts-new-endless-failover-is-taken-for-a-drain.md). | That process gives up whatever becomes of the post. | A last drain behind a marker. |

Our first test of such a post was that its end is in error and not struck. That does not commute with a time-out, so no post of a failover loop could have been eager. The bit `retired` does.

We also tried on paper to forgive mistakes that come before the first fault. That keeps a refused primary and then a failed standby `safe`. But so it does a standby that was broken at start-up and is never tried, which has the same text. Rejected.

## What changed verdict

Of the 253 litmus cases in files with an `abort`, as they were written, no violation became `safe`. 38 `safe` cases in 13 files became violations, and each is `safe` again with names.
The paper design had foreseen 16 files. Each of the 38 has a routine refusal, a wrong key, a `close` before any fault, or a marker in a thread that can go on.

No example changed, so none needs names.

## The reductions

A fault can be put off, since that excuses less. A mistake cannot. [The argument](../docs/design/reductions.md#pulled-steps) leaves four conditions. Each has a planted bug that gives a false `safe`, and that a test catches:

| condition | caught by |
|---|---|
| An `abort` pulls the time-out of a connection that the peer has not joined. | `--excuses`, and `abort-before-an-unseen-mistake.ring` |
| A post that can be a mistake is not eager if another thread closes its end. | The same. |
| A late packet with an old key is kept where its denial matters. | The same. |
| An `abort` joins its part with the queue pairs that can take its excuse. | `Parts.*` |

At first any post on an end in error that no fault had struck was to be a mistake. That does not commute with a time-out, so no post of a failover loop could have been eager. A bit that only `close` sets commutes with all faults.

Three conditions turned out not to be needed. An `srd` refusal sets its bit as it completes, so its completion can still be dead. A post behind a buffered store can be put off, since another thread's `abort` can wait for it.
And only an end that itself resets can time out unjoined: the planted bug for its peer survived. The first random variants missed two other planted bugs, and were aimed again.

| states | before | after |
|---|---|---|
| `nccl-port-failover` | 40,985 | 40,985 |
| `cursor-rewind` | 2,350 | 2,350 |
| the same with an adapter's death and 3 messages | 104,558 | 83,941 |

## What it leaves

- A plain `abort` may give up after one fault. So it excuses a standby where nobody answers, or that is closed after the fault, behind its requests or by another thread. With both names each is a violation (`abort-names-what-it-gives-up-for.ring`).
- A timer can fire while a healthy standby is only slow. With both names that is a violation, and a real run.
- Under `srd`, a routine refusal behind a time-out has the events of a retry that is refused. [A counterfactual](bugs/verdicts-refusal-behind-a-time-out.md) tells them apart where it can.
- A report shows the protocol's error, but proposes no names: the struck queue pairs are just those that would excuse a broken failover.
