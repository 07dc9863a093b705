# Induction at its targets

Each figure is one run on a busy machine.

| target | measured | |
|---|---|---|
| Seven rings at 128 slots, queues of 256 and any length, each within a minute on one core | 3 to 16 s through `check`, with all its checks. The guess was tuned on them. | met |
| `faa-revoke` with a fault at 128 slots, within ten minutes on 32 workers | 186 s of one core and 500 MB, for every length, through `check`. Tuned. | met |
| `duplex-credits` or `stripes-flush` likewise | `stripes-flush` with a fault and 100,000 messages: 514 s of one core, 572 s by the clock, and 490 MB. Tuned. | met, narrowly |
| A third of 20 rings by an outsider | 10 of 20, and 9 before any was read. Of the ten that have never been read, 3. | met |
| A job that it cannot prove is at most 5% slower | [None of the night's 58](the-cost-of-an-attempt.md) loses over 1.4% of its processor time. Against 32 cores, 3 lose more than 5%, and none of those over 0.5 s. | met by processor time; missed by three on 32 cores |

## The ranking of hangs

It had rested on reading, since races have no loops. A fresh reader (a model) went through `check/hangs.cc`, the waits, `quiet`, the frozen terms and each variable that counts as finite, and found nothing.

`distrust_induction hangs` lets the reference checker decide a variant, and then lets the solver alone try it, with no smaller sizes and no heed to random runs. A ring that hangs is also tried for every length.
`credits` are rings with slips at a full ring, at the last message, after a wrap, after a fault or in a wake-up. `loops` are threads that spin over counters, flags and requests.

| family | attempts | proved, and safe | hangs rejected | of those, only by the ranking | **hangs proved** |
|---|---|---|---|---|---|
| `loops` (717c11d6) | 4,000 | 1,140 | 2,336 | 1,099 | 0 |
| `loops`, with pools, regions and late polls | 2,100 | 576 | 1,205 | 478 | 0 |
| `credits` (717c11d6) | 1,131 | 155 | 492 | 125 | 0 |
| `credits`, with wake-ups and six times the effort | 320 | 42 | 173 | 31 | 0 |

Rings are the weaker test: many are rejected by a false alarm before the ranking is asked. The first generator had 1 proof in 40 rings, since it wrote `slot[(n - 1) % 2]`. With just two slots that becomes `(n + 1) % 2`, and the cursor is a lap off.
That is a false alarm which only a ring of two slots has, and it was left.

Sixteen removals were planted, one at a time. **Each gives a false proof within the 168 loops that CI runs.**

| removed | first seed |
|---|---|
| A rank must be finite; what feeds it must stand still; a cursor must be held back | 2; 2; 70 |
| No move lets a rank fall; only a move that always raises it leaves the cycle; what is left is looked at again | 20; 11; 2 |
| A thread with a move on the cycle need not wait; the way off has a bound; each round has inputs of its own | 2; 8; 11 |
| Each goal is asked for; only an end in error is frozen | 20; 12 |
| The check for deadlocks; a thread that comes back unchanged waits | 0; 0 |
| A quiet state can have an end in error; or a stalled notice; a stalled end can lack its completion | 100; 163; 163 |

60,000 random runs of 1,500 loops were also mapped onto the counters, and the outcomes of 1,000 more races. None was lost. The translation's rules have not changed since [the longer trials](induction-by-default.md#three-more-false-proofs).

## The static program kept an old prover

The static program embeds its prover with `.incbin`, from a generated file whose text never changed. ccache does not read what that names, so it gave back the first object that it had made at that path.
**A rebuilt static program thus kept old rules, and would have kept a mended false proof.** The symbols now have the files' hashes in their names, and a test looks for the prover's bytes (406e7334).

A reading of the packaging had missed this. It showed when a run on a cluster spent whole budgets that the forecast should have spared. The earlier whole night has the same efforts, so it too ran an older prover.
Its seven proofs all hold on the present one. No release had a prover.

The guess needs no trust, and its reading found no error. The cap on memory counts hulls, but not terms or z3, which only the effort bounds.

## An atomic of an old connection

[That rule](late-runs.md) takes runs away, and both engines have it from one author. So it was held against a model that does not use it: a fresh connection is another queue pair, and a reset is a `close`.
For 60 random programs of two or three connections, both forms had the same 1,681 outcomes of three loads, in each engine that was asked. 0.6.0, which lacks the rule, had extra outcomes in one of the first ten.

## What stands in the way

- A refusal is a step of its own, with a child process: 0.05 s alone, and up to 0.9 s on a cluster. The plan could refuse by itself, but the static program does not link the prover's library.
- A false alarm cannot be foreseen. `shared-inbox` at 12 slots takes 50 to 76 s to come to one. Only an attempt beside the search would bound that.
- The fleet is not used, so `stripes-flush` has a tenth to spare on this machine. Visits of control states are independent, and are half the time.
- The fragment was not widened. `duplex-credits`, `reset`, `ownership` and a permitted `abort` are where [they were](induction-by-default.md#what-stands-in-the-way).
