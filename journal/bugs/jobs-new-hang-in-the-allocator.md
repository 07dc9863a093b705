# A worker that hung inside the allocator never started afresh

State: fixed

**Found by** a run of CI, in which `test_a_hung_worker_starts_afresh_and_its_job_goes_on` waited for ever.

**How it showed.** The test froze the worker's main thread. The scheduler gave the worker up as silent, but it did not restart after its `--hang-limit`.

**Cause.** The main thread had been stopped while it held the lock of the one heap. The watch ran on the uplink's thread, which a debugger showed waiting for that lock in `SSL_read_ex`. 0.3.0 has the same code.

**Fix.** The watch has a thread of its own, which only sleeps, reads atomics and calls `execve`.

**Cost.** One idle thread a worker.

**Test.** That test meets this case only when the freeze happens to land inside the allocator. `test_a_worker_starts_afresh_though_every_thread_that_works_has_hung` freezes
every thread but the watch, so it fails every time if the watch shares a thread with anything. It does not show that the watch itself allocates nothing.
