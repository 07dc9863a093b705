# How a night gets its sizes, and its right answers

## The problem

A benchmark night needs variants of given sizes, up to 5e9 states, and a way to tell that each count is right. Every
better merge of steps changes every count, so a list of measured variants would be stale within the hour, and
measuring it again would be running the night.

## One ring is too small

The plan was to scale one ring by its slots and messages, as the hand-written model of the benchmark file does
(4e9 states at 16, 63, 8). With merged steps that same variant has 1.3e7 states. The examples were no better:

| one ring | states for each further message |
|---|---|
| `credit-ring`, 2 slots | 294 |
| `credit-ring`, 8 slots, window 4 | 11,217 |
| `fetch-add-tail`, 12 slots, window 6, 2 faults | about 180,000 |
| `striped-flush`, 8 slots, 4 rails | about 2,400,000 |
| `cursor-rewind`, 5 slots, a dying adapter | about 6,700,000 |

The widest would need 750 messages to reach 5e9, and most would need tens of thousands. So each design has `RINGS`:
two rings that share the paths, the fault budget and one queue pair. Two rings of two or three slots reach 5e9 with
50 to 140 messages.

That has a price. Two loosely coupled rings suit pruning and ownership by projection better than one tangled protocol
would. `shared-inbox`, whose clients race for one ring, is there as a counterweight.

## Counts are polynomials

Once every slot has been reused, a further message adds the same states again, under new numbers. So one ring's count
should be linear in `MESSAGES`, and that of two quadratic. It is, to the last digit. `bench/calibrate` runs 1, 2, 3, ...
messages until a count is exactly what those before it predict, which takes 3 to 18 runs. That gives more than sizes:
it gives the exact answer for a job that was never run. In the first night on a cluster (4 workers, 1.9e8 states),
333 of 333 predicted counts were met.

Two guesses were wrong:

- `credit-ring` with `BATCH=2` had not settled after 40 runs. Its credits depend on the parity of the message, which
  one polynomial does not follow. That shape was dropped.
- `shared-inbox` with two clients was taken to be quadratic, and had not settled after 38 runs. It is cubic, because a
  client's copy of the head can lag by any amount. As a quadratic, it put 5e9 states at 164 messages; they are at 114.

Shapes that reach their polynomial only beyond 5e7 states were dropped too. The whole table takes about 450 s of CPU.

## Held-out designs

`pull-credits` and `cursor-rewind` were to be held out, but a small case of each was used to choose the pilot's method
([pilot.md](pilot.md)). `rendezvous` and `shared-inbox` were written afterwards to take their place.
