# Shared completion queues, resets, keys and SRD

All four start from the same choice: a direction that uses one is explicit, and the new steps mostly commute with nothing.
That is always right, and no other variant pays for it. Nothing faster was built, so there is no loser to compare with.

A two-slot ring of four messages, which polls each write, has 64 states. It has 305 with a shared completion queue on its data
direction, 387 with its slots in a region, and 392 with one reset at its end. Most of that is accepts and acknowledgements that
were eager. The next step would be to let a direction accept lazily while it acknowledges explicitly.

## Shared completion queues

A queue could hold the completions themselves. Instead each end keeps its own, and the queue holds only whose turn it is. `poll(c)`
is then the old `poll`, with its end picked by the head of the queue, and statuses, ids and places needed no change.

An eager `poll` looks harmless, since it only makes room. But room is what decides `overrun`, so it is explicit.
rdma-unit-test's `SendSharedCqOverflow` shows that an adapter either loses completions or stops, so the run ends there.

The notes do not say what `which` is. It counts the queue pairs that use the queue, so for `link[i]` it is `i`. They also give a
queue pair one queue, which leaves its other end without. `completions = {c, d}` names one for each.

## Reset

mlx5's `mlx5_modify_qp` cleans the end's entries out of its completion queues on a reset, and rxe drains its packets and
receives. That agrees with the notes. They leave three things open.

- **A notice in the placement queue.** If it outlived the reset, the fixed `message-from-last-connection` would still fail. A
  reset drops it.
- **One end has reset and the other has not.** Numbering the connections makes a loop of resets infinite. One bit for each end
  is enough: it has reset and its peer has not. Until then a request can time out for free, since nothing answers it.
- **Where stale packets stand.** The first design kept them as a prefix of those in flight. Then a stale write can never land
  after a new one, yet a reused queue pair takes a packet whenever its sequence number fits. That would have been a false `safe`,
  so they have a queue of their own. To avoid a second Accept, a stale packet is put first in flight and the end is marked as in
  error for that moment. Receives, keys and device memory then apply without knowing of resets.

Under `same`, each reset adds stale packets. Keeping only the newest generation breaks eager transmission: merged steps would
have sent a packet, and so lost the older generation, where literal steps need not. So generations are appended up to a bound, which
the result names, and they vanish newest first, which undoes a transmission.

Not modelled: a stale packet uses up a sequence number, so a real adapter would drop one new packet as a duplicate. The
result lists that as an assumption.

One random variant in about 3,000 showed the native engine two states short. I suspected the key and the layout, and was wrong. The
expander stopped at an action's first choice that was not enabled, and a stale notice without a receive hid the words behind it.
`kTryNextChoice` mends that.

## Keys

The notes put both ends in error in one step. In rxe (`do_class_ac_error`) only the responder fails at once, and the requester
learns from a NAK. In one step, `ACCESS` would go to the oldest unacknowledged request, which may be an innocent one. So there are two steps,
earlier requests complete in between, and a fault can still turn the NAK into `RETRY_EXC`.

Keys wrap at 256. That keeps a loop of revocations finite, and an old key does come back on real hardware.

`revoke` waits until the region has no accepted word at all, and does not note them as `settle` does. The two differ only if a
peer uses the new key before `revoke` has returned, and noting would cost a counter for each end.

## SRD

The plan was to build on `arrival = any`. But there a request counts as accepted only in order, and packets have no tie to their
requests. Moving a request to the front as a step of its own would never let a state be quiet. So each word and notice is a piece
with a stage, in a queue of its own. Only the placement queue, completions and time-outs are shared with RC.

The sources changed the rule in three places.

- rdma-core's EFA provider refuses unsignaled and fenced requests, and has no atomics. So does the language.
- The notes let a word repeat until its write is acknowledged. aws-ofi-nccl pull 280 says that it repeats only before the
  receiver's completion, and NCCL relies on that. So a word does not repeat once its notice is accepted.
- `SRD.txt` has a queue pair stay usable after any remote error. That is modelled for a missing receive, but a time-out still fails
  the whole end. The result lists that as an assumption.

"A notice waits only for its own words" is done by address, because the placement queue does not know whose a word is. It
differs only where an older write to the same word is still unplaced.
