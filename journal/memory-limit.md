# Holding the limit on memory

## The problem

On the wide night, 24 of 28 workers of 0.1.0 passed `--memory` by up to 18%, and the kernel killed workers on 4 GiB machines. Two small
variants took 6 and over 34 GiB under `--memory 1000M`.

I ran 0.1.0 as 16 workers of 700 MiB on the night's last job, and read `/proc/PID/smaps` ten times a second. The worst peak was 811 MiB, 16% over:

| part | MiB | counted by 0.1.0 |
|---|---|---|
| tables and levels | 594 | yes, up to seven eighths of the limit |
| the program and LLVM | 59 | no |
| the heap | 112 when sampled, and about 45 more at the peak | no |

With 3 or 8 workers the heap stayed near 20 MiB. It grows when a member has few partitions, which fits the whole-partition strings that
checkpoints and moves made; I did not trace single allocations. The two small variants were another fault: one call of the expander kept all
successors of 256 states.

## Options

- **Sum the estimates.** That was 0.1.0, with more terms. Every new buffer is a new chance to forget one, and the allocator's waste is in none.
- **`RLIMIT_DATA`.** The kernel would hold the limit, but it counts address space, and fails whichever allocation comes next, even inside LLVM
  or a socket's handler. That turns an overshoot into a crash. Not built.
- **Measure, and refuse only where it is safe.** `operator new` reads `/proc/self/statm` after each megabyte, and a large block is touched before it is
  returned, so the kernel's count is the whole account. Only code inside a `Refusable` is ever refused. Everything else is small and bounded, and
  the shards give way to it by moving states to disk.

I built the third. Nothing but the shards needs to know of it: the search for `stuck`, the reference checker and the traces are covered without
a line of accounting. Peaks since:

| run | limit, MiB | peak |
|---|---|---|
| `wide-choice`, 4 threads; the reference checker | 500 | 482; 441 |
| `wide-state`, 4 threads; the reference checker | 500 | 483; 484 |
| three workers, 106 million states, with moves and overflow | 256 | 215 |

The price is a least limit of 256 MiB, where 0.1.0 took 16, and an eighth of the limit that stays empty while there is disk.

It is not a proof. Memory that cannot be refused has one margin to grow into between two measurements, and only credits keep it from growing further.

## Wrong guesses

- I first let a refusal in the expander end the job. But shards fill memory up to the last four margins by design, so a search for `stuck` of 128 MiB
  would then fail on any small machine with an empty disk. Now the refusal makes shards spill, and the batch starts again.
- I meant to let `new` refuse anything inside a member's work. That includes the code that queues bytes on a socket that other jobs share.
  Only blocks of a megabyte or more are refused there.

## Bounded work

A clock would be the simple way to stop a long expansion, but reading one costs as much as a step, and the simulator must repeat. Native code
instead adds 1 to a counter in each round of a loop, and each call adds its state's width.

Compiling, and the reference checker's steps, have no place to stop. So `check` does not depend on one: 0.7 s after a signal, another thread prints
the counts so far and ends the process. `slow-step` ends 0.02 s after Ctrl-C on the fast engine, and 0.7 s after on the reference checker.
