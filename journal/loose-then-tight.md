# Lowering loosely, then tightening

## The problem

The ranges of variables decide how wide a state is, and a `recv` can only be typed once every thread's sends are known.
But both engines take their program from the one front end. If its range analysis dropped a check that can fail, they
would agree on a false `safe`, and no comparison between them would show it.

## Options

I weighed these on paper and built only the last.

- Compute ranges while lowering, and lower again until the ranges of notices stop growing. Folding by range would then
  be mixed with folding by parameter. The list of statements never reached needs them apart: `if (FIXED)` must be left
  out of it, and `if (v == 7)` on a `bool` must stay in.
- Lower with every check present and only constants folded, then narrow in separate passes. The loose program runs on
  the reference checker, so it can judge the tight one.

The analysis ignores the order of instructions. It therefore keeps the check on `sent += 1` under `while (sent < N)`. That
costs a compare, but no bits of state, which is why I went no further.

## Evidence

The loose and the tight program gave the same violations, depths and coverage on 40,000 random arithmetic variants and
on those of 2,000 random protocol drafts that end within 3,000 states. The tests run 600 and 100.

I planted 10 bugs in the interval arithmetic, the inference and the folding. The random arithmetic caught 9. The random
protocols caught only 2, so they would have been a poor judge alone. Nothing caught the tenth, which picks the wrong queue
pair when ranges make its index a constant other than 0. It now has a test of its own.

## Bounds on the work

Counting instructions and terms stops exponential inlining in under 0.1 s. Two inputs within the limits were still slow:
15,000 posts through a dynamic index over 256 queue pairs took 3.9 s in the inference, and a misspelling among 7,000 names
of 126 characters took 2 s to get its suggestion. The ids of such an index now count as terms, and the search for a
suggestion has a budget. libFuzzer found nothing in 380,000 runs under ASan and UBSan.
