# A move to another worker began a young proof again

State: fixed

Found by the campaign's test of time, as a break of `calm_costs_no_search`. The scheduler moved a proof of about 1 s from its lone worker to another, which then led.
A new dealer went on only from a checkpoint, and the first comes after 2 s. An older proof lost what followed its checkpoint, whenever its leader was drained, stopped or let go.

| option | why not |
|---|---|
| Save the first stretch at once. | The open stretches are still lost. |
| Suspend the proof before its leader changes. | Every member waits for the last open stretch, and a full disk still loses all. |
| Let stretches outlast epochs, and have a new dealer ask the owners what they have. | Chosen. It needs no word from the old dealer, and no disk. |

**Cost.** A stretch's tables are freed one report later. Each member keeps the exits of its last final stretch, and 4 bytes for each waiting state. After a change of leader, the exits of all open stretches are sent again.

**Tests.** Both tests of `Moves` in `tests/stretch/faults_test.cc` failed without the fix. They run real members on a seeded network and clock.
The simulator of whole nights now fails a proof that goes back with no fault, but 500 nights did not meet this bug.
