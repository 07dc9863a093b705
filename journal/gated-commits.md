# Store buffers and large hangs in the search for a shortest trace

Jobs with a violation were most of the wide night's time. `nccl-port-failover` took 682 s, and still ended with `minimal` false.
Times here are processor seconds of single runs on a busy machine, good to about 25%. Counts are exact.

## Where the time went

Compiling, the pilot and the random runs took under 4 s of every job. The rest was the last search by levels, but for the two large hangs.

| job | last search | without busy states | with sure steps too | with no judge | besides |
|---|---|---|---|---|---|
| `nccl-port-failover` | about 530 | | | 198 | about 170 in smaller steps, in vain |
| `standby-replay` | 45 | 45 | | | 15 of it in the last level; replay 8 |
| `cursor-rewind` | 8.9 | 7.8 | 6.2 | 5.5 | |
| `srd-reorder` | 27 | 20 | 17 | 15 | |
| `duplex-credits` | 8.4 | 7.4 | 5.3 | 4.3 | |
| `mpsc-tickets` | 48 | 36 | 25 | 29 | walk back 2 |
| `stripes-flush` | 8.5 | 6.4 | 7.0 | 6.1 | |
| `faa-revoke` | 30 | 24 | 27 | 27 | walk back 3 |
| `failback-arm` | 10 | 8.9 | | | 5 of it in the walk back; two proofs 12; replay 7 |

So a judge that cost nothing would gain under 3 times. Only fewer states could gain more.

## Store buffers

We guessed that leftovers of a recovery multiplied `nccl-port-failover`. Clearing `repaired` changed no count, but `cpu = sc` gave 11 times fewer states.
Its receiver posts behind its stores, which made a step of every commit.

| | states | depth |
|---|---|---|
| before | 115,293,498 | 95 |
| only the commit that sends a post is a step | 89,969,778 | 74 |
| and [gated commits](../docs/design/reductions.md#further-rules) | 4,529,257 | 65 |

The first alone made the search in smaller steps needless, since the hang now shows soon enough after its busy state. Gated commits have been seen to gain on this family only. They need a peer that reads only after a handshake by notices.

They are off under marks. A store that is committed within its own step is in no state's buffer, so its race would be missed.

**Tests.** The first random variants caught 3 of the 9 planted bugs that were run, and the second 2 of 7. Their threads ended, or waited for sums that could not come true, so all that they had seen was dead.
And a gate can as well be passed early, unless its thread first writes a word that the storer loads. `--gates` now has a plot for each way round a gate.
Of 15 planted bugs, 11 are caught. Those that drop the conditions on `arm`, crashes, device memory and the time of a post survived 200 seeds, and the last one four plots of its own.
No run is known that needs those four conditions. They stay, since they only turn the rule off, and their bugs are not listed.

The comparison of futures no longer demands a state in which a thread waits only for such commits, since the rule leaves those out on purpose.

## Large hangs

- The last level of `standby-replay` had only 41 stuck rests and six chains, which took 12 s. We first blamed the short searches, and skipping those gained nothing.
  A chain that met a hang searched it again from each earlier link. It now tries the first link first, whose hang holds all the others.
- A replay expanded each state of a hang twice, to see which bounds wait there.
- `failback-arm` met its hang in a proof with marks, and then again in one without. Only an alarm that may be false now gets the second proof.

In alternate runs against 066c9e1f, which lacks the day's other changes too, `failback-arm` went from 32.6, 30.9 and 29.3 s to 21.6, 25.3 and 17.3 s. The proof that it lost took 6 s. The other two were not timed apart.

## What was not built

| option | why not |
|---|---|
| A lower bound on the steps to a violation | Any quiet state may be stuck, so the bound is 0. The early traces of these jobs were 1.2 to 4 times too deep. |
| Early credits and subsumed steps by levels | Measured: 3 times fewer states on `cursor-rewind`, 1.4 on `stripes-flush` and `failback-arm`, and 1.0 to 1.2 on six others. Neither has an argument for the least depth, and a path would have to spell the credits out. |
| Sure steps, and judging only the last level | It gains up to 1.4 times, and doubles the three jobs whose shortest violation is a hang. |
| Judging a busy state only if no successor has a lower hash | A successor may cross a failed path, and so have a way out that the state lacks. Every k-th level would be sound, for up to 1.3 times, but an expander does not know its level. |
| Marks, but not on the words that race before the violation | Depth would then depend on what had raced. |
