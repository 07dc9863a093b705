# When a protocol may give up

**The problem.** Testers (models) found eight false `safe`s in the rules for `abort`. Two let a failover pass that cannot outlive one fault. Six let an optional probe hide a hang, because passes
guessed from a thread's code what its `abort` gives up and which requests it cannot shun. Those passes had been patched in each release. There are two questions. Our first answers left gaps. [Rails](#the-rules-as-they-stand) replaced them, and [the last part](#every-queue-pair-is-a-rail) has today's rule.

## Is the `abort` excused?

Counts are of `safe` lines that stop being `safe`, as they were written for 0.5.0.

| rule | litmus, of 172 | examples, of 6 | the bugs' cases | the benchmark nights |
|---|---|---|---|---|
| A variant survives its whole budget, unless it states `survives = K` | 162 | 1 | most need the setting | every `cursor-rewind` with a dying adapter |
| One fault for each queue pair that the `abort` gives up for (tried first) | 12 | 0 | 0 | none that we ran |

The first was not built. Its counts are the `safe` lines that reach an `abort` on 0.5.0, since by default each such `abort` would be a violation. It is the only rule with no gap, but it rejects nearly every correct variant that has an `abort`.

The second needs to know what a plain `abort` gives up for. As proposed, that was "each queue pair that the protocol turned to after an error, and that failed too". We changed that on paper:

| reading | why not |
|---|---|
| A post after any fault | Two independent lanes on one path would be a failover. A post would not commute with a time-out, so none could be eager. |
| Each queue pair that fails | `nccl-port-failover` loses three queue pairs to two faults. So of the errors between two posts or stores, only the first counts. |
| Only queue pairs that failed | It passes a standby where nobody answers. So the aborting thread's last post counts too, unless it is on a `reliable` queue pair, as a goodbye often is. |
| Only the aborting thread | It passes a standby thread on the primary's path. |
| All threads | Independent rings could not be proved apart. So only threads that share words or notices count. |
| All that those threads saw | NCCL's two sides see different queue pairs of the second port. So other threads raise the need only to two faults. |

What a thread has seen is kept by assignments that the front end adds to its code. The reductions treat those as any variables, so their arguments stand. The engines add one counter of faults.
It first counted an adapter's falling silent as a second fault, which 7 of 200 random variants showed.

Of the 12 lines, 9 are teardowns that see a control channel fail, 2 are timers that give up on a healthy standby, and 1 probes a second queue pair of a dead path. Each is `safe` again with one name.

**What it leaves.** A plain `abort` still passes if no error of the primary is ever seen, if both rails' errors are seen at once, or if the standby gives no error and another thread's timer gives up.
`cursor-rewind` has the last of these on purpose, and a ring with data and control on one path has the others, so no rule on runs can tell them apart. Names can.

## Is it a way out of a hang?

| rule | verdict |
|---|---|
| Six narrow fixes | They leave the guesses. |
| A service gives up its own goals, so idling does not put its `abort` off | A `progress` behind the probe, in an arm that the run never takes, would still turn `stuck` into `safe`. |
| A fair run takes each completion | If that holds for all threads, watchdogs that were `stuck` become `safe`. If only for those with goals, a `progress` again decides. |
| A service's `abort` counts only if every fair run ends (tried first) | 33 lines became `stuck`, and no violation became `safe`. |

Only the last was built. A process that must end keeps its rule, since the user declares it. Treating its `abort` as an `assume` too would have changed 48 lines.
Each of the 33 is `safe` again with `fair abort` or `abort for`. We added `fair abort` because `abort for` cannot name a message, an end or a thread's own goal.
The passes for attempts, chores and work ahead went, with their marks in both engines.

## Cost

| states | before | after |
|---|---|---|
| `nccl-port-failover` | 8,012 | 8,617 |
| the same with two faults | 21,503 | 94,565 |
| `cursor-rewind`, with 6 slots and 16 messages | 81,125 | 81,125 |
| the same with a dying adapter, 4 slots and 8 messages | 218,312 | 435,513 |
| a model of `rtrs` with three paths and two faults | 715,435 | 1,151,258 |
| an endless one | 9,896,101 | 11,034,898 |

An `abort` with names needs no log of errors.

An endless service with one goal now needs the search for fair runs once it reaches its `abort`. With both paths of the endless `rtrs` failing and one request, 0.5.0 took 15 s on three busy cores.
We stopped the new search after 400 s. With `fair abort` it takes 9 s. Letting the proof of finite runs take out a lone `progress`, as it does a `deliver`, did not help there, so we left that out.

## Old traces

The new rule for hangs only adds violations, so it seemed to need no switch. But under `arm` a thread has a further step beside an avoidable `abort`, and one trace of 0.5.0 that we aimed at this did not replay.
Keeping the old passes for that one bit would take over 400 lines. The reader takes it from the trace's steps instead.

## A second reading

A tester (a model) agrees with both rules, but found that more passes than is listed above. Each of these is `safe`, as it was in 0.5.0:

- A plain `abort` on a timer, after a post on a standby where nobody answers, if the standby is `reliable`.
- A plain `abort` with both rails on one path, if the thread learns of the primary's error by `drained`.
- `abort(standby)` with both rails on one path.
- A lost message beside an optional probe, if the probe is in a process that must end. Without the probe, or in a service, it is `stuck`.

The trial replay of old traces is sound. It only chooses between two programs, the trace must still replay on the one chosen, and the choice has no effect on a variant of today's fabric.
It replays such an `arm` trace twice. We made 280 traces with 0.5.0 from its litmus tests that have an `abort`, as written and under `arm`, and all replay.

## The rules as they stand

**Hangs.** The `abort` of a process now counts as that of a service does. We had feared 15 more changed lines, from the estimate above, and there were 2.

**Excuses.** Each gap came from asking what a thread had seen. No answer to that can be sound, since each of these pairs has the same runs:

| a broken failover | a correct ring with none |
|---|---|
| The primary fails, the sender posts on a `reliable` standby where nobody answers, and a timer gives up. | The data channel fails, the sender says goodbye on a control channel, lingers, and gives up. |
| Each message takes two rails of one path, and the sender gives up when both have failed. | Data and control share a path, and the sender gives up when both have failed. |
| Both rails share a path, and the last error leads to `abort(standby)`. | A hint may fail, and the data behind it on the same path leads to `abort(data)`. |
| A slip keeps the sender from ever turning to its standby. | A parameter has switched a second channel off. |

So a sound default rejects both, and the correct one must say what it is. Any two queue pairs of a ring that could stand in for each other are now rails, unless they have `failover = false`.
A name could not serve as that word, since the third pair already has one. The logs of errors went, with their parts in both engines and in the analysis of dead values.

| rule | `safe` litmus lines that change, of 201 | examples, benchmarks, the bugs' cases | why not |
|---|---|---|---|
| Keep the logs, and add `drained` and `reliable` posts to them | not built | | Timers show nothing to a log. |
| Any second queue pair in the variant is a rail | not built | | It takes independent rings, and the credits of one ring, for failovers. |
| A plain `abort` needs a fault for every rail | not built | `nccl-port-failover` with two faults, and a case with a control channel | They have more queue pairs than paths. |
| Rails by what a ring uses, with probes and control channels counted only up to two (chosen) | 58 | 0 | |

That is many more than the 12 of the logs. Most are tests of hangs, in which one thread serves a weak lane beside a `reliable` one. We then let a queue pair that nobody posts on count only up to two, which gave 4 lines back.
Each of the others is `safe` again with `failover = false`. Without the logs, `nccl-port-failover` has 8,012 states in place of 8,617, and with two faults 86,123 in place of 94,565.

`cursor-rewind` truly gives up after one fault, when its receiver's adapter dies with acknowledged data. So that death excuses a plain `abort` on a host that only receives. A sender's failover that never works is still found, since its adapter can die instead. [A receiver's was not](bugs/050-02-standby-on-the-same-path.md).
To ask whether the death really lost something would be exact. We did not build that, since the reductions drop dead words from the placement queue, and a replay could then disagree.

## A third reading

A tester (a model) found broken failovers that the logs had caught and the rails passed, and correct variants that the rails failed. Each new rule below only asks for more, but for the last.

| what went wrong | rule |
|---|---|
| Two faults on the primary paid for the standby, and a crash for another ring's link. | [Each rail must have been struck](bugs/050-new-two-faults-on-one-rail.md). |
| A receiver's dead adapter excused its broken failover. | It does so only if the host never looks for the errors of some standby. |
| A hedge that only `quiet()` links was another ring. | Such a ring is blamed for all mistakes. To join all that use `quiet()` would make rails of independent lanes. |
| A loopback had no remote standby. | It has if the host posts alike on both. Without that test, each loopback that flushes would be a rail. |
| A standby that is never tried was dropped if it came third, or if a server waited on it. | It counts. So does a rail that a parameter has switched off, as in 4 litmus lines. |
| A third rail by another verb was a probe, and the peer's standby was credits. | They count if the thread cannot give up without trying the first, or finding the second failed. |
| A `reliable` channel for refusals or a goodbye was a standby. | It is none if the thread gives up whatever becomes of it. |

The last two rows go by the thread's flow, which we had wanted to avoid. A rule on runs, such as a fault for each queue pair that was struck, would let a strike take an excuse away, and pulled steps need the opposite.

We did not exempt a `reliable` channel that carries only a constant, though it would give back alarms and managers. A standby whose resend is dead code, but whose greeting is not, looks the same. Nor did we exempt lanes that write other words, since a standby often has its own mailbox.

## Every queue pair is a rail

Another tester (a model) passed five more broken failovers. Each time the pass had looked for a reason to count a queue pair, had found none, and had dropped it.
So we turned the burden round. A plain `abort` gives up for every queue pair of its ring, and a fault must have struck each. An exception must hold on every way through the thread.
The search for main rails, stand-ins and last resorts went, as did the exceptions for goodbyes, reconnects, loopbacks and datagrams. The engines did not change.

| rule | lines that change, of the 385 in 0.5.0's litmus files with an `abort` | false `safe`s that we had cases for | why not |
|---|---|---|---|
| Rails by verbs and flow, as above | 137 | 7 | |
| Mend each case | not built | | That is what the last three readings did. |
| Every queue pair, with no exception | not built | | By reading, it fails `cursor-rewind` with a dying adapter, `nccl-port-failover` with two faults, and the correct lines of two bugs' cases. |
| Every queue pair, but for probes, a control channel and refusals | 154 | 1, of a ring's extent | It fails each ring with `reliable` credits, and masks the violations of three earlier bugs' cases. |
| The same, and any `reliable` queue pair that runs against the rails is credits | 146 | 1, the same | It would pass a client that waits in vain for its answer on the standby. |
| The same, but credits only if the thread gives up straight at an error (chosen) | 149 | 0 | |

The counts include the lines that the rules for hangs change. We found no sound rule that changes fewer than the last one did: each line that it could give back has the text of a broken failover.
We had meant to give a ring that asks for `quiet()` all queue pairs. That failed a correct hedge, and no `abort` can depend on such a standby's outcome.
One case was left after the first build: a standby that only its server uses was a ring by itself. A queue pair now also counts if no thread of the aborting host is in touch with it.

**What no default can tell apart.** The five exceptions are a choice, and no necessity. The rule without them is sound for these shapes, but we keep them so that the benchmarks, the examples and the correct lines of the bugs' cases hold unedited.
[Bug 1](bugs/050-01-plain-abort-excuses-dead-standby.md) and [bug 2](bugs/050-02-standby-on-the-same-path.md) stay open for them, since each has a broken twin with the same text. Names tell them apart.
A later tester (a model) passed broken failovers that were no such twins, so [we narrowed three exceptions](bugs/050-new-exceptions-hide-four-standbys.md). The last row is the extent of a ring, which has a twin too.

| the text | correct | broken |
|---|---|---|
| `write(rail[0]); if (poll(rail[0]) != OK) { send(c); recv(c); write(rail[1]); if (poll(rail[1]) != OK) { abort; } }`, with `c` reliable | `c` asks for the failover. | `c` is the second of three rails, and its answer is ignored. |
| `await (word); write(q); if (poll(q) != OK) { abort; }`, where the peer writes `word` on a reliable `back` | `back` returns credits. | `back` could bring the answer, and the wait for it was left out. |
| `s = poll(q); if (s == RETRY_EXC) { abort; } if (s == RNR_EXC) { send(spare); }` | A time-out leaves the message's fate unknown. | The two statuses are swapped. |
| `data[i]` and `probe[i]` on path `i`, and an `abort` once both paths have failed | `nccl-port-failover` | Four rails, which by a slip share two paths. |
| `if (recv(standby) > cursor) { abort; }`, reached only once the receiver's adapter has died | `cursor-rewind` has lost data. | The receiver has miscounted. |
| A thread that is not in touch sends on a second queue pair, and is a process or can give up too. | It is an independent lane. | It is the standby's heir or keep-alive, and nobody turns to it. |

`abort(primary)` still passes a broken standby on another path. It states that the primary's loss is reason enough, and a correct teardown has the same text and runs.

**Cost.** The examples and benchmarks with an `abort` have the states that they had, such as 86,123 for `nccl-port-failover` with two faults and 1,718,463 for two rings of `cursor-rewind` with a dying adapter.
A ring that reconnects over a manager, or says goodbye, needs a name. `abort(data)` needs `failover = false` on any other queue pair of its path, credits included, where paths can fail.
