# Quick code

## The problem

A quarter of the night's small jobs took over 2 s. A timeline of six of them showed 4 to 9 compiles each, at 0.2 to 0.35 s, and searches of 0.01 to 1 s. A compile was:

| part | ms |
|---|---|
| starting the child, mostly to relocate LLVM | 32 |
| dead values, in the child and again in its parent | 10 to 130, twice |
| LLVM with no optimisation | 80 to 470 |

The [last look](cliffs.md#what-surrounds-the-search) had sorted a profile by symbol, and so found nothing over 1%.

## Options

| option | why not |
|---|---|
| Make bounds values that the code reads, so that searches share a compile | A layout follows from the bounds, so every search would pay for the widest. The pilot, the smaller sizes and the proof have other programs anyway. |
| An interpreter | Not built. An opening of 50,000 states would cost more than the compile that it saves. |
| Walk LLVM's own form with a compiler of ours | Not built. It keeps the child, since LLVM cannot be refused memory. |
| **A small form of our own, and one pass from it to x86-64** | Chosen. It is also what LLVM is given, for a search that proves large. |

The pass keeps values in six registers within a block, and on the stack between blocks. Its first version took 2 to 12 ms. Short code is compiled in the process that searches, which saves the child and the second analysis.

These are the µs of a state by levels, in two runs that took turns on a busy machine:

| | LLVM, no optimisation | our pass | LLVM, optimised (one run) |
|---|---|---|---|
| `duplex-credits`, 12 slots | 8.9, 9.0 | 8.3, 8.8 | 6.6 |
| `faa-revoke`, 28 slots | 6.6, 7.3 | 6.8, 8.5 | 5.7 |
| `srd-reorder`, 10 slots | 25, 24 | 27, 31 | 21 |
| `stripes-flush`, 12 slots | 2.9, 3.2 | 3.1, 3.2 | 3.3 |

So LLVM's optimised code, which takes 0.5 to 1.8 s, is at most 1.3 times quicker. It pays only after some 6 s of searching, and is now asked for after 2. That is not changed, since the same flag steers the scheduler.

## Against 0.6.0

Processor seconds of `check` on one thread of a quiet machine, on protocols that were not profiled: the median of three runs in turn, with the worst. The later build is 36b14c7b, with all its other changes.

| job | states | 0.6.0 | now | ratio |
|---|---|---|---|---|
| `gpu-inbox`, a bug | 25 | 0.34 (0.35) | 0.14 (0.15) | 0.41 |
| `replica-chain`, a bug | 1,686 | 0.45 (0.45) | 0.15 (0.17) | 0.33 |
| `gpu-inbox`, depth 1,024 | 6,996 | 1.68 (1.69) | 0.40 (0.41) | 0.24 |
| `locked-ring`, a bug, depth 512 | 7,932 | 1.21 (1.35) | 0.21 (0.21) | 0.17 |
| `mirrored-log` | 8,868 | 1.43 (1.57) | 0.62 (0.88) | 0.43 |
| `gpu-inbox`, 6 slots | 20,355 | 0.82 (0.97) | 0.57 (0.63) | 0.70 |
| `replica-chain`, depth 256 | 28,849 | 1.36 (1.44) | 0.61 (0.61) | 0.45 |
| `locked-ring`, depth 512 | 39,895 | 1.88 (2.17) | 0.69 (0.78) | 0.37 |
| `gpu-inbox`, 8 slots | 84,118 | 2.18 (2.39) | 1.61 (1.64) | 0.74 |
| the same, longer | 118,454 | 2.57 (2.58) | 1.81 (1.88) | 0.70 |
| `locked-ring` | 207,031 | 2.46 (2.75) | 1.84 (1.91) | 0.75 |
| `replica-chain`, 6 slots | 264,414 | 2.73 (2.74) | 2.12 (2.20) | 0.78 |
| `replica-chain`, 8 slots | 450,869 | 3.04 (3.19) | 2.56 (2.82) | 0.84 |
| `claimed-tasks` | 705,486 | 3.16 (3.20) | 2.74 (2.91) | 0.87 |
| `replica-chain`, 10 slots, depth 256 | 1,248,003 | 11.1 (11.7) | 7.6 (7.7) | 0.69 |

So middling jobs still miss half the time. Of the night's other 93 jobs under 100,000 states, three took over 2 s of a busy core, and the slowest 2.5. Before, 12 of 47 did, and the slowest took 5.2. Those are single runs.

## What went wrong

- **With the child kept, 16 small jobs gained only 1.36 times** (17.6 s to 13.0). The child and the two analyses were then most of a compile.
- **The parent's analysis had been shielded by accident.** A child that ran out of memory ended the job before the parent began its own. So a variant with long threads still goes to the child first.
- **Long invariants were refused** by the first version (62f097e8), which counted each joined value as a variable in LLVM's limit.
- **It miscompiled a comparison with two uses**, until 10900b9b. Whether to leave a comparison to its user was decided by the uses that were left, so the second user made it again, from operands whose places had been given up. The night met it, as a crash.
  The random functions had never used one bit twice, and the differential tests and 2,500 random variants had passed.
- The first version encoded instructions by hand, in 140 lines. Xbyak does it now.

A test holds the pass against LLVM on random functions. All comparisons of the engines now run on its code, and those that also optimise hold the two against each other on real variants.

## What is left of a small job

No part is large: dead values about a fifth, the second search and the random runs beside the first about a seventh each. The replay of a hang among many literal states takes up to 2 s, and makes the slowest small jobs.
