# A fresh connection stayed behind the old one's writes

State: fixed

Found by a tester with protocols from the field (a model). A ring that reconnects with no `settle` was `safe` if written with `reset`, and broken if written with a second queue pair.

**Cause.** Both connections shared one placement queue, and one bit among the writers of a persistent word.

**Fix.** A fresh reset marks the last item of the placement queue. No word, notice, read, flush or atomic waits for what lies before a mark. The reset also clears the writers' bit, and old words no longer set it. Such a queue is explicit while it has a mark, and a proof takes no early writes or credits from it.

**Cost.** Proofs of `failback-arm.ring`, on one core of a busy machine, once each:

| slots, window, messages, faults | states before | after | seconds before | after |
|---|---|---|---|---|
| 12, 2, 24, 1 | 21,974 | 87,757 | 2.7 | 4.1 |
| 36, 2, 72, 1 | 187,991 | 1,864,234 | 8.9 | 22.6 |
| 12, 4, 24, 2 | 185,684 | 459,487 | 4.1 | 7.1 |
| 6, 4, 128, 2 | 761,406 | 1,067,512 | 7.1 | 7.7 |

**Test.** `tests/litmus/fresh-connection-passes-the-old-one.ring` and `flush-of-a-fresh-connection-leaves-old-writes.ring`, which both fail without the fix. `stale-write-passes-new-write.ring` expected `safe` of a fresh connection with no `settle`. It now has one, and expects the violation without it.

**What that left.** An atomic's update went to the head of the whole queue, and so held up every connection. Under `atomics = ordered`, a new atomic waited for the old words. A tester of the rules (a model) found that a ranged flush could too.

**Second fix.** An update goes to the head of its own connection's items, which removed each special case for updates. A fresh reset marks the atomics that have yet to run, and the update of such a one is a connection by itself.
That allows one run too many: a later write of the old connection can fall within it. To rule that out, each item would need the number of its connection. The cost was not measured.

**Its tests.** `atomics-of-two-connections-keep-no-order.ring`, which demands the same verdicts of a reset and of a second queue pair, and `ranged-flush-passes-the-old-connection.ring`. Six of their cases were `safe`.

**Third fix.** That one run too many gave a false violation. No item needs a number after all: the atomic notes where its connection's items end, and its update goes to their head. The test is `old-connection-keeps-its-atomic-whole.ring`.
