# As strict as stretches

## The problem

When [cells replaced stretches](one-engine-for-proofs.md), a reader ruled that [several fault tests had become looser](checks-of-0.7.0.md#fault-tests-that-changed). 3bc4ecbc makes each as strict again, mostly by changing the engine. A second reader (a model) compared them with 48af1956, and agreed.

| the test | what was wrong | the change |
|---|---|---|
| Transitions after a loss | What a member had given as done to one that was then lost was expanded twice. | The giver keeps those states in a pile of their own. After the loss it expands them only to take their steps off. Gifts are 6 to 14% of the states of large proofs, which bounds what that adds to a loss. |
| A step that lowers progress | A batch mixed values, and the expander does not say whose a successor is. | A batch goes to the expander one value at a time. |
| The judge's excuse for a young restart | A long proof went back to its base when its group doubled. | Once its line has moved, it ends its lap. Other proofs still begin again, as they did beside stretches. |
| The late holder, after 8 checkpoints | Images are not copied, so the one that came back was too small to go back for. | Shorter laps leave it a base. It is taken up in 10 of 10 kept seeds, and 98 of 100 others. |
| The stalled owner | **A bug.** Each lap has new links, which forgot a member's silence. With short laps, one that was silent at a lap's start was never suspected. | The leader counts unanswered greetings across laps. |
| The lost domain | **It hid a real loss.** It looked at the reported line, which leaves out what must be searched again. | A new test counts the states that are really expanded, at 20 moments. It failed until laps of short ranges were halved, to about 15 s. |
| Seeds 2666 and 3458 | They were kept for a checkpoint that is replaced while it loads. | They stay, and a new test forces that at each of 16 ticks. |

**Still weaker than stretches:** those copied a checkpoint every 2 s, and a lost domain now costs up to about 20 s. In the first lap of that test, whose values are small, it costs up to 24 values, back to the start. The cure is to copy images, which was not built.

## What the small batches cost

`group_bench` on one member, with a switch in one build, on a busy machine. Seconds for 1.5e6 states, or 3e6 in the last row.

| protocol | states in a call | whole batches | one value at a time |
|---|---|---|---|
| `duplex-credits` | 118 to 46 | 3.2, 3.4, 4.6 | 3.4, 3.4, 3.8 |
| `faa-revoke` | 68 to 24 | 5.4, 5.6, 5.9 | 4.9, 5.0, 5.8 |
| `shared-inbox` | 167 to 113 | 1.5, 1.9, 2.1 | 2.0, 2.0, 2.5 |
| `srd-reorder` | 94 to 49 | 9.7, 10.1, 10.5 | 8.3, 10.4, and one stopped at 20 s of the clock |
| `stripes-flush` | 67 to 67 | 5.1 to 5.8, six runs | 5.0 to 6.4, six runs |

The noise is larger than any difference. The cost of the shorter laps was not timed by itself.

## A flip between two losses

The books show up a changed state only while its member lasts. One that was expanded again for a loss, filed again, or filed from a piece of a base could leave successors with others, and a `safe` then had too high a count.

Each run in a pile now has a checksum. A batch of debts is compared with its sums after each call, and an outlet with its tally when its peer is lost. All of that comes before anything is sent.
A flip can still fall into the moment between a check and the next copy, or into the one run of a debt that is being read. That needs the member's loss too, before the next audit, and it cannot drop a state.

Both new tests fail without their check. In neither did the count come out wrong without it, so the wrong count itself is known only from reading.

## The planted removal that survived

`cells-quiet-before-the-leader-starts` went with its rule (f3550876). No search begins before the leader has answered itself, and all that have answered are admitted before anybody asks whether the group is quiet.

## What went wrong

- My first test of that flip passed without the fix. Its lost member had never given anything as done.
- Four more bytes in each run made a test of a full disk fail. Threads share a disk, and one starved while two others held free pages. They now give those back at once, and 12 of 12 seeds pass, where 5 did. Dropping the logs of whoever is over its share changed nothing.
- A third pile for each peer made a crawling member slower to save, and its test failed. Empty piles are now skipped. It still missed by 1%, since its fast past faded only with states. Speeds now fade with time.
- I first let the estimate of a backlog fade in that way too, and two tests of tight memory failed.
- Storms of laggards seemed to stand still. Each that I traced was a crawling leader, which cells cannot leave out by themselves. The leader's own survey is no longer waited for once another has done that band.

## A third reading, against 0.7.0

A model that wrote neither the tests nor the engine compared them with the tests of stretches at 3889c301, line by line.

| the test | ruling |
|---|---|
| Transitions after a loss | **As strict.** `expect_same_proof` is the same text, with exact transitions, and each test of `long_faults_test.cc` that had it still calls it. |
| A step that lowers progress | **Stricter.** The same meddled step, now in a whole search, with three widths of bands. |
| The judge's excuse for a young restart | **As strict for long proofs.** The words "its group has grown" are still excused everywhere. But in a night with no fault `see_line` fails any fall of the line, as it did, and with faults the old judge had no bound on lost work either. For short proofs, whose line says little, the excuse has no bound, as in 0.7.0. |
| The late holder | **As strict.** `storm.cc`, with its head start of 8, is unchanged, and so are the seeds and the demand that each takes up a later checkpoint. Its tuning is that of the new engine. |
| The stalled owner | **Stricter.** The old test is back word for word, and a second strikes at 23 moments. |
| The lost domain | **The test is stricter, and the product weaker.** It keeps the bound of 10 values and also counts expanded states. But it runs with a test's tuning. With the default one, a lost domain costs about 20 s where it cost 2, and nothing tests a first lap. That is an open bug in the known issues. |

One helper is looser than it was. `line_after_regrouping` read the line ten ticks after a loss, and now waits without a limit until the group searches, so six tests no longer bound the time of a restore.
