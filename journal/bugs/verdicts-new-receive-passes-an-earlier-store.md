# A `post_recv` can pass its thread's earlier store

State: tried and failed

Found by a tester of the fixes to the fabric (a model). It is a documented rule of 0.3.0's fabric, and errs on the side of a violation.

**How it shows.** One thread sets a word and then posts a receive. Another takes the notice and finds the word unset, which is a violation that no x86 has. With `-D fabric.late_receives.PAIR=1` it is `safe`.

**Cause.** In a job's first round a `post_recv` takes effect at once, even while its thread's store buffer is not empty. Late receives follow only a `safe`, where they also [find the hangs](verdicts-new-early-receive-hides-a-hang.md) that this hides.

**What failed.** A violation whose trace took such a receive was set aside, and the job went on to the round with late receives. That mended the tester's variant. But the trace of a true bug can take such a receive
by the way, and was then dropped too. A ring of 24 slots under `cpu = arm` that stores a count before each `post_recv` needed 23,067,914 states to find its failing assertion again, for 872,513. A larger one would
have ended with no violation, and so would a cancelled job. That is worse than a false alarm which the manual describes, so the fix was undone.

Making every such pool late from the start costs as much, and correct rings would pay it too. Making `post_recv` a fence would lose the runs in which a load passes those stores.

**What stays.** Under `cpu = arm` a late receive has a `store_fence` before it, as drivers put one before a doorbell: `test_a_late_receive_stays_behind_its_threads_stores`. `simulate` has late receives.
A later tester (a model) found that the first round lacked that fence, so a later store passed an earlier one there. Every `post_recv` now has it: `arm-post-recv-orders-stores.ring`, a violation with the program from before.
The same tester found that late receives filled the default store buffer of `simulate`, which then missed a violation that 0.3.0 finds. It now has room for eight stores there:
`test_late_receives_crowd_no_store_out_of_random_runs`, seen to fail without that.

**Expected to fail.** `test_a_post_recv_stays_behind_its_threads_stores` in tests/known_issues.
