# After one start of 0.3.0, an upgraded cluster asked for a `restore`

State: fixed

Found by a tester of the operator's tools (a model). 0.3.0 was started on an upgraded cluster, and stopped as documented. The new program then refused all jobs, and blamed two disks.

**Cause.** The old cold round rewrote two high-water marks without their notes. The third disk said that all had had notes, so those two counted as
[backups of 0.3.0](store-new-backup-not-known-for-a-copy.md).

**Fix.** 0.3.0 leaves the tally alone. If that file is the original, has risen since the disk was last in doubt, and is not ahead of the mark, the disk has not gone back and is not doubted.
A backup of 0.3.0 has no tally, or is behind the one that it was poured beside.

Comparing the two logs with the third disk's mark would not do: the third may be the one that missed the jobs.

**Cost.** None.

**Since 0.5.0** the fix and its tests are gone, along with upgrades in turn from 0.3.0. Two disks on which that release has run again count as copies.
