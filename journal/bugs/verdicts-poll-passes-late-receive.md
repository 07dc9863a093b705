# A `poll` or `recv` could pass its thread's late `post_recv`

State: fixed

Found by a tester (a model) in 0.4.0.

**How it showed.** One thread posted a receive and polled. Another saw the room in the send queue and sent a credit, while the receive was still buffered. The sender was refused: a false violation.

**What the drivers do.** In rdma-core (d9e66c23b), mlx5 posts a receive by a store to its doorbell record, behind `udma_to_device_barrier()`. A poll frees places by a store to `wq->tail`, which
`mlx5_wq_overflow` reads without a lock. On x86 the two stores keep their order. On Arm a poll has only a barrier for loads before its store, so there the old run stays.
`poll_cq` of mlx5 and `efa_poll_cq` take a spin lock, which on x86 empties the store buffer. mlx5 can leave it out for a queue that one thread uses (`ibv_create_cq_ex(3)`, `MLX5_SINGLE_THREADED`).

**Fix.** Behind a late receive, a call that others can see waits for the store buffer. That is a `poll` or `recv` on a queue that another thread uses, under `tso`, and any `recv` without a pool.
The second was not in the report. It posts a receive itself, so the peer can see it with no second thread. Its wait [hid runs](verdicts-recv-behind-a-receive-is-a-fence.md), and is now made only where it hides none.

**Options.** The exact rule would let the thread go on, and keep the call's effect in the store buffer. That needs new state in both engines, and makes one thread's commit enable another's step, against
which every reduction would need a new argument. It was not built. The wait is stronger: it also keeps later loads behind the receive. That is true under the lock, and `Assumes` says so wherever a call waits.
A wait in every `poll` was rejected, since without the lock a load does pass there.

**Cost.** One step before such a call, and only in the search with late receives.

**Tests.** `poll-follows-late-receive.ring`, `recv-follows-late-receive.ring`, `shared-recv-follows-late-receive.ring`, and `unshared-poll-is-no-fence.ring` for the other side.

The [fix for plain stores](verdicts-poll-passes-plain-store.md) has since built the exact rule, and removed the wait.
