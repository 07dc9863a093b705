# A `post_recv` can pass its thread's earlier store

State: open

Found by a tester of the fixes to the fabric (a model). 0.3.0 has it too.

**How it shows.** One thread sets a word and then posts a receive. Another takes the notice and finds the word unset, which is a violation that no x86 has. With `-D fabric.late_receives.PAIR=1` it is `safe`.
A cover can likewise be called reached.

**Cause.** In a job's first round a `post_recv` takes effect at once, even while its thread's store buffer is not empty. Late receives follow only a `safe`.

**A fix to try.** Go on to the round with late receives if a violation's trace has a `post_recv` with a store buffered, as for the bound on notices. Making it a fence would lose the runs in which a load passes those stores.

**Expected to fail.** `test_a_post_recv_stays_behind_its_threads_stores` in tests/known_issues.
