# What excuses an `abort`

**The problem.** An `abort` was excused once any fault had fired and any end was in error. After a failover both hold for good, so a standby with no receive posted was `safe`. A tester (a model) found it.

## The rule

Each end has a bit that says whether the protocol caused its error. Each thread that matters has a bit for the last error that it saw, and one for each end whose fault it knows of.
[The language](../docs/language.md#giving-up) has the rule, and [the order of errors](order-of-errors.md) was added to it later. A variant has none of these bits unless it has an `abort`, a budget of faults, and a thread that looks at a queue pair which the protocol can break.

The cause is noted around a step, wherever an end turns to failed, and not inside the rules that fail it. A new kind of step thus counts as the protocol's own until it is listed as a fault, which errs towards a violation.

## Options

| question | taken | rejected, and why |
|---|---|---|
| Which error counts? | The last that the thread saw, but a fault that it had seen before does not replace the protocol's. | Simply the last: a sender that drains its primary after `RNR_EXC` on the standby was excused again. Any that it ever saw: a refusal on the first path, and then a real fault on the second, would be a violation. |
| One thread sees, and another aborts. | If the aborting thread reads a word or a notice on its way there, the last errors of the threads that can [report an error](bugs/verdicts-routine-error-spoils-an-excuse.md) there, directly or not, count too. | Only its own: the `rtrs` model learns of a dead path from a heartbeat thread, so this is how real code works. A taint on words and packets is exact, but puts a bit on every one of them. One bit for the last error that anybody saw makes all polls depend on each other. |
| Which `close` answers a fault? | One after a fault, unless its thread, or one that told it, last saw the protocol's error. A `reset` is alike. | Only one on a queue pair that a fault has hit: that calls the teardown of a control channel a bug. Nothing tells such a teardown from a `close` of the wrong queue pair, so that mistake is still excused. |
| Which `abort` is a timer's? | One to which every way leads from a `when (quiet())`. | Any after `quiet()`: `await (quiet())` is as often a delay before giving up, and would excuse the broken standby. |
| A test that makes its guard fail. | It sees nothing. | To let it count makes a failed try a step, which merging and pulling take to change nothing. |

## The reductions

Pulled steps only put faults and time-outs off. A `close` before the fault is the protocol's own, so that excuses less, and each such run is real. For that to hold of a time-out that takes its cause from the peer,
a cause stays the protocol's until both ends have reset. My first draft let a later `reset` overwrite it, which I saw on paper would lose a violation.

A look at an error can clear a thread's bit, so it is not eager if another thread's step reads that bit. `abort-before-the-teller-sees-the-fault.ring` is aimed at that.

## Cost

States, with 0.4.0 first:

| variant | before | after |
|---|---|---|
| `nccl-port-failover`, where the protocol can break nothing | 40,985 | 40,985 |
| `cursor-rewind` | 1,855 | 1,855 |
| `cursor-rewind`, with an adapter's death and 3 messages | 78,213 | 99,847 |
| a model of `rtrs` with two paths | 15,549 | 20,745 |
| the same with three paths and two faults | 715,435 | 1,252,900 |

`cursor-rewind` first had 4,492 states, for an `abort` behind an assertion that always fails. Such an `abort` now has no witnesses.
A poll could stay eager in every state in which its thread's bit is clear, but eagerness is decided for an instruction, and not for a state.
