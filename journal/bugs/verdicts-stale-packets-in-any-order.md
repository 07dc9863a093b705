# Stale packets came in orders that no RC responder takes

State: fixed

Found by a reading of the rules beside Linux's rxe driver (a model). It gave false violations.

**How it showed.** Under `reuse = same`, `write(data); write(flag); reset(q);` let the flag arrive without its data, though the peer never reset and nothing else was sent. An `imm` could arrive without its word.
Copies of such packets came in any order too.

**Source.** `check_psn` and `check_op_seq` in `drivers/infiniband/sw/rxe/rxe_resp.c`, at 009bd55d. On RC, a packet with a later number than the expected one is dropped, and one with an earlier number is a duplicate.
So a network that reorders packets does not reorder their effects. Nothing was tried on an adapter, and the InfiniBand specification was not read.

| order | real? |
|---|---|
| A packet skips another, behind a packet of another connection | Yes. That one uses the skipped numbers. |
| The same, after the responder's reset | Yes, if its new first number falls among them. Numbers have 24 bits, and a connection may have a past. |
| The same, with neither | No. |
| A skipped packet comes later | Only once the responder has reset. |

**Fix.** Each stale packet records whether its number can be the expected one, is still too high, or has been passed, and whether it belongs to the connection of the one before it. Stale packets that are taken
one after another leave copies in one series. A step now takes the earlier words of its write along, as under `fresh`: the free order of arrival had stood in for the free order of placement, so without that the fix would give false `safe`s.
Traces of fabrics 1 to 4 keep the old rule.

| option, not built | why not |
|---|---|
| Use the order of `fresh`. | It loses the two real rows, which is a false `safe`. |
| One bit for each end, cleared by any other packet or reset. | Each ring that posts again would still see its writes go backwards. |
| Keep the numbers. | They would put the past into the state, and a word may stand for many packets. |

**Cost.** Four bits for each place for a stale packet, only under `reuse = same`. The effect on large searches was not measured.

**What that left.** Without the numbers, the rule allows whatever some numbers could. A trace may need numbers that contradict each other, in these ways:

- After a new packet was accepted in its place, the stale packet that was next can still come, though the responder has not reset.
- Copies of stale packets between which the responder took another packet have no order.

Both are impossible. The stale packet that was next has the expected number, so a new packet that is accepted in its place has that number too, and makes it a duplicate. And what a responder took between two resets has rising numbers, which its copies keep.

**Second fix.** A trace is judged as a whole (`reference/trace/numbering.cc`). If no numbers allow it, the reference checker searches up to 200,000 states with the constraints in its keys, and the job goes on to follow strays if it met any.
If neither gives a real trace, the job is `incomplete`. No step of the fabric changed, so this cannot give a false `safe`. It costs one more replay of a trace that takes a stale packet or a copy.

Its first version started all later connections from one number. That refused runs which a program that picks new numbers can have, and turned four tests' violations into `incomplete`. Each connection now has a first number of its own.

An exact rule was not built. Accepting a new packet would disable a stale one, so each reduction would need its argument again.

Of the 157 expectations in files that reset, one changed: `RESETS_BETWEEN=1` in `stale-packets-never-go-back` was itself a false violation of the first kind. It now sends another write first, which makes it real.
Tidying a trace could also drop a packet that only used up a number, so such a trace now stays as it was found.

**What that left.** Those variants were `incomplete` where `safe` is right, and a real violation beyond that search was not found, though 0.4.0 had reported it.
Traces under `arrival = any` were not judged, nor were the numbers of old acknowledgements or of an `imm` apart from its word. Each of the three gave a false violation.

**Third fix.** [A search with sequence numbers](../searching-with-sequence-numbers.md) decides those jobs, by one rule for all steps.
Copies, unlike stale packets, skip nothing after a mere reset, which assumes that the first number does not fall among them. `reuse = fresh` has none of this.

**Tests.** The litmus tests `stale-packets-skip-no-number`, `stale-packets-never-go-back` and `copies-of-stale-packets-keep-their-order`, in which seven cases failed before.
tests/cli/test_sequence_numbers.py has the other fixes, and tests/differential/numbers_test.cc holds them against a responder with real numbers.
