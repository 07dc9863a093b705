# `cpu = arm` lacked runs that `tso` has

State: fixed

**Found by** a tester of the fabric (a model).

**How it showed.** A lost wake-up between a `poll` and another thread's `has_room` was found under `tso`, and proved absent under `arm`. 0.6.0 has it too.

**Cause.** On Arm a call can show ahead of earlier stores. The model took that to mean that it always shows at once.

**Fix.** Under `arm` a call that another thread can tell of, and that can follow a store, has a choice: it shows at once, or when all the stores before it have reached memory. We first let it show with the store right before it, but that commit does not commute with the call, so pulled steps missed a violation. No call is first missed and then seen ahead of an older store. A `poll` has a store of its own where it has under `tso`, and later stores can pass a call that is hidden. Our first version fenced them, to spare locked queues an alarm, and a tester showed that as a false `safe`. The adapter still gets a receive only behind all earlier stores, so such a `recv` has two counts. Posts now use the same counts as the other calls.

We first meant to give each such call a store and no choice. In a buffer of one or two stated places, that loses either the early runs or the late ones.

**Cost.** One more step before such a call. No example or benchmark protocol has one.

**Tests.** `arm-call-shows-early-or-late.ring`, `call-hides-behind-a-store-that-nobody-reads.ring`, and `Scenes.AWeakerCpuOnlyAddsRuns`.
