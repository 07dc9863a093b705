# A backup whose log was cut short restored without its jobs

State: partly fixed; the rest: no fix possible

Seen once by a tester of the job store (a model), and reproduced by its fixer (a model).

**How it showed.** A backup of 10 jobs had no high-water mark, and its log of 36 KB was cut. With the database gone too, as when the copying breaks off, `restore` brought up a cluster with no error:
it had no jobs from 4 KiB of the log, and 5 from three fifths. With the database there, the cluster refused for over 12 s and then had all 10. Cut at 1,200 bytes, it never started.

**Cause.** A cut log reads like one whose last write was torn. Only the mark told them apart, and a missing mark counted as one of zero.

**Fix.** The gate also reads the index of the last entry that the database has applied. etcd syncs an entry before it applies it (`shouldWaitWALSync`, from 3.4.21 on), so a shorter log has lost its end.
A log with neither a mark nor a readable database has nothing to vouch for it. Both count as damaged, so the coordinators say "all three disks are damaged or empty, so put a sound backup on one", and move nothing.

**Tried.** 34 backups, cut at 8 lengths, with and without mark, tally, `seen` and database, or filled up with zeros, were all refused. A whole log was restored with all its jobs, without the mark or without the database.
In 73 kills under load, with refills, no sound disk was set aside, and none of 446 jobs was lost.

**Not chosen.** The file's size. etcd makes a log of 64 MB at once, but leaves it shorter after it has mended a torn write, and zeros in place of the end keep the size.

**Left.** The database lags by 0.1 s. If the mark is gone and the log has lost only what came in that time, nothing shows it. Such a backup is like one that was made 0.1 s earlier.

**Cost.** A backup with a cut log, a whole database and no mark is now refused, as one with its mark always was. Before 3.4.21, etcd could apply an entry first, so a crash may make such a disk count as damaged and be refilled.
A tester (a model) found that a copy of a running coordinator is refused too, if its database was copied after its log. The build before restored one such copy whole. The manual has always asked for a stop first.

**Test.** `test_a_backup_whose_log_is_cut_short_is_not_restored` in tests/cluster/test_operator.py. Both cases fail on the build before.
