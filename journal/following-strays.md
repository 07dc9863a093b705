# Following strays

**Problem.** Under the default `reuse = same`, each ring that reset after sending, and did not wait for `drained`, was `incomplete`: the broken ones too. The fabric had one bit for [strays](bugs/verdicts-new-what-the-model-assumes.md), and no steps.

**Sources.** `check_psn`, `check_op_seq` and `duplicate_request` in Linux's `rxe_resp.c`, and `check_psn`, `check_ack` and `retransmit_timer` in `rxe_comp.c`. Nothing was tried on an adapter.

## Options

Only the last was built, so the others have no numbers.

| option | why not |
|---|---|
| Make each accepted packet stale at a reset. | Stale packets come in any order, and an `imm` comes without its word. A responder takes only the next number, so a copy of a flag cannot pass that of its data. |
| A set of distinct copies that stay until they expire. | It bounds endless rings. But an atomic could then run any number of times after one reset, where hardware runs it once more. |
| Always keep a log of what the responder took. | The log puts the past into the state, also for rings that wait for `drained` and never need it. |
| **Keep the log only in a second round.** | A ring that drains keeps its one bit: `reconnect.ring` with 8 slots and 8 messages takes 1,142,187 states and 3 s on 4 threads. Its bug takes 2,616 states in the second round. |

A log that is full sets a bit and holds up no step. A reset that meets the bit asks for more room, and past 64 the job is `incomplete`, so the room decides no `safe`.

An old acknowledgement completes a request and leaves its packets in flight, in order. Making those packets stale would have needed no new field, but would have let new writes pass each other.

## What is left

docs/fabric/resets.md lists the runs that still leave a job undecided. Old responses to reads and atomics would carry values between words, which the analyses of ranges and results assume cannot happen.
The second round has no dead values, since a copy brings a value back, and no pulled steps, since a copy has no event. What that costs was not measured.

Stale packets have since got [an order of their own](bugs/verdicts-stale-packets-in-any-order.md).

## Mistakes

- My first design took an expiry for the start of a new series. A flag's copy could then have arrived though its data's had expired. A copy now records what came before it.
- The native reset looked at `rejoining` after it had cleared it, and so called a ring `safe` that the literal rule left undecided. A test of each row of that list found it.
- That row was also a false `safe` from before. If a responder takes a packet between its requester's reset and its own, the requester is ahead for good. Only the bit for strays noticed, so a wait for `quiet()` hid it.
- With a full log, merged steps reach fewer states than literal ones: an eager post skips the expiry that would have made room. Both searches are then undecided, so the comparison holds only native code against merged steps there.

## Named connections

Resets were paired by their order. A client that rebuilt its end twice, and a server that answered both requests, thus ended disconnected, and the fix of `stale-handshake` had a false violation.
`reset(q, N)` pairs them by a number, which is kept only while its end is disconnected. That fix is now `safe` in 67 states. Under `reuse = same` the number would have to travel with each stray, since a later connection can name it again. So it is refused there.
