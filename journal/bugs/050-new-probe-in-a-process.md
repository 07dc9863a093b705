# An optional probe of a process hides a lost message

State: fixed

Found by a tester of the fixes to `abort` (a model). The same thread is `stuck` as a service. 0.5.0 has it too.

**Cause.** The `abort` of a process with no goal counted as a way out if any run came to it, as the manual said.

**Fix.** Every `abort` is a way out only if each fair run ends, unless it says `fair` or `for`. Traces of older fabrics keep the old rule.

**Cost.** A process that may idle beside its `abort` needs `fair abort`. That changed 2 litmus lines, where we had [guessed 15](../when-a-protocol-may-give-up.md).

**What the fix broke.** A checker of it (a model) found that a ring lost its verdict if its consumer busy-polls and its producer, a process, aborts at an error. The hasty search doubted each cycle, unless a thread that used only words stood still in it, so the job took every step.
It now drops a cycle with no quiet state, and one that starves any thread whose waits no eager step can change. [The design](../../docs/design/reductions.md#hangs) has the argument. The rule is the same.

| slots, messages | states under the old rule | with every step | now |
|---|---|---|---|
| 16, 200 | 25,041 | 38,527,634 | 46,001 |
| 64, 1,000 | 374,905 | no verdict in 60 s | 928,761 |
| 64, any | 33,538 | no verdict in 60 s | 68,386 |

Our first idea was to trust an `abort` whose process has finitely many steps, and whose waits stay open. That is false: an idler may never open the wait, as under `LAZY` in the litmus test.
A thread with a declared timer, a send queue that another polls, or an early test under `arm` can still need every step. A job that is then too large names `fair abort`.

**Test.** `tests/litmus/abort-behind-a-probe-of-a-process.ring`. For what it broke, `tests/cli/test_avoidable_aborts.py` and `tests/litmus/abort-beside-a-busy-consumer.ring`.
