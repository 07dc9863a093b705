# Native code: LLVM twice, and one action at a time

## The problem

A small variant must be answered in 0.5 s, and a large one wants the fastest code. Earlier measurements put LLVM's `-O2` at 1 to
2.5 s for a model of 300 rules, and asmjit at under 1 ms.

## Options

**asmjit** was not built. Our code is written naively, as gets and sets of bit fields, and leans on an optimiser to join them.
With asmjit we would have had to write that optimiser.

**LLVM, in two tiers,** from one writer. The first tier runs only `simplifycfg` and `mem2reg`, with the fast instruction
selector. The second runs a short list of passes, and starts once a search passes a million states.

| variant | actions | first tier | second tier |
|---|---|---|---|
| benchmark 24, 60, 12 | 29 | 0.03 s | 0.31 s |
| credit-ring RINGS=2 | 33 | 0.05 s | 0.38 s |
| fetch-add-tail RINGS=2 FAULTS=2 | 66 | 0.06 s | 0.63 s |

Both are well under those earlier figures, because the builder folds constants before LLVM sees them: a variant with no reads
has no code for reads. We use LLVM's C interface, whose headers cost the build and the linter almost nothing.

## Where the time went

Sorting a batch's states into a list for each action was half of the driver's time, in mispredicted branches. It is now two
64-by-64 bit transpositions.

The search for progress was a fifth to a quarter of expansion. Merging removes mostly states that are not quiet, so it is asked
more often than an earlier prototype suggested. It scanned and sorted at every step, and first proved the state quiet. Now it tries
the delivering threads with no scan, and proves quietness only if the walk fails. Nanoseconds a state for expansion alone, on
one-core machines, the better of two runs, with the scan also skipping idle directions:

| variant | successors a state | before | after |
|---|---|---|---|
| benchmark 24, 60, 12 | 2.54 | 88 | 91 |
| credit-ring RINGS=2 WORDS=3 | 2.03 | 108 | 112 |
| fetch-add-tail RINGS=2 FAULTS=2 | 3.36 | 200 | 164 |
| standby-replay RINGS=2 | 2.94 | 127 | 111 |
| striped-flush RINGS=2 | 2.60 | 140 | 99 |

On a busy machine, batches of 512 looked up to a third faster than 128. On quiet ones the gain from 128 to 1,024 was under 5%,
so that was noise. The scan is still a third of the native code's time. It has few branches and could work on eight states at
once; that is not built.
