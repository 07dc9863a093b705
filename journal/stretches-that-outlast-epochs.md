# Stretches that outlast epochs

**The problem.** Any lost owner, and any new leader, threw away all open stretches, and all final ones since the checkpoint. That included what the others had searched while the loss went unnoticed.
[On real machines](stretches-on-real-machines.md), faults cost 1.40 times the calm run.

| option | judgement |
|---|---|
| Mend the epoch: give the lost stretch a new owner, and reconnect its neighbours. | Not built. Batches of the old and new owner would have to be told apart, and a lost dealer needs a second mechanism. |
| Begin a new epoch, in which owners keep their stretches and send all exits again. | Chosen. A kept stretch is one with very good seeds, so the rule that ends the search is unchanged. It also [mends a move](bugs/jobs-new-move-restarts-a-young-proof.md). |

**What it broke.** A state that changed in its queue was found only by its owner's audit. Its successors could now outlive that owner, and add to the count. So each waiting state has a stamp of 4 bytes, which is checked with each batch of steps. On one loaded core, `check` of 200 messages took 10.8 and 11.0 s of processor time with it, and 10.1 and 10.8 s before.
The planted bug `checkpoint-loaded-in-part` then survived, since a loss seldom loads a checkpoint. The test of a suspended proof now allows no recovery, and catches it.

## Figures

`faa-revoke` with 3 slots and 2,000 messages has 35,495,413 states. It ran on 9 local workers, and one was restarted every 3 s, or once the last had gone. All runs gave the same count and digest.
These are single runs on 32 cores with a load of 68 to 105, which was highest in the first row's runs with faults. The two calm runs of the second row show how little a ratio can be trusted.

| seconds | calm | SIGKILL | SIGTERM |
|---|---|---|---|
| before | 18.7 | 94.9 | 48.4 |
| after | 18.0 and 32.4 | 23.2 | 27.2 |

**Where the seconds go.** The dealer begins its new epoch 3 to 13 ms after the scheduler has declared the loss. The rest was searching again, and noticing the loss, which has not changed:
up to 1.5 s for a crash, and up to 14 s for silence. The others now keep what they search meanwhile, which is at most 16 stretches each.

On 80 simulated members, with 490,000 states in 700 values, replacing one member midway cost 0.4% more time, the dealer 1.1%, and 20 members at once 3.2%. It has not been measured on separate machines.
