# A search for `stuck` that has no history and does not crawl

0.1.0 searched depth-first for progress, and remembered the states on the ways that it found. A remembered way could decide a
search that would have hit its limit, so the verdict depended on what a worker had seen. And the cache helped only if a new
search ran into an old way, which one heartbeat is enough to prevent.

## Options

- **A walk whose exact remaining length is remembered.** It is pure, but helps only where the walk succeeds. A counter in the
  second arm of a `choose` defeats any fixed walk, and would cost a whole search from each state. Not built.
- **Pass the question on.** A state that can reach a quiet state of higher hash need not be judged, since that one will be. It needs
  no cache and costs ln n steps a state, but it finds a hang at its highest state and not its first, so traces are not the shortest.
  Not built, but it gave the next idea.
- **A chain** (1c00f7c). Follow the question to that higher state at once, and remember its answer. Hashes rise, so there are no
  cycles, and each answer is a function of one state, so the cache needs no arithmetic on limits.

A cache does nothing for a level with a million states that are each undecided, or each in a large hang of its own. Letting an
expander give up after the first is history again. Letting only the state with the least hash count is not, and costs ln n searches.

## Numbers

States a second of CPU time on one thread, on a busy machine, over at most 10 s. The last two columns take one part out.

| variant | 0.1.0 | now | no chain | every suspect judged |
|---|---|---|---|---|
| a counter to 1,000,000 | 77,000 | 204,000 | 8 | |
| a counter to 20,000 beside two heartbeats | 67 | 281,000 | 245 | |
| a counter to 300,000 in a second arm | 5 | 204,000 | 14 | |
| two counters to 2,000 | 2,000 | 246,000 | 3,000 | |
| three clocks to 1e9, undecided | 7,100 | 23,500 | 15,800 | 720 |
| 5,000 hangs behind five heartbeats, in one level | not done in 12 s | 1.2 s in all | 0.7 s | not done in 5 s |
| `nccl-port-failover` as in the wide night, first 5e6 states | 1.35e6 | 1.77e6 | | |
| `credit-ring`, `pull-credits`, `rendezvous`, likewise | 1.8e6, 5.0e6, 1.8e6 | 2.0e6, 5.8e6, 1.8e6 | | |

Other changes lie between the two builds, so the last two rows show only that nothing was lost. A walk of 32, 128 or 512 steps took
2.9, 2.9 and 3.8 s on the `nccl` job, and 6.4, 5.7 and 5.9 s on `rendezvous`.

My first chain searched a hang again for each of its links, and took 5.3 s on `hang-behind-heartbeats`. A link whose root the last
search saw is now stuck without more ado.

## What it costs

- From the first undecided level on, a hang of over 128 states is found only by luck of the hash. The verdict is then `incomplete`.
- The table of answers has 262,144 entries. A level with far more long ways than that, none of which meet, would be slow again.
- A link holds 128 MiB, where 0.1.0 took 256. That is more states if they are under 48 bytes, and down to half as many if they are wide.

# A replay that confirms every hang

Four heartbeats have over 5,000,000 literal states, so replay refused a hang that the search had found. It now falls back on the
reference checker's merged steps (0e1eaea), with the fault budgets set to 0, so it has a subset of the fast engine's steps and a
higher limit.

That limit must be in states and not in bytes: the reference keeps words that the fast engine drops, so its states can be
thousands of times larger. So it keeps hashes and steps, and makes a waiting state again if there was no room for it.

The message cannot come from merged states. A thread in `loop { write; poll; }` always rests at its `poll` there, and would be said
to wait for ever. It comes from a random literal run. That may pick another hang than 0.1.0 did, so a `stuck` trace's line is no
longer compared.

| variant | 0.1.0 | now |
|---|---|---|
| `hang-behind-heartbeats` | `incomplete` | `violation` in 6 s, nearly all of it the replay |
| `hang-in-a-wide-ring` | `incomplete` after 29 s | `violation` in 0.3 s |

# Bounds that went unnamed

A false `has_room` named no bound. To find the rest of the kind, the comparison of engines now gives each unnamed bound one more
place, and requires the same levels. Three of about 1,000 random variants failed that in the reference checker alone: a lazy accept
that a full placement queue stopped half way through a merged step left no state that showed it.
