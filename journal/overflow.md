# Overflow to disk

## The problem

A job that outgrew its workers' memory ended, although each had 8 GiB of disk. The aim was that a job that needs 4 times its memory takes at most
twice as long, and that one that fits is no slower.

All runs are `check --workers 1` on scaled-down jobs of the wide night, once each, on a virtual machine at a load of 15 to 45 on 32 cores.
Every finished run gave the count and digest of the run in memory. The machine has far more page cache than a worker does, so I also used a
*model disk*: a preloaded library that delays reads and writes to 20,000 requests and 400 MB a second, with 0.2 ms of latency and no cache.

## Levels

A state in a level took its words and 24 bytes. It is now encoded against the one before, in the format that logs use: 18 bytes and an 8-byte mask,
in place of 184, on `rsocket-credits`. Encoding and decoding are 10% of a search, and the copies and cache misses that they save are nearly as much. Side by side under `perf`,
85 million states took 45,800 samples outside the kernel, against 47,300 for 0.1.0. Peak memory with no pressure fell by 18 to 35%.

- Splitting tables, to bound the time of one growth, first cost 10% more, because a table was split just after it had doubled. It is now split in place of growing.
- I blamed the decoder's time on store forwarding, and then on `vpexpandb` from memory. Neither change moved it.

## Three designs for the visited set

All write cold slices to sorted runs. They differ in how a successor is checked against a run.

| design | commit |
|---|---|
| *Filter and read:* a Bloom filter, and one read at once for each state that it admits | 29aaa31 |
| *Delay:* no filter; all successors of a spilled slice are sorted and looked up in batches | 15d87e9, with `may_hold` made true |
| *Filter and delay:* only what the filter admits is batched | 15d87e9 |

Seconds under `--memory 256M`, which leaves about 110 MiB for states:

| job | in memory | filter and read, page cache | model disk | delay, model disk | filter and delay, model disk |
|---|---|---|---|---|---|
| `fetch-add-tail`, 31 million | 5.8 | 8.8 | 15.2 | 35.9 | 9.7 |
| `cursor-rewind`, 33 million | 5.9 | 8.9 | 32.3 | | 11.9 |
| `rsocket-credits`, 46 million | 11.5 | 16.6 | 40.0 | over 300 | 24.0 |
| `standby-replay`, 47 million | 9.8 | 18.6 | 369 | | 37.6 |

With the page cache the first design looked finished. But `standby-replay` meets a spilled state for 4% of its new ones, where the others meet 0.1 to 0.4%, and
1.7 million reads in a row take six minutes on a disk. Plain delayed detection reads the runs again for every batch: 89 GB before I stopped it.
Its batches were a 48th of the memory, so one pass a level would read less, but a ring keeps tens of levels alive and each pass reads them all. The third design stays.

## Tuning

- **Tight tables were the largest cost, not the disk.** Under pressure, tables ran 81 to 90% full and grew by a ninth. That was 34,000 extra samples of 109,000,
  against about 8,000 for all the sorting and writing. At 58 to 82%, `cursor-rewind` went from 25.6 to 19.0 s and `standby-replay` from 33.6 to 29.1 s, for 20 to 25% more
  reading. On the model disk it is a wash, or a loss of 15%. Tight tables are now only for when there is no disk.
- **The choice of what to spill hardly matters.** Weighing a probe as 4, 64 or 1,000 fingerprints gave 2.9, 2.1 and 1.9 million candidates. Weighing
  repeats above other probes gave 2.8 million. Only 3% of candidates were the filter's errors.
- Deciding a batch while the next one fills, to overlap its reads, gained 3 to 13% on the model disk.

## Against the aim

These are single runs of `check --workers 1` on four scaled-down jobs of `bench/wide-night`, four at a time on a busy 32-core EPYC
virtual machine with one virtual disk, under the fabric of 0.1.0. Each has `--memory` such that its states get a quarter of what they need with `--disk 0`. The
last column drops the file from the page cache ten times a second, as on a machine with no memory to spare.

| variant | states | in memory | `--memory` | overflowing | with no page cache |
|---|---|---|---|---|---|
| `rsocket-credits`, `BYTES=16 HALF=3 RQ=4 SQ=4` | 106 million | 27.8 s | 560M | 1.25 times | 1.7 times |
| `cursor-rewind`, `SLOTS=9 WINDOW=4 MESSAGES=16` | 85 million | 14.5 s | 360M | 1.3 times | 2.1 times |
| `fetch-add-tail`, `SLOTS=22 WINDOW=13 FAULTS=3 MESSAGES=34` | 125 million | 27.0 s | 400M | 1.4 times | 2.2 times |
| `standby-replay`, `SLOTS=8 WORDS=2 WINDOW=7 FAULTS=2 MESSAGES=15` | 85 million | 17.7 s | 375M | 1.6 times | 3.0 times |

They write 30 to 45 bytes for each state, and read 25 to 170. A variant reads more the more often it returns to states of earlier levels.

With a quarter of the memory that their states need, those four jobs take 1.25 to 1.6 times as long with the page cache,
and 1.7 to 3.0 without. On the model disk they take 1.5, 2.3, 2.2 and 4.1 times, in that table's order. So the aim is
met where reads are cheap, and missed on a slow disk, most of all by a variant that often returns to old states. With 7
to 15 times too little, under `--memory 256M` and with the page cache, they took 1.7 to 2.2 times as long, and read up
to 46 GB.

What I would try next: merges read and write on the search's own thread, and the last candidates of a level are read while nothing else runs.
