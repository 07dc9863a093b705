# The job store's operator in the fault campaign

The campaign had old and empty disks, but no operator, and its kills lost no unsynced write. `tests/campaign/store_faults.py` adds seven kinds of fault.

| run | outcome |
|---|---|
| 0.3.0, only the two kinds with a backup | Finished jobs came back as queued, a revoked token worked, and one coordinator never became ready. |
| 0.3.0, one flipped bit followed by snapshots | No coordinator could give any job after the restart. |
| 0.4.0, 45 faults of coordinators, two at a time, with power cuts and without the flipped bit | All 36 checks held, over 8,602 calls. |

A restore gives up jobs by design, which the checks would have to excuse. So the campaign first kills one coordinator and waits for a write. From then on the source has everything, and nothing is excused
but the tokens.

etcd makes its own system calls, so no preloaded library can drop its unsynced writes. With `--real-disks` each coordinator has ext4 on a loop device, and a power cut shuts that file system down without
flushing its journal. This loses what was not synced, but tears no sector and reorders nothing below the file system.

CI's small campaign keeps its kinds and their order. The new ones run in a test of their own.
