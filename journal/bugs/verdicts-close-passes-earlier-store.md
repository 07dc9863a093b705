# A `close` could pass its thread's earlier stores

State: fixed

Found by a tester (a model) in 0.4.0.

**How it showed.** A consumer saved its cursor and closed the link. The producer timed out, read the cursor on the standby, and got the old value: a false violation on plain x86.

**Cause.** `close` waited only for buffered posts, and since [the last fix](verdicts-new-close-passes-a-late-receive.md) for late receives.

**What the drivers do.** Nothing was tried on an adapter, and `ibv_modify_qp(3)` says nothing of order. In rdma-core (d9e66c23b), `mlx5_modify_qp` and `efa_modify_qp` end in a system call.
Linux's mlx5 driver rings its command doorbell behind a `wmb()` in `cmd_work_handler`, and EFA's uses `writel` in `__efa_com_submit_admin_cmd`, which has that barrier. Both then wait for the adapter's answer.
So the stores come first, on Arm too.

**Fix.** A `close` that can follow a store first waits for the store buffer. The wait is an instruction that the front end adds, after the passes that move stores for Arm.
Changing the row of `close` instead would have changed how those passes treat old traces. The wait orders no loads on Arm, since a software adapter need have no such barrier.

**The sibling calls.** `reset` and `revoke` already waited for the buffer. `settle` stands for no one verb, so no source says what it orders. It still passes stores, which can only add runs.

**Cost.** `cursor-rewind` goes from 4,492 states to 5,625, and `mpsc-tickets` from 12,646 to 12,005. Five other protocols that close keep their counts. All ran with their default parameters.

**Tests.** `close-follows-stores.ring` and `close-orders-no-later-store.ring`. `test_all_kinds_is_safe_only_if_the_first_round_is` rested on a load that passes a store across a `close`. It now has a `recv` there.
