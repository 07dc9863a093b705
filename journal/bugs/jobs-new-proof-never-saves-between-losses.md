# A proof by stretches never ended if it lost a worker every 2 s

State: fixed

Found by a tester (a model), by reading. The 2 s to the next checkpoint began anew with each epoch, so shorter epochs saved nothing. A smaller group helps against losses, but not a job with a fixed group.

| option | why not, or why |
|---|---|
| Carry the time over from epoch to epoch. | A new dealer does not have it. |
| Save the first stretch of every epoch. | Each small proof would write and copy a file. |
| **Do that only after losses, and double the gap from there.** | Chosen. A calm fleet pays nothing, and a failing one a few more checkpoints in an epoch's first 2 s. |

**Test.** `Losses.AProofGetsOnThoughTheyComeMoreOftenThanCheckpoints`. Without the fix it stood at value 16 of 47 after 60 losses.
