# When a protocol may give up

**The problem.** Testers (models) found eight false `safe`s in the rules for `abort`. Two let a failover pass that cannot outlive one fault. Six let an optional probe hide a hang, because passes
guessed from a thread's code what its `abort` gives up and which requests it cannot shun. Those passes had been patched in each release. There are two questions, and each now has one rule.

## Is the `abort` excused?

Counts are of `safe` lines that stop being `safe`, as they were written for 0.5.0.

| rule | litmus, of 172 | examples, of 6 | the bugs' cases | the benchmark nights |
|---|---|---|---|---|
| A variant survives its whole budget, unless it states `survives = K` | 162 | 1 | most need the setting | every `cursor-rewind` with a dying adapter |
| One fault for each queue pair that the `abort` gives up for (chosen) | 12 | 0 | 0 | none that we ran |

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
| A service's `abort` counts only if every fair run ends (chosen) | 33 lines became `stuck`, and no violation became `safe`. |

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
