# Wraps without guessing

## The problem

0.7.0 rewrote those comparisons that it recognised as being of two counters. What it did not recognise passed in silence, and a half-recognised formula was accused. Its copy was searched once, outside the plan, and "undecided" was read as "nothing found".

## Options

| option | result |
|---|---|
| Only a copy with a small modulus | Right for all five missed spellings and the accused one. But it cannot wrap an epoch that rises once (bug 31). It accuses `while (sent < MESSAGES)` and `assert(head <= sent)`, which are bookkeeping. And every job with a `uint32_t` would pay for a copy that is longer than itself, which a large job could not decide. |
| Only a real start near the wrap | It serves epochs, but misses a sentinel and a signed comparison, which fails half way round. Ties to plain counts need the distance put in, which is a guess again. |
| Both, behind a list of the uses that cannot feel a wrap. Chosen. | See below. |

So my hope that the pass could simply go was wrong. What changed is the direction of the doubt:

1. The analysis lists harmless uses. Anything that it does not know calls for a search. Code that only uses `!=` and `(a - b) % M` pays nothing, at any size.
2. The small modulus decides wherever it can. It is an ordinary variant, and goes through the plan (`job/in_place.cc`).
3. The moved start speaks only for what the first cannot. Its remaining guesses are checked by a control, which starts far from the wrap.
4. An undecided try withholds the `safe`. After a `safe` it is repeated with 50 times the job's states.

The objections of `counters-of-real-width.md` were met so: a constant within 1,024 of a multiple of a quarter of the modulus shrinks with it, and so do shifts by the width. The modulus is above twice the largest array or constant that meets a counter, and a violation is dropped if a modulus of four times that is safe.

## Costs

Over the 40 rings of `tests/cli/test_wraps.py`, a job with its tries takes about 0.3 s, and 2 s at 128 slots. `bench/deep-bugs/duplex-credits.ring` with 32-bit counters takes 11 s, where 0.7.0 took 1.5: its two streams make the copy large, so a lean one with a modulus of two laps stands in. `examples/standby-replay.ring` with a 32-bit count and two rings takes 80 s on one crowded core, where 0.7.0 took 3. The code grew by about 900 lines. The old pass stays, since traces of 0.7.0 that have `fabric.wrap` replay under it.

## What is still not tried

- A plain range that is wrapped by hand, if no length wraps it.
- A test for a constant, in a variant with no stream or on a counter that no length wraps. Calling that undecided refused a litmus test that counts to 109,999, and would refuse each epoch that skips 0.
- A modulus below 65,535.
- A wrap of fewer than 16 bits, as in `(tail & 0xff) > (taken & 0xff)`.
- A counter that no length wraps, if the variant relies on its start so that the control fails. Its `safe` is true of every length, and has the caveat that nothing wrapped.
