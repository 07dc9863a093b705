# The coordinators' slowest answers

Three promises were broken: 2 s for a cancel, 2 s for a `status`, and 20 s to be ready. `bench/slowest` gives each coordinator one core, with its etcd and helpers.
Old (066c9e1f) and new (409fe02b) ran alternately, three times each, on an otherwise idle AMD EPYC with 32 virtual cores. The four cases ran side by side, and were cut off after 110 s.

| seconds | old | new |
|---|---|---|
| 10,000 jobs have ended after a cancel, by the command | 23 to 30 | 1.3 to 1.8; it returns after 2.0 to 2.9 |
| the same, by the API | 21 to 26 | 1.5 to 1.6; it answers after 1.9 to 2.0 |
| the slowest `status` beside a flood of jobs with 99,000 parameters | one run failed a `cancel`, and two did not end | 1.3 to 1.9 |
| the slowest `GET` of one user's jobs, or of one job, there | | 0.1 to 0.6 |
| the slowest first page of the dashboard there | | **2.2 to 3.0**; median 1.1 |
| the slowest cancel of one job there | | **3.0 to 4.9**; median 0.3 |
| one coordinator is ready, with 109,500 jobs in 1.2 GiB | 36 to 39 | 11 to 13 |
| all three are | did not end; 54 on a crowded machine | **20.8 to 21.7** |

The flood lasted 40 s, and filled the store after 24 requests. Later ones were checked and refused.

## A cancel

Each job's result repeated its parameters, so each was a blob to compress, write and read back, and 32 were saved at a time. The record has the parameters, so results now lack them, and a cancelled sweep shares one blob.
Up to 1,024 such results share an entry. The command first fetched all jobs, to check their owners before ten requests, and now sends one. These changes were measured only together.

Ending queued jobs in the cancel's own entry would be quicker still, and was not built: only the scheduler knows that a job has found no violation.

## A list

`status` lists the newest 50 jobs, which were the flood's. It copied, parsed and printed 99,000 parameters for each, and parsed them again in each result. Copies of a record now share them, and tables ask for the first 2 KiB.
Cutting them in every list was rejected, since `report` pairs jobs by their parameters.

## A start

Each row is one run on a crowded machine.

| change | one restarts | all three | seconds of one's core |
|---|---|---|---|
| none | 38 | 54 | 32 |
| Entries are read with no JSON tree. | 29 | 53 | 25 |
| Also one zstd context a thread, and the log from the database's file. | 13 | 18 | 12 |

I had guessed that decoding was the cost. But etcd's JSON gateway and its start took 55% of the samples. Another 11% were `cpuid`, which zstd runs for each new context, and which a virtual machine traps.

A saved index would be one more thing to damage or put back. The file needs no trust: each entry names the random id of the one before, so a chain is true if two members hold its last entry.
It ends at the peer's high-water mark, since a member compares its mark with the log only when it is asked for that entry. A gap ends the chain, and etcd gives the rest.
A reader (a model) found one exception: a marker has the id of its lost entry, which a free page may still hold. One coordinator could then apply the entry, and the others the marker. So the chain also ends where the file has two values with one id.
That was shown with a made-up file only. It would be missed if this member's marker were damaged too, or lay beyond the 256 MiB that are read.
The price is that a start with a long log no longer finds damage in a peer's early entries, or in its own database's tree. The scrubber still does.

Half of what is left is etcd's opening of its database. A cold round pays that twice, since the third starts after the other two, which are ready some 6 s sooner.
Taking the checksum of etcd's log eight bytes at a time gained nothing that showed (17.5 and 20.3 s, against 19.3 and 17.6), and was dropped.

## 5,000 workers

Stand-ins with real links ran 3,000 jobs of one worker's minute each. They search nothing.

| | old | new |
|---|---|---|
| idle: a follower's core, and the scheduler's | 38 to 42%, 47 to 51% | 24 to 28%, 34 to 39% |
| the jobs, whose work is 36 s of the fleet | 64 and 68 s; one run was cut off | 60 to 63 s |
| the scheduler's core meanwhile | 98 to 99% | **98%** |
| the slowest `status` | 0.9 to 1.2 s | 0.7 to 0.8 s |
| the next scheduler has all workers | 2.1 to 2.7 s | 2.2 to 2.3 s |

No run that ended took a worker for lost, or had a needless election. The gain is from two trees of all workers that were walked every 20 and 50 ms, and from signing a bookmark once a turn.
With 50 jobs ending each second, the scheduler's core is full, and probably sets the pace. That was not profiled apart.
