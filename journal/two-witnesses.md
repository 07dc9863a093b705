# One damaged disk: believe two members, not one

**The problem.** On 0.1.0 I stopped a coordinator, flipped one bit in the newest `log/` key of its database, started it and
submitted through it. The job was acknowledged as job 3, which another job already was, and no other coordinator had it. etcd
evaluates a transaction on each member's own database, which has no checksums, and we believed our own member. 0.1.0 had mended
three forms of this damage one by one. The cause was the trust.

**Options.** Only the last was built, since each of the others has a case that it cannot see.

| design | the case that beats it |
|---|---|
| Never trust a database across a restart: refill it, or checksum it at a clean stop. | The database is memory-mapped, so a running etcd sees a flip too. A refill also needs both others. |
| Keep a second key with the log's length, and compare the two. | One flipped count in a page header drops both. A consistent index that is too high skips both. |
| Compare etcd's `HashKV` at a revision, from time to time. | It finds the damage after the wrong answer. And after a snapshot two members share the damage, so the odd one out is the sound one. |
| Apply an entry only when two members hold it, and end the log only where two say so. | The same snapshot. That is what the high-water mark is for. |

The snapshot took longest to see. etcd refills a member that is far behind by sending the leader's database file, damage
included, so "one of any two is sound" is false. My first answer was to make a restarted coordinator compare with both others,
but then a third with a full disk would block a sound pair. The mark costs one synced write of 234 bytes for each batch of entries,
and gives an argument that does not count sound databases at all: two members vouched for the job, and neither takes it back.

I expected to delete all repair and just refill a bad disk. That is worse. A refill copies the leader's own unnoticed damage, and
it needs both others. With two readings in hand, repair is a few lines: an entry that one member lacks twice in a row is put again.
So the mender's special cases went, and refilling is left for an etcd that crashes or stays wrong for 10 s.

**Found in etcd's source** (v3.4.23).

- `applyEntryNormal` skips every entry up to the stored consistent index, and never answers it. With that index flipped upward,
  the member follows Raft and applies nothing. Only the 10 s rule catches that.
- The checksum of a log record does not cover its type. Type 3 to 2 turns a vote into an entry whose term is a member's id.
  `ReadAll` accepts it, and the gate would have ranked that log best. The reader now checks each record's shape.
- A flipped length can make the rest of the log look like a torn write, which etcd drops in silence. The mark holds Raft's
  index for that.

**Random flips.** `test_damage.py` aims at record headers, meta pages, page headers and the bytes near keys, because most other
bytes are dead or checksummed. A third of the flips hit a running coordinator, and they add up on one disk.

| seeds | flips | disk refilled | values saved again | wrong answers |
|---|---|---|---|---|
| 2 to 4, on the first version | 450 | 156 | 34 | 0 |
| 5 to 7 | 600 | 195 | 48 | 0 |

Two campaigns on the coordinators, of 70 and 45 faults (seeds 801 and 802, three at once), kept all 20 promises.

**The price**, as medians of two runs each, beside 0.1.0 on a machine with a load of 35 to 45 on 32 cores. The figures include the
fresh read that now precedes every request, for revocations.

| | 0.1.0 | now |
|---|---|---|
| one job | 13, 17 ms | 45, 40 ms |
| 300 jobs in one request | 53, 65 ms | 109, 68 ms |
| a summary | 6, 6 ms | 19, 15 ms |
| single jobs a second, from three clients on three coordinators | 59, 102 | 40, 46 |

My first version asked one peer and changed to the other on a failure. A test that paused that peer lost the majority for 4 s,
because the try with the longest time-out went to it. Now the other peer is asked when the first is 200 ms late.

The call that reads a peer is 0.1.0's `copy` with more fields, which 0.1.0 ignores. So old and new form a majority. Three rolling
upgrades under load, in three orders, kept all 3,234 acknowledged jobs, and the longest gap between two was 0.8 s.

## The 503 from a healthy cluster

The store's size was sampled every 2 s, and jobs were refused at three quarters of the quota. A fast client crossed the last
quarter between two samples. etcd then hit its own quota and raised `NOSPACE`, and we reported that as "cannot write yet". With
64 MiB, one run had reached 59 when it was refused. With 40 MiB, three runs of three got the 503, with the alarm in etcd's log.
Now each submission reads the size and adds its own. etcd's quota is off, since it would refuse results too.
