# The fabric's new executions had three gaps

State: fixed

**Found by** a tester of the fix of [core-06](core-06-executions-that-the-fabric-lacks.md) (a model).

| how it showed | cause | fix |
|---|---|---|
| A false `safe`: a late `post_recv` can outlive another thread's `reset`, and then overflow the pool. | The round with late receives followed only a notice that had missed one. | It also follows where one thread posts receives and another resets. |
| A false violation: after an `srd` time-out, a post went out behind `drained`. | `drained` ignored posts in store buffers, which was harmless while a time-out put the end in error. | Out of error, it waits for its own thread's. |
| A false violation from the default bound on notices, once `stale` was raised. | `-D fabric.stale.PAIR` counted as stating `depth`. | It does not. |

**What failed.** At first `drained` waited for the buffered posts of every thread. That let one thread see another's post ahead of its stores, which no hardware does and the reductions did not expect, so
the literal steps and the search disagreed. The next tester (a model) found that by reading; `srd-drained-shows-no-post-of-another-thread.ring` shows it with `--literal`.

**Cost.** One more round for such a variant with a `reset`. Not measured. The tester also showed a cost of core-06 itself: an `srd` probe that goes on sending over a failed path
leaves late requests without end, so it is undecided until it states `unplaced`.

**Tests.** `test_a_late_receive_can_outlive_the_reset_of_another_thread` and `test_the_default_bound_on_notices_invents_no_violation` in tests/cli/test_default_bounds.py, and
`srd-is-not-drained-while-a-post-is-buffered.ring`. Each fails without its fix.
