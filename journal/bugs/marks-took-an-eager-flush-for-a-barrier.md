# Marks took an eager flush for a barrier

State: fixed

Found by a tester (a model), by reading, before any release had it. A proof missed a violation. A reader takes its flag early, and the sender posts a `flush` that nobody waits for.
Another thread then loads the flag, which a real run can have left unplaced.

A served flush ends the note of early writes. That is right only if a run can leave the service out. But an eager direction serves a flush with whatever step lets it:
a load that pulls another word of the flag's request, or a `recv` that lets in a notice ahead of the flush. Neither needs the flag, and after either no race was seen.

| option | why not, or why |
|---|---|
| Make such a direction explicit in a proof. | Its accepts and acknowledgements would add states. |
| **Keep the note on an eager direction.** | Chosen. A flush that finds an empty queue there never ended it anyway. |

**Cost.** `striped-flush` with 10 slots, 5 rails and 24 messages keeps its 4,113 states.

**Wrong guesses.** Eager steps might also end a mark, by placing a heartbeat or committing a dead store. They do not: the heartbeat's accept is explicit, and so is every commit.

**Tests.** tests/litmus/unpolled-flush-places-no-word.ring and receive-that-frees-a-flush-places-no-word.ring, on which `differential_test` compares the proof.
