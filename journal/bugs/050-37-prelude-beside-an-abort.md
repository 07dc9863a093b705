# Steps beside an `abort` cost their square

State: fixed

Found by a tester of large and odd inputs (a model). A sender with 14,000 steps before its first write, beside a watchdog, was searched at 100 states a second.

**Cause.** Beside an avoidable end, one whole search stood in for the chain, and forgot that it had found progress. So each state searched the whole way again.

**Fix.** The chain runs first there too, and looks only for real progress. The whole search follows if it finds none. 12,000 steps now take 2.1 s, and 1.6 s without the `abort`. To remember progress in the whole search, as the tester proposed, would let an answer at its limit on memory depend on what a worker had seen. The cost is one chain more for each state whose runs are all cut.

**Test.** `tests/cli/test_large_variants.py`.

**What failed.** This fix first gave [a false `safe` under `cpu = arm`](050-new-chain-forgets-an-old-value.md), which the 489 litmus lines that were run on it did not show.
