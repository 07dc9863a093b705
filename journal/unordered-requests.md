# Atomics, arrival and fences that keep less order, without giving up lazy steps

Each of these rules, as first written down, made it matter *when* a packet is accepted. That would have made every such direction
explicit, which `lazy-steps.md` shows to be the largest cost there is. So each was restated until accepting commuted again. The
rejected forms were argued on paper, and not built.

## Atomics

The source is UCX's pull 3226: "PCIe AtomicOps are unordered". The first rule appended an atomic's update to the placement queue.
Then accepting a later write before Execute puts it ahead of the update, and accepting it afterwards puts it behind, so neither eager
nor lazy accepts cover both. The extra runs are those in which a later request of the same queue pair acts between the atomic's read
and its update. No source has them: a PCIe atomic is not split, and an adapter that splits one keeps the order. So the update goes to
the head of the queue and takes no place.

Two smaller points followed. A read that is already accepted must wait for that update, as one accepted a moment later would, or the
two orders differ. And an accepted atomic must not run once its responder is in error, or `close` and `settle` could fence out nothing.

An atomic that nothing follows costs no states: `shared-inbox` has the same count as under `atomics = ordered`. The worst example,
`fetch-add-tail` with four requests outstanding and two faults, has 3.4 times the states of 0.1.0.

## Arrival

`mlx5dv_create_qp` says that writes and sends reach memory in any order, while reads, atomics and completions keep theirs. It is
silent on failures, so the hole after a time-out is inferred.

An overtaking word leaves a mark in flight, so that requests are still accepted as a prefix and acknowledging is unchanged. Three
things had to hold for overtaking to be lazy:

- The room that a packet needs cannot depend on the order of arrival. Counting requests did, so words are counted.
- A word must pass a notice in the placement queue. Otherwise a word that overtook sits ahead of the notice, while the accepts that a
  `poll` forces put it behind.
- The word of a write with `imm` must be able to arrive alone even as the oldest packet, as it could a step earlier.

Eager accepts are not sound here, because they fill the bound with the oldest words.

A wrong guess that the random variants caught: I numbered the choices of Place by position, with gaps for what cannot be placed.
Native code stops at the first choice that is not enabled, and 34 of 1,000 variants then differed.

## A fence does not publish a result

The axioms have a local queue of results, which drains before a completion or a source read. Such a queue would add a step to
every read of every variant, though only a fence can tell. Answer is the same thing seen from the fence: one explicit step, only on
directions with a fence behind a reply. Simply lifting the fence at Sample was shorter, but then a read could end in `RETRY_EXC`
after its fenced successor had run, which is a false alarm for any failover that relies on a fence. So an answered end cannot time out.
`close` can still drop an answered result; that can only add runs.

## Pools

With a pool, the time of an accept decides who gets a receive, so those directions are explicit. A pool that one end has to itself
could be lazy if `post_recv` waited when it is full. I made that an `overflow` instead, as the verb fails there, and waiting would hide
the bug.

Random variants found two more mistakes late. A refusal puts an end in error, and I had left the reverse direction lazy without
offering its accepts first, which lost runs. And Execute can hold up a flush or a notice that was ready, so those are not eager beside
it; that lost only states in which a thread was less far on.
