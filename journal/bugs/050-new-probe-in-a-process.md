# An optional probe of a process hides a lost message

State: fixed

Found by a tester of the fixes to `abort` (a model). The same thread is `stuck` as a service. 0.5.0 has it too.

**Cause.** The `abort` of a process with no goal counted as a way out if any run came to it, as the manual said.

**Fix.** Every `abort` is a way out only if each fair run ends, unless it says `fair` or `for`. Traces of older fabrics keep the old rule.

**Cost.** A process that may idle beside its `abort` needs `fair abort`. That changed 2 litmus lines, where we had [guessed 15](../when-a-protocol-may-give-up.md). Such an `abort` can now need the search for fair runs; that cost was not measured.

**Test.** `tests/litmus/abort-behind-a-probe-of-a-process.ring`.
