# Memory and long proofs by cells

## The problem

On 128 workers, cells held 63 to 131 bytes for each state. A member whose tables did not fit sent the whole proof back to levels.
Retiring a band freed its tables and logs, but not the copies for a loss, which grew with every state ever sent. At 15 to 40 bytes a state, a job of 5e9 states on 19 workers needs 4 to 10 GB of copies on each, and a worker has 6.4 GB of memory and disk together.
With 16 fixed bands, 3,000 messages ran as one narrow front, twice as slowly as by stretches.

## Overflow (a591f8cc)

A cell already had the parts of a partition, so its tables use the sorted runs, filters and delayed look-ups of levels.

| option | why not, or why |
|---|---|
| A cold cell drops its table, and makes it again from its log | One late state would cost a whole cell's reading. Logs are also two or three times the size of tables, so the disk is full first. |
| Write logs to disk from the start, to hold 30 bytes a state always | Checkpoints need the same disk for the same bytes. Memory that is idle costs nothing. |
| **Spill from three quarters full, and drop logs when the disk is full too** | The limit is then the table alone, as for levels. A cell with no log cannot move. |

Logs were lists of frontiers, each with a half-empty last block, and small ones were encoded twice. They are now one stream of bytes, which frontiers, outlets and gifts join as they are.

`shared-inbox` with 8 slots and 12 messages has 1.01e8 states, and up to 1.27e7 in one value. These are single runs on a busy machine.

| | live states at the peak | resident | states/s |
|---|---|---|---|
| `check` on 5 threads, `--memory 600MiB` | 2.6e7 | 577 MiB, or 23 bytes for each | 0.9e6 to 1.0e6 throughout |
| 5 workers of 256M, each with 100M of disk, for 50 s | 2.0e7 to 2.4e7 | within their limits | 1.4e6 to 1.6e6 throughout |

With ample memory the same job holds about 70 bytes for each live state.

## Freeing the copies

Once a line has passed its audit, a loss still needs the states that cross it. Those that a member made for its own cells are nowhere else.

| option | why not, or why |
|---|---|
| Bands that roll, with crossing states mirrored as they are made | No barrier. But books, tree and images must all forget their low end while members hear of it at different times. |
| **Laps** (c982e4f4) | Nothing changes inside an epoch, and a new epoch frees all. The band beyond the horizon is never due, so its tables are the crossing states, each once. The audit gains one rule. |

A lap's end costs its tail, the copying of the base and the next survey. On 120 workers the last two took 2.5 s after a lap with 3.5e7 entries, and 0.08 s by ranges.

Ranges needed little. States for a range that nobody owns wait like those for a lost member, so rule 4 of the audit covers them, and the scout of stretches serves unchanged.

## On 128 workers: what failed

`shared-inbox` with 12 slots and 18 messages (about 2.6e9 states) ran on workers of 700M with 700M of disk. That is twice as tight as 5e10 states on 1,000 real ones. **It did not end**: it ran out of room three times, and went by levels. All local tests had passed.

| what the leader's log showed | the change (67ee062c) |
|---|---|
| A member failed as its disk filled, with the group's logs not yet dropped. I infer a gift or a piece, which takes its memory within one call. | Room is also made between runs of records. |
| Copies reached 63% of a member's room. Holding members back makes them hungry, and each gift leaves two more copies. | A full giver moves at most 8 states for each that waits, in place of 64. |
| The line lagged 14 s behind the work. A busy member sends to each of 127 peers only every 2.4 s, which I take for the cause. | Outlets with states of a lower band go first. |
| A lap was ended two bands above that line, so all 5e8 states became the base. | It ends only where less than a 16th of the work lies above. |
| One band of four values had 40% of the job. | A first lap has at most two values in a band. |

These were made together, so what each gains alone is not known.

**It still does not end.** At ec958a79 it survived a machine killed at 1.2e9 states, and ran at 2.5e7 a second to 1.93e9. There three members ran out of room within 0.2 s, and it started again with no base.
With one value in each band it then failed at 1,349,568,054 states. In the first run it had failed at exactly that count, as a lap ended. So the end of a lap is the weak point, and probably was at 1.93e9 too.

The cause is not confirmed. A vault has a scratch file of its own, and the epoch's file keeps all the disk that it ever took, so pieces must fit in memory three times over. They may also be very uneven, since cells beyond the horizon are never given away.

Before those changes, `stripes-flush` with 12 slots and 24 messages ended on 49 real workers, with 2.87e9 states in 103 GB. But its last 9% took 230 s. Its count stood still for about 25 s, fell by over 3e8, and took a minute to come back.
That fits a lap that ended with 13% of the job in its base. A 16th is still dear, and no run has tuned it.

## Long proofs

| job | where | stretches | cells |
|---|---|---|---|
| `faa-revoke`, 3,000 messages, 2.7e6 states | 5 busy threads, processor time | 18.9 s | 21.0 s |
| `faa-revoke`, 10 slots, 100 messages, 8.7e6 | the same | 68.8 s | 66.1 s |
| `faa-revoke`, 10 slots, 20,000 messages, stopped at 80 s | 128 workers | 2.4e7 states/s, 93% searching | 2.1e7 states/s, 86% searching |

All are single runs, and the digests of the first two agree. In the third, the group held 3 to 16 GB in every lap, so memory is flat. A range there was one value of half a second, and a member asks for the next only once it is idle.

On a quiet machine, `check` ran on 8 threads at 339d9703, and alternately with `most_cell_progress` at its largest. These are seconds from start to verdict in three runs each, with equal digests. Cells were tuned on none of the first three.

| job | states | stretches | cells | medians |
|---|---|---|---|---|
| `replica-chain`, 6 slots, 1,000 messages | 8.2e7 | 57.9, 60.2, 71.0 | 32.8, 34.4, 35.2 | 0.57 |
| `gpu-inbox`, 6 slots, 12,000 messages | 2.3e7 | 11.8, 12.0, 12.3 | 12.2, 12.7, 13.5 | 1.06 |
| `srd-reorder`, 2,000 messages | 1.6e7 | 17.6, 17.8, 19.1 | 19.8, 20.4, 21.9 | 1.15 |
| `faa-revoke`, 41,000 messages | 3.7e7 | 18.7, 19.1, 20.4 | 21.0, 22.1, 23.2 | 1.16 |

The last three were not profiled. The first shows what the switch costs: that job still goes by stretches.

**Stretches stay, for proofs of over 512 messages.** Cells miss the 10% asked for on two of these four, and on 128 workers. Stretches also do four things that their fault tests demand:

- They deal a silent owner's stretch again without the scheduler.
- They ask for fewer members when seeds are poor. Cells fall back on gifts, and their group never shrinks.
- They save a checkpoint every 2 s, where cells take 30.
- A leaver costs them nothing.

`any` gains nothing from laps: its states have no progress, in any engine.

## Wrong guesses

- A range's time included its scout's. A short range then seemed ten times as dear, so laps swung between ranges and surveys.
- A member that ran out of room always waited for a larger group. In one storm the group grew to 143, with every band of a small sample dealt to the same member. It now waits only if the group as a whole is full.
- Pieces were copied only once members had started, so three losses during one survey lost a base. A survey is now cut short while a piece lacks copies.
- A holder that was still surveying was not let in, so its piece counted as lost, again and again.

## The hot path

In a profile of `shared-inbox` on 5 threads, the engine had about 28% of the samples: encoding 7.0, hashing 5.7, probing 3.8, decoding 3.3, copying 2.8 and first touches of pages 2.7. The rest is the model's steps.
988d2302 splits a large cell into at least eight parts, in place of four, and encodes whole groups of words without the loop over halves. Encoding then had 3.3% of the same profile, for the two changes together. Eight parts made small members run out of room, so small cells keep four.

Not done: a split is still one call of up to a second, and the survey with fewer forks was not tried. It would give each band to fewer members, who would then work far apart, against the line.

## Planted removals

`tests/mutants/bugs/cells.toml` removes 13 rules of laps and overflow. One rule turned out to be implied by another, and went.
One removal is caught by no test and is not in that file: a member that is idle while states wait to be looked up on disk. The audit looks them up first, so that matters only when a filter has admitted a new state at the very end, and then fails rule 3.

## Next

- Laps now [end on a full disk](a-lap-on-a-full-disk.md), and [stretches are gone](one-engine-for-proofs.md).
- A gift's receiver holds the done states twice, in its log and as a copy. They could share pages.
- After one shortage, every later lap is tight, even if the group has grown.
