# A restore gave up untold a job that a lost disk got in its last moment

State: fixed

Found by reading, and then shown by a test. A and B confirm a job. C has it in its Raft log, and loses power before its database or its high-water mark has it. A and B are lost, and a backup is restored.
C, damaged or late, was compared by its mark and its database. So it seemed to hold nothing more, and its store went to `etcd.damaged`, which may be deleted.

**A wrong guess** was that such a job cannot have been confirmed. Two marks must cover it, but they can be those of the other two.

**Fix.** A disk also names the last entries that only its Raft log has. If the disks that go on lack one, the refusal names it, and its store is kept in `etcd.given-up`. So is that of a disk which gives way in a fork, or which a restore refills.

| option | why not |
|---|---|
| Count those entries as saved. | Any power cut can leave a proposal that nobody confirmed. One damaged disk would then demand a restore beside two sound ones. |
| Go by the commit index in the Raft log. | etcd does not sync that, and a follower learns it a message later. |
| Ask in every warm round. | Two that have run on in the same history hold every confirmed job. |

**Cost.** A disk that is damaged in a power cut under load may be kept for a job that was never confirmed.

**Test.** `test_a_job_that_a_disk_got_in_its_last_moment_is_named_and_kept`.
