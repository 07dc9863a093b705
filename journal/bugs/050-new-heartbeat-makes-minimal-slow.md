# Beside a heartbeat that nobody reads, `minimal` is slow or is lost

State: partly fixed; the rest: open

**Found by** a tester of [the fix that caused it](050-new-minimal-beside-an-unwatched-bound.md) (a model). No verdict is wrong.

**How it showed.** A trace of 600 steps took 25.6 s, where 0.5.0 takes 0.7 s, in one run each on a busy machine. With `--reference`, `--literal` or `--all-kinds`, a shortest trace is not called `minimal`.

**Cause.** `unwatched_waits` raises the bound of every unwatched queue pair up to the depth, with a search at each doubling. The reference checker only casts the doubt.

**Fix.** The usual search leaves out each queue pair whose writes it always pulls. That trace now took 0.35 s, in one run.

**Left.** On the reference checker, where placing is a step, the doubt stays.

**Cost.** Not measured.

**Test.** `test_a_shortest_trace_beside_an_unread_heartbeat_is_minimal` is expected to fail.
