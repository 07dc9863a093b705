# Proofs by induction

## The problem

States grow as the third to eighth power of a ring's slots. By estimate, an hour of 1,000 workers proves 8 to 50 slots of most coupled protocols, and
production rings have 128 or more. Ideal reductions would at most double the slots. But the reachable states fill a few polytopes that stretch with the ring:
`cursor-rewind` has 1,190 corners at 8 slots and 1,198 at 12, while its states grow five times. So facts about counters should describe them at any size.

A throwaway prototype in Python proved seven of our rings that way, at 64 or 128 slots, in 12 to 61 s. It proved 5 of 34 unseen files, and no coupled one.
It had three known holes. Two other prototypes, learnt projections and a search of the corners, saved no time and found fewer bugs than random runs.

`src/induction` is the product's version. It began behind a switch; [induction-by-default.md](induction-by-default.md) tells how it became the default, and supersedes what is said here of a second program and of the budget. Seconds below are processor time of single runs on a busy machine.

## Which z3, and how

| option | for | against |
|---|---|---|
| Debian's 4.8.12, shared | `libLLVM-14.so` already loads it, so nothing new is installed or started. | Debian has no static library, so the portable build cannot hold it. |
| conda-forge's 5.1.0 | Newer. | Shared only too, and it needs a newer `libstdc++` than Debian 12's. Preloaded, it took 8.5 s against 5.0 s on `credit-ring`, and over 20 s against 16 on `standby-replay`. |
| Build z3 from source | A static library. | A large third-party build in every clean checkout. Not tried. |
| The `z3` program, over pipes | No linking. | It is not static either, and a proof has 10,000 small queries. Not tried. |
| Our own solver | No dependency. | It would be trusted code that nobody else tests. |

We use Debian's, in a second program, `ringcheck-prover`, which a job calls as it calls the compiler's child. It serves only its own build. The package installs it, and the portable archive
carries it with its libraries, as it does etcd. The single static file lacks it, and its job then ends `incomplete`, naming the program: that must be settled before induction is the default.
`rlimit` counts the same only within one version of z3, and nothing checks yet that workers have the same.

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

## The first whole reading

One who had not written it went through every file against `docs/fabric.md`, and wrote 30 small variants against doubtful points. It found no wrong proof, and missed the one below.

| part | what was checked | found |
|---|---|---|
| `logic/` | Each normal form, with negative operands. That `unwrapped` keeps remainders. That a definition never hides a symbol which an outer scope has assumed, and that each cache dies with its scope. That bounds come only from the length's symbol. | Nothing. |
| `check/` | That a record which is absent stays so. That a slot's old record is dropped only if it is surely replaced. | Nothing held a fact to the state's own symbols. One on a move's input would have been assumed and proved for one value only. The guess makes none, and loading now refuses it. |
| `logs` | Each `known` formula, for each stage's subset of sums. Signaled sums of sites that always signal. | Nothing. |
| `memory` | Sources: own stores before and behind the post, another thread's, a peer in error, a request that has left its queue. Early words: of one write, under `placement = any`, at a seal, behind reads and atomics. | Nothing. |
| `replies` | That a bag's add can move to its update. That an acknowledged add holds back later placements, and that a move which it holds back can be put off. Dropped atomics. Results after each kind of error. | Results may now land until the first error completion, which fabric 7 came to allow on the same day. |
| `regions` | Why a barred site never runs again. A write that is partial at a `revoke`. An `imm` behind its word. Orphans, which the flag for denials already covers. | Nothing. |
| `flow`, `values`, `layout`, `sites` | Operands that can fail, empty `any`, spans past an array's end, results that do not fit, compare-and-swap on `mod` words, keys past 255, failing covers, notices' forms, overlapping rings. | `fence` was never evaluated. The front end happens to evaluate an operand that can fail beforehand, so no proof was wrong. It is evaluated now. |
| `path`, `transactions` | Alarms on records of the same move, promises at a shared completion queue, picks after a post. | Records that a thread makes at its start would have been lost. None could be made until `var` arrays became rings. |

## The second reading

A second reader went through all the rules and `logic/`, but not `saved_invariant.cc` or `mapping/`, and **found a wrong proof that the first reader and 39,000 random variants had passed**.
A post was moved earlier, and its alarm with it. But under `when_full = wait`, a post can come to wait for ever only later, when a rival on a shared pool takes the receive that its end's earlier notice needs.
Such a post is no longer moved. The second reader then went through each mover for an alarm that only a later state has, and found no other.
No generator makes two senders on one pool with a full send queue often enough. A job would have caught this one only if its smaller sizes had the hang too.

## In a job

Induction is a preparation of the plan, behind the first random runs, so that it delays no bug which those find. It can end the job only as `safe`.

| decision | why |
|---|---|
| One unit of effort for each 12 expected states, from 5·10⁶ to 10⁹ | That is 16 ns a state: 5% of a search at 10 µs a state on 32 cores, and 0.4% of its processor time at 4 µs. **It is computed, not measured**, and the estimate can be 60 times off. |
| At least 6·10⁷ for `any` at real sizes | By the estimate alone, `pull-credits` got no attempt, and its forms had not ended after 60 s. A form costs several times a state. |
| An attempt after forms have failed | Two streams of one length have no proof by forms, and one by induction in 0.2 s. |
| A fixed length tries `any` first | Short fixed lengths guess worse. |
| The searches confirm at the survey's first clean sizes, or else at 2 of everything | The smallest copy that keeps all relations of `faa-revoke`'s sizes had not ended after 3 minutes. |

A wrong guess: a lap was taken to be an array's first dimension. In the examples that counts rings, so they were confirmed at 2 messages. Only their caveats, of covers that were never reached, showed it.

Through `check --workers 1`, with all checks, at 128 slots and every length: the seven examples took 1 to 7 s in the run that had that mistake, and `pull-credits` 1.9 s after it. `faa-revoke` with a fault took 150 s.

## The first coupled protocol

`faa-revoke` with a fault, at 128 slots, batches of 8 and a window of 32, has 480 control states, 23 views and 90 features. It takes 9.6·10⁸ units, so **it only just fits a job's 10⁹**.

The earlier guess was that chance equations hid true ones on the standby. Nothing below deals with those, and yet that alarm did not come back. The rows are in the order in which they were made; each is one run.

| change | effect |
|---|---|
| Facts of a queue's entries speak only of the entry, and all control states share them. No move that adds no entry can then break one, so it needs no query. | At 16 slots, sampling ended in 14 s, where it had not in 45. Three of nine rings lost their proofs. |
| But a site that posts once or twice keeps facts for each control state, since its message tells of the state. | They have them again, at 10 to 20% less effort than before. |
| All control states are visited again once, and not each time that a shared fact gives way. No sum is bounded by the length. | Before, 4,300 visits had not ended. |
| A large bound that z3 takes past the next size is dropped for its whole phase. Tables of terms are flat, and values are asked for only of a counterexample. | 700 visits took 55 s for 75. These were not measured apart. |
| Counters join families closest first. | **This was the false alarm.** The standby's count had joined the cursors, since most runs fail over early. That kept out the count plus its base. |
| A stage's count is finite while its own site posts nothing, and not only while the whole log does not. | The polling loop's unrolling no longer passes the limit on a formula's size. |
| Nothing is placed behind a hidden error. | **Proved.** Before, a read could succeed for ever behind a write that had failed unseen. |
| A deadlock is sought at the first visits. | A template that lacks the split by the length fails early, and not at its end. |

None of its three planted bugs is proved at that size. Trying first the ranks that need no solver saved under 1%, and was dropped.

Only a quarter of the queries gave a counterexample. So checking only the facts in unsatisfiable cores would gain less than it seemed, and was not built. Nor was learning at small sizes: at 8 and 16 slots
the same attempt was no quicker, probably since thresholds that lie side by side give way one by one.

## Other rules

| rule | needed by |
|---|---|
| `&`, `\|` and `^` with any constant | `stripes-flush` |
| A loop with no step is an alarm where it is reached, and no refusal | likewise: one over the live rails |
| Ids that differ by a constant are different sites; a running maximum gains at least 1; the least of two variables is a feature | likewise. With these it is proved **without a fault**, at 128 slots and 100,000 messages. |
| A `var` array of more than five elements is a ring | only its tests so far |
| `progress`, if all threads are services. Each goal is asked for by itself, and a cursor that the invariant holds back ranks a cycle. | only its tests so far |
| An unordered stream is taken as an ordered one | one of the field's bugs, once mended |

## Reach

These ran on 2e38afc1 with 2·10⁸ units, at sizes that a script chose. Nothing was tuned on them.

| files | proved | the rest |
|---|---|---|
| the six held-out protocols | **`replica-chain`**, at 64 slots, which is its most, a window of 32, a fault and every length: 21 s, and 52 s through `check` on a shared core | Two are refused, two meet an alarm in a run, and one runs out of effort. Before, none was proved. |
| eight bugs from the field, mended, at their own small sizes | five; and none with its bug | Two are refused, and one meets an alarm in a run. |
| eight other protocols, of which only the names were known | `pmem-log`, at its own small sizes | Four are refused, two have alarms, and one runs out of effort. |

With a second fault, `fetch-add-tail` is proved in 18 s, and `standby-replay` has a false alarm, which was not looked into. No set of rings by someone who has not seen the prover exists yet.

| trial | build | variants | translated | outcome |
|---|---|---|---|---|
| mutants of litmus tests | b2278782, before its rebase | 18,000 | 4,512 | 1,113 proved; 2,874 violations rejected, and none proved |
| random statements; mutants of rings | likewise | 760 | 660 | 118 proved; 217 violations rejected, and none proved |
| mutants of litmus tests | 2e38afc1 | 19,000 | 4,887 | 1,205 proved; 3,035 violations rejected, and none proved |
| random statements, and the generators of `tests/random` | 2e38afc1 | 1,400 | 1,015 | 215 proved; 345 violations rejected, and none proved |
| endless services that toggle and await flags, against `check` | 2e38afc1 | 2,292 | 2,181 | 229 proved, of which `check` finds 156 safe and leaves 73 undecided; those that were looked at fill a store buffer without end |
| runs of mutants of litmus tests | 2e38afc1 | 10,000 | 2,687 | 107,480 runs, 14% excused, none lost |
| runs of random statements, with long `var` arrays, masks and tagged ids | 2e38afc1 | 2,000 | 1,812 | 71,742 runs, 9% excused, 32 undecided, none lost |

## What stands in the way

| protocol | where it stops |
|---|---|
| `stripes-flush` with a fault | A false `overflow` on the survivor, after 3 minutes. A running maximum starts at 0, so it says nothing of the first flushes after the failure. It needs a start of its own, and a split on whether the old era's flushes are all polled. With 2,271 moves, a visit takes up to a second. |
| `duplex-credits` | Even without a fault, a false deadlock after 39 s: its credit is the greater of what two sites carry, which is no feature. And by reading, its pool is exactly as large as needed. That rests on credits being at least `LAZY` apart, and on the order of receives in a store buffer against posts. No template has either. |
| `derecho-sst` | A loop with no step whose rounds no small variable counts. It needs a place of its own, and a rank that counts on no fairness. |
| `rsocket-credits`, `rtrs-multipath` | Too many places, as each variable of up to five values is part of one. |

Next, in the order of likely gain:

1. Fetch a single-word source in a move of its own. A tail that is sent with `write_from` while it grows is now an alarm.
2. Calls that another thread sees only behind stores, `quiet()`, and a permitted `abort`: the commonest refusals that are left.
3. Deal out the control states. Visits are independent, and are half of `faa-revoke`'s time.
4. Families from which variable is copied to which, and not from runs. They are the most fragile part of the guess.
5. `reset`, and arrays that are indexed in two ways.
