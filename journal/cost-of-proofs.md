# What proofs gained in all

**The question.** Each reduction has its own numbers in its own entry. Do they meet the targets together? They do not.

0.4.0 and a580d032 ran alternately on an idle machine of 32 cores, three times each, with all 30 jobs side by side. That makes each about 1.3 times slower than alone. No verdict was wrong.

| seconds of processor time | 0.4.0 | a580d032 | target |
|---|---|---|---|
| coupled night | over 1,141; 1,130; 1,153 | 515; 480; 566 | 128 |
| held-out | over 671; 644; 670 | 227; 212; 248 | a tenth |
| `locked-ring` | 112 | 23 | |
| `replica-chain` | 123 | 19 | |
| `shared-credits` | stopped at 130 | 107 | |
| `gpu-inbox` | 98 | 23 | |
| `claimed-tasks` | 91 | 40 | |
| `mirrored-log` | 111 | 14 | |

Single jobs are medians. Four coupled jobs of 0.4.0 were stopped at 100 s. `shared-credits` has 57 million states, where 0.4.0 ends with 30 million.
Two coupled jobs are slower than on 0.4.0: `failback-arm` with its bug (46 s against 10), and the small `stripes-flush` (2.8 against 2.1). Most are slower than on 0.3.0, whose coupled night took 291 s in one run on a busy machine.
[Two of the worst](three-slow-jobs.md) have improved since.

The wide night ran once, at f5d668e0. Seventeen jobs took 177 s, and `nccl-port-failover` was stopped. It needs about 550 s to reach its hang, and as many states again for a `minimal` that it does not get. The target for all 18 is 250.

**What is left.** The coupled protocols' consumers are event loops, to which marks do not apply, and a third of that night is violations. Neither sleep sets nor pruning by the early trace is built.
Marks can also cost: `GROWS` in tests/cli/test_first_wait.py has 11 times the states with them, and its test now runs the largest size only by levels.

**Production sizes.** None is signed off at any length. `examples/fetch-add-tail.ring` with 128 slots, a window of 16, two faults and 260 messages had no verdict after 60 s on two threads.
