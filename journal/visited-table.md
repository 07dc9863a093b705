# Which table holds the visited set

## The problem

A worker with 4 GiB must hold its share of a 5e9-state job, about 156 million states, at under 16 bytes each, with a
collision probability under 1e-9. A job's size is not known when it starts.

All times here come from a virtual machine that other builds and tests kept at a load of 5 to 80 on 32 threads. Repeats
differed by up to 30%. For later comparisons I ran the variants side by side under `perf`, and divided the shard's samples
by those of the successor code, which none of them changed.

## Two tables

I built both, with a benchmark over 32 tables of uneven size in which every fifth probe is a repeat. It is
`tests/shard/table_bench.cc` in commit 04e8402.

| 156 million states | bytes a state | ns a state | can grow | collision probability at 1.2e10 |
|---|---|---|---|---|
| 8-byte entries, sized exactly beforehand | 16.0 | 49 | no | 4.0e-10 (0.62 comparisons a state, over 2^64) |
| buckets of five 96-bit entries, growing under a 3,000 MiB budget | 14.9 | 181 | yes | 9.1e-10 |
| the same buckets with no pressure (60 million states) | 23.1 | 78 | yes | 9.1e-10 |

The 8-byte table won on speed, and by a lot when memory is short. But it was told the final size. It keeps no copy of the
bits that chose an entry's slot, so it cannot be rehashed, and it cannot be sent to another worker or written to a log
from its own contents.

## Why the slower one stays

The sweep line decided it. Delivered messages are never undelivered, so states behind the frontier's least progress can
be freed. The simplest exact way is a table for each partition and value of progress, and those start empty and must grow.
The other way I considered, a few tag bits an entry and dropping at rehash, needs a special case for windows wider than
the tag; I did not build it.

On `bench/failover-ring.ring` at 20, 80, 16 (161 million states, one shard, 32 partitions, a 2,900 MiB budget):

| | live states at most | bytes a state, frontiers included | ns a state, successors included |
|---|---|---|---|
| with the sweep line | 15.6% | 4.6 | 222 |
| without | 100% | 17.4 | 278 |

I had expected it to gain more. Live states peak at about the window over the number of messages, so short runs gain
little: 25% to 75% stayed live in seven smaller cases. Without it we miss 16 bytes a state on this run.

Many small tables have a price. Reaching a bucket takes three dependent loads before the prefetch, and with 1,024
partitions served by one thread, hashed plainly, the loop with those loads was over half of the run. Giving them a pass of
their own helped. A projection hides most of the rest, because successive states then share their partition.

## Wrong guesses

- **The prefetch was not there.** The first benchmark took 150 to 280 ns a state, and I suspected the hypervisor's page
  tables. A bare loop fetched random lines of a gigabyte in 7 ns. `objdump` then showed no prefetch instruction at all:
  g++ 12 had judged the small function that held it free of effects, and removed the call. It is now `always_inline`.
- **I feared rehashing.** Done in bucket order, it was 5 to 7% of the table's time while tables double.
- **One prefetched bucket is not enough.** Probes that run past the prefetched ones pay a whole miss. Growing at 66% in
  place of 76% took inserting from 0.34 to 0.24 of the successor code's time. In nearly full tables, prefetching four to six
  buckets in place of two took it from 0.88 to about 0.6.
- **Fresh pages cost as much as the search.** In some runs the kernel's first clearing of huge pages was half of the time.
  So segments are never given back, and growth reuses the ones that it has just emptied.

## The hash

I did not use XXH3's 128-bit form, because I could not bound its collisions for states that differ in a single field. NH has
such a bound. It was first scalar, with 64-bit factors, and was the shard's largest cost on 16 threads (19% of all
samples). With 32-bit factors it vectorises, and one pass gives the partition too. That gained less than I hoped: hashing
went from 0.29 to 0.23 of the successor code's time on one partition.

Three families of 2^26 counter-like states gave 1,945 to 2,063 collisions in each of three 40-bit windows of the
fingerprint, where chance gives 2,048 ± 45. All but two of the nine lie within two deviations.

Writing a test of damaged logs made me put progress into the digest. Otherwise a flipped bit in a run's progress would file good
fingerprints in a table where nothing looks for them, and the count and digest would still match.
