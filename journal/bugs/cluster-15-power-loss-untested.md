# No test cut the power of the job store

State: partly fixed; the rest: open

Found by a reading of the journal and the documents (a model).

A kill loses no unsynced write, and the simulator, which does lose them, has no etcd and no files.

**Fix.** The campaign can now give each coordinator a file system of its own and [cut its power](../store-faults-in-the-campaign.md). All checks held. CI does so where it may mount loop devices.

**What is left.** That tears no sector, and reorders no write below the file system. Nothing is known to be wrong, so no test is expected to fail.
