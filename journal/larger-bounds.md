# Trying larger bounds

**Problem.** Eleven of 12 safe jobs once had a caveat about `stores`, `unplaced` or `depth`, so a variant whose bounds hid its bug looked
like all the others. Pulled steps name a bound only if it made a history wait, and that had already helped. Before this change 5 of the 15
examples and coupled protocols had such a caveat at their default sizes, and 8 of the 11 safe jobs of the middling night that were measured.

**Counting states does not answer it.** The plan was to ask whether a larger bound adds a state. But the count of pulled states goes either way:

| variant | as written | larger | still waits there |
|---|---|---|---|
| `mpsc-tickets`, `stores` | 7,131 | 7,087 at 4 and at 8 | at 4, not at 8 |
| `rendezvous`, `stores` | 211 | 214 at 4 | no |
| `standby-replay`, `unplaced` | 538 | 539 at 10 | no |
| `duplex-credits`, `depth` | 24,682 | 41,728 at 4; 42,418 at 8 | at 4, not at 8 |
| `srd-reorder`, `unplaced` | 27,860 | 61,430 at 10; 154,370 at 20 | at both |

So the question is whether the larger search is safe with no step waiting. Doubling alone was too little for two of these, and each try costs a
compile, so there is one try, at 8 or more.

**`depth` is different.** The same rule for it would be wrong. It is a size of the real queue, which `has_room` shows to a thread, and a test has a
variant that is safe at 1 and 8 and breaks at 2. So a larger depth is tried only to find a violation, and in a search of its own, since
what holds for `stores` at another depth says nothing of this one.

**How much work.** User and system seconds on one thread, the least of three runs on a busy machine:

| variant | no extra search | work of 80,000,000 | 25,000,000 | 16,000,000, as chosen |
|---|---|---|---|---|
| `rendezvous` | 0.08 | 0.13 | 0.13 | 0.14 |
| `mpsc-tickets` | 0.16 | 0.32 | 0.29 | 0.29 |
| `srd-reorder` | 0.18 | 0.56 | 0.42 | 0.36 |
| `duplex-credits` | 0.26 | 0.57 | 0.44 | 0.51 |
| `faa-revoke`, 145,136 states | 0.70 | 1.07 | 0.89 | 0.91 |

The wrong guess was that a unit of work is a nanosecond here; it is several. The largest budget cleared nothing that the smallest did not. Below that, the cost
hardly falls, since the second compile stays. A share of the job's own work was not built: a few percent of a search cannot repeat it, and one thread would do that
share while the whole group waited.

**Result.** The 5 of 15 became 2. The 8 of the middling night all keep their caveat, as they are too large to search twice. With `stores` and
`unplaced` set to 1 on all litmus files and examples, there were 56 extra searches. Of those, 39 cleared the caveat, and each of these variants was also safe at 2, 3 and 24. Another 12
found a violation, which the `-D` showed again each time.

**Whether the remaining caveats are true.** Each of the 8 was searched whole with more room, on one thread:

| job | states | with more room | still waits |
|---|---|---|---|
| `faa-revoke`, 3 slots | 145,136 | 144,471 at `stores = 8` | no |
| `mpsc-tickets`, 2 producers | 93,550 | 93,527 at `stores = 8` | no |
| `failback-arm`, 5 slots | 57,337 | 57,337 at `stores = 8` | no |
| `failback-arm`, 12 slots | 278,244 | 239,220 at `stores = 8` and `unplaced = 12`; 255,405 at 16 and 48 | at the first, not at the second |
| `srd-reorder`, 1 fault | 110,420 | 253,590 at `unplaced = 10`; over a million at 40 | at both |
| `srd-reorder`, 2 faults | 30,596 | 64,846 at `unplaced = 10`; 155,246 at 20 | at both |
| `duplex-credits`, 1 fault | 214,167 | 675,290 at `depth = 8` | yes |
| `duplex-credits`, 2 faults | 127,931 | 201,137 at `depth = 8` | no |

None hid a violation. The last four are worth reading, since the bound cuts off over a third of the states. The first four are true as
worded, and harmless. But the only sound test that we have is the second search, which costs as much as the job.
A job's time is not doubled to drop a sentence. An author who
sets the larger bound in these four variants loses the caveat and pays no states for it.

Since 0.5.0 [the search counts states](default-bounds.md), and not work.
