# Proofs by induction

## The problem

States grow as the third to eighth power of a ring's slots. By estimate, an hour of 1,000 workers proves 8 to 50 slots of most coupled protocols, and
production rings have 128 or more. Ideal reductions would at most double the slots. But the reachable states fill a few polytopes that stretch with the ring:
`cursor-rewind` has 1,190 corners at 8 slots and 1,198 at 12, while its states grow five times. So facts about counters should describe them at any size.

A throwaway prototype in Python proved seven of our rings that way, at 64 or 128 slots, in 12 to 61 s. It proved 5 of 34 unseen files, and no coupled one.
It had three known holes. Two other prototypes, learnt projections and a search of the corners, saved no time and found fewer bugs than random runs.

`src/induction` is the product's version. **No verdict rests on it yet.** Seconds below are processor time of single runs on a busy machine.

## Which z3, and how

| option | for | against |
|---|---|---|
| Debian's 4.8.12, shared | `libLLVM-14.so` already loads it, so nothing new is installed or started. | Debian has no static library, so the portable build cannot hold it. |
| conda-forge's 5.1.0 | Newer. | Shared only too, and it needs a newer `libstdc++` than Debian 12's. Preloaded, it took 8.5 s against 5.0 s on `credit-ring`, and over 20 s against 16 on `standby-replay`. |
| Build z3 from source | A static library. | A large third-party build in every clean checkout. Not tried. |
| The `z3` program, over pipes | No linking. | It is not static either, and a proof has 10,000 small queries. Not tried. |
| Our own solver | No dependency. | It would be trusted code that nobody else tests. |

We use Debian's, and **only `rc_induction` links it, which `ringcheck` does not link**. So the portable build, the package and the start of `check` are as they were.
When jobs come to use it, the prover should be a second program, which they call as they call the compiler's child. The portable archive can carry it with its
libraries, as it does etcd. A worker that lacks it, or has another version of z3, must not take such a job: `rlimit` counts the same only within one version.

Effort is z3's `rlimit`, plus weights for our own work: terms made, moves run, pairs of features compared. A unit takes 0.12 to 0.25 µs. At first only z3 and the moves were counted,
and tiny random variants with many features then took many seconds within a small budget. z3 shows its count as a `double` past 2³², which crashed the first long attempt.

## The translation

The encoding is the prototype's: logs with running sums, slots that remember their last index, lazy errors, transactions. The structure is not.

| | prototype | now |
|---|---|---|
| stages | One symbolic run of everything, repeated until its facts about who uses what were stable. | Three: each thread's flow with no knowledge of the fabric, a survey of those flows, and rules that are straight-line code. |
| alarms | Inside moves, where one was once lost on a path that died. | Hazards of their own, made as the path is walked. |
| order of sums | Special cases for each kind. | One axiom: any two points of a log are in order, and a sum moves only with its count. |
| rising operands | Guessed, with an alarm and a second try. | A running maximum, which needs neither. |
| a long write that is overwritten midway | Unsound. | An alarm, the same as for relaxed writes. |
| the length | Constants fitted from three lowerings. | The front end's own symbol. So a variant that it refuses at `any` needs a fixed length. |
| 64 bits | Unsound. | A value beyond 2⁶¹ is an alarm, wherever the types allow one. |
| `abort` | Not judged. | An alarm, even if permitted. |

Writing the arguments down found five more holes before any test did: a loop of `await`s with no step, which is `endless`; a `final` that sees between a service's steps;
an `imm` that is raised a step after its word under `landing = ordered`; a dropped atomic ahead of a write that outlives a `revoke`; and the wait that the front end puts before a `post_recv`, which a search with late receives lacks.

## The guess

What z3 has to weaken is the cost: each counterexample takes 2 to 5 ms, and a sample of a run 10 to 35 µs. The rows are in the order in which they were made, at 128 slots.

| change | `credit-ring` | `cursor-rewind` | note |
|---|---|---|---|
| bounds on all pairs of features | 2,316 counterexamples | | `fetch-add-tail` had 4,869 and no end in 20 s. Most were of counters that grow at different rates. |
| only counters that keep pace; large bounds shared within a phase | 1,293 | 5,077 | |
| phases that few runs meet do not decide that | | | `faa-revoke` without faults went from 3,075 to 2,065. |
| runs go on from states that broke a fact | 1,362 | 2,311 | |
| a bound that has given way twice jumps to its phase's greatest | 1,332 | 2,283 | Dropped, and never committed. |
| no large bounds on waiting entries | 921 | 1,019 | |

Wrong guesses:

- Raising each large bound to the greatest of its phase lost proofs. `sent - head` is at most 127 at one place and 128 at the next, and the proof needs both. It now stops 2 short.
- More runs do not help `credit-ring`. What z3 weakens there is true but not inductive, such as `polled <= placed` for a producer that polls only when its window is full.
- Few points leave equations that hold by chance, with huge factors, and a needed short one can hide among them. We look for those by hashing each feature's direction.
- z3 likes a length of 10⁹, so a hull's coordinates need more than 31 bits.

`cursor-rewind` needs one feature that no variable gives, the greater of what is placed and what is acknowledged. `faa-revoke` needs states split by `sent == MESSAGES`, since its last batch is always signaled.
So a failed attempt is repeated with splits by the tests at which threads wait.

## Results

`bench/induction`: 128 slots, every length, hangs included. The first eight have queues of 128 to 257.

| ring | control states | seconds | prototype, at 64 or 128 slots |
|---|---|---|---|
| credit-ring | 23 | 5.0 | 14 |
| pull-credits | 12 | 0.7 | 13 |
| striped-flush | 54 | 3.9 | 24 |
| fetch-add-tail | 78 | 3.8 | 31 |
| standby-replay | 66 | 7.5 | 39 |
| cursor-rewind | 60 | 6.5 | 61 |
| failover-ring | 24 | 1.4 | 12 |
| rendezvous | 58 | 9.3 | 37 |
| faa-revoke, no fault | 30 | 24 | 124, and a false deadlock |

The prover was tuned on all nine. Five correct twins of `bench/deep-bugs` had not been read, and ran at their listed sizes: `signal-period` and `late-notice` were proved in 2 and 4 s, `lost-wakeup` and `torn-cursor` had false alarms, and `shared-pool` ran out of effort. With two clients it is proved.

The guess is weak where sizes give it little to go by. At a fixed length of two laps, `cursor-rewind` and `standby-replay` are not proved, though they are at `any`. Nor are some rings at 2 slots, where a cursor is too small to be kept as a counter.

## Distrust

`tests/induction/run_mapping.h` maps a random run of literal steps onto the counters: the same steps and results in each thread, then the same memory, and `quiet` and the waits true where they must be.
It needs no verdict and no solver, so it tests the translation on variants that could never be proved. A hazard excuses a run, so the tests count the runs that need none.

| trial | variants | translated | outcome |
|---|---|---|---|
| litmus violations, with only z3 to reject them | 1,059 | 319 | none proved |
| the deep bugs, at production size | 24 | 15 | none proved; one ran out of effort |
| mutants of litmus tests, against the reference checker | 20,000 | 5,007 | 1,294 proved; 3,159 violations rejected, and none proved |
| runs of mutants of litmus tests | 10,000 | 2,418 | 96,720 runs, 13% excused, none lost |
| runs of random statements | 2,500 | 2,273 | 89,977 runs, 9% excused, 40 undecided, none lost |

The last three ran on 0b7d2df3. An earlier run seemed lost, because the test compared a word past its array's end.
The generator of `tests/random` is slow, since it explores each draft, so mutants and `fragment_variants.h` take its place. None of its variants has been tried on that commit.

Ten bugs were planted in the rules, one at a time, such as "no notice is delayed" and "a shared load can be moved". The mapping's CI tests caught nine. The tenth, a `revoke` that cannot deny an earlier post, now has a test of its own.

**One wrong proof was found, by reading.** The length's symbol ended at 10⁹, while `any` had come to mean up to 2⁶². So a loop that adds to a 32-bit word was proved for every length. The symbol now has no upper bound (0b7d2df3).
The mapping could not have shown it: it runs one program at one length. It is as blind to raised default bounds and to the ranking of cycles, which only verdicts test.
That reading left out `logs`, `memory`, `replies`, `regions`, `flow` and `logic/`.

## What stands in the way

With 2·10⁸ units each, about 40 s, it proved none of the six held-out protocols. Three were refused, one had a source that changes while it is sent, and two ran out of effort. Nothing was tuned on them.

| protocol | where it stops |
|---|---|
| `faa-revoke` with a fault | 370 to 550 control states. After 100 s, and again with more splits, a false `overflow` on the standby. Runs seldom go far on the standby, so chance equations stand in for true ones, and z3's counterexamples then take the true ones along. A third try, with 2,000 control states, was stopped. |
| `duplex-credits` | Out of effort after 67 s. Its pool probably needs a fact that no template has: credits that are sent alone are at most one for each `LAZY` messages. |
| `stripes-flush`, `derecho-sst` | A loop with no step whose rounds no small variable counts. It needs a place of its own, and a rank that counts on no fairness. |
| `rsocket-credits` | Too many places, as each variable of up to five values is part of one. |

The commonest other refusals are unordered streams, `progress`, `reset` and loopbacks. Next, in the order of likely gain:

1. Check only the facts that the hazards need, from z3's unsatisfiable cores. Nearly all that is weakened is never used.
2. Start a standby's facts from the primary's, by renaming, since it runs the same code.
3. Fetch a single-word source in a move of its own. A tail that is sent with `write_from` while it grows is now an alarm.
4. Long `var` arrays as rings, requests for several slots, `fence`, and `progress`, which needs a rank for a cursor that another one bounds.
