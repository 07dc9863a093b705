# A worker that restarted on a full disk ended jobs as too large

State: partly fixed

**Found by** a tester of the cluster (a model).

**How it showed.** Something else filled a worker's disk, the worker restarted, and the disk was cleaned. The worker had 0 MiB of disk for the rest of its life, and jobs that needed to overflow ended as "does not fit".

**Cause.** The default `--disk` was measured at each start. Writes past it are refused by the worker and not by the disk, so no machine was blamed.

**Fix.** The worker keeps its default in its folder, and a restart never lowers it. A full disk then refuses writes within the limit, as it does with no restart, and jobs wait for it.

To measure again while the worker runs would have mended only the time after the disk is cleaned.

**What is left.** A worker's first start on a full disk gives it little until it restarts. The default `--memory` is still measured at each start, so a worker that starts while another program holds the memory stays small.
That limit is not kept on purpose: too much disk costs a refused write, but too much memory makes the kernel kill some process, again and again. Give `--memory` where other programs share the machine.

**Cost.** If a disk has less room for good, the worker may fill it until the file is deleted or `--disk` is given. That was so already for as long as a worker ran.

**Test.** `RealFolder.ARestartDoesNotLowerTheDefaultLimit`, which was seen to fail without the fix. The tester's script passes.

`test_a_worker_uses_memory_that_another_program_held_when_it_started` is expected to fail. It passes if the memory is free from the start. No test shows the first start on a full disk, since it must fill a real one:
a worker takes no default `--disk` on a tmpfs.
