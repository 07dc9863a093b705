# A review of the engine: one false `safe`, and five ways to hang

The merges, the pruning, the native code, the literal fabric and the lowering were read clause by clause against the
language and the fabric, by a model that wrote none of them. Each doubt became a small variant. The argument in
`docs/merging.md` held. What failed was code that only large variants reach, and random variants are small.

## The false `safe`

Native code keeps the threads and directions that may have an eager step in one word, so past 55 of them neighbours share a
bit. After a post or a poll, a thread woke the end's other senders by clearing its own bit from theirs. If a neighbour on the
same end shared that bit, it was not woken. It rested at an eager step, which is no action, so it never moved again. With a
`process` there, the result was a `stuck` whose trace did not replay. With a `service` it was `safe`.

It was found by reading. The thread is now left out before the bits are made.
`tests/litmus/poll-makes-room-among-many-threads.ring` said `safe` before that.

## Nested loops

`endless` counts one loop's rounds, so three nested loops of 99,999 rounds are legal and take years. Calling that `endless`
would be a wrong violation, and the front end cannot refuse it, as bounds can be variables. So both engines count all rounds
between two steps and give up as `incomplete`. The limit is a trade: a truly endless loop around an inner one of n rounds
needs 100,000 (n + 1) to be reported. 20,000,000 covers n up to 198, and takes 0.1 s natively and 2 s in the reference checker.

## The search for progress

It began afresh in every quiet state, on the belief that a delivery is always near. Two kinds of variant break that. The times
are from a heavily loaded machine.

| variant | before | after | change |
|---|---|---|---|
| one process that stores 20,000 values | 288 states/s | 0.16 s in all | remember the ways found |
| standby-replay with asserts for its stream, SLOTS=4 MESSAGES=60 | 5.5 s | 0.7 s | likewise |
| cursor-rewind SLOTS=17 WINDOW=9 ADAPTER_FAILURES=2 RINGS=2 MESSAGES=20, to 279,284 states | over 20 s | 17.5 s | threads take turns in the walk |
| the same | 17.5 s | 1.8 s | a walk of 512 steps, not 64 |

The first guess for cursor-rewind was that the producer filled its window before the receiver had a turn. Taking turns did
little there, though it took SLOTS=3 RINGS=2 from 2.9 s to 1.7 s. The ways were simply longer than the walk, and with two rings
the remembered ones were seldom met. The longer walk costs variants with no stream: the second row went from 0.34 s to 0.58 s
in one later pair of runs.

Remembering has a price. Whether a search hits its limit now depends on what that expander saw before. That can only turn an
`incomplete` into a right answer, so we took it. An expander also stops searching after its first undecided search: two
free-running counters had taken 30 s for 3 states. Both had a further price: see `five-gaps.md`.

## The rest

An `any` with variable bounds made 16,777,216 successors before it was refused, which ran for 3 minutes on a wide state. It
is now refused before the first.

A thread of 5,000 statements took 5 minutes to compile, in LLVM's `mem2reg`, which walks the whole function for each cell
that is set at its start. Cells that need no first value now get none, and 1,000 statements take 1.1 s of CPU in place of
2.8. Other passes are still quadratic, and 5,000 statements still take over 10 s.

## What found nothing

| test | cases |
|---|---|
| A second generator, through `compare_variants`: 64-bit and negative types, arrays of 1 and 40 words, up to 3 threads on an end, up to 110 idle threads, selectors, overflow, fences and kills | 1,186 agreed; 207 were too big for 6 s |
| Random expressions at the ends of the 64-bit range, against values computed in Python, in all engines | 2,470 programs |
| The examples with random sizes, up to depth 64 and 7 words: 3 threads against `--no-prune` (digest) and `--reference` (states, depth) | 345 |

That generator did not find the shared bit either, though one variant in eight had enough threads.
