# Searching with sequence numbers

**Problem.** If no sequence numbers allowed a job's shortest trace, [a short search](bugs/verdicts-stale-packets-in-any-order.md) looked for a real one, and else the job was `incomplete`.
That search had a run's whole history of constraints in its key, so hardly any states merged. It missed a real violation among three stale packets, and could never give `safe`.

| option | result |
|---|---|
| Concrete numbers in the native state | Not built. Each first number and each size is a choice, and any finite range of them could hide a run. Every reduction would need its argument again. |
| More flags on each stale packet | Not built. It would have been the third such fix, and flags cannot say that three atomics take fewer numbers than four writes. |
| **Zones beside the reference checker's states, only after a false trace** | The missed violation is found in about 5 s. Jobs whose first trace is real, or that have none, search as before. |

A zone holds the tightest bound for each pair of numbers that can still matter. "The greater of two" and "before the reset or since" are not convex, so a state has a union of zones.
The search's outcome stands in for the fast engine's, so the plan raises bounds and follows strays by its usual rules. For that the two must count the same steps, which is why the job stops pulling.

## Wrong guesses

- I first let a word under `arrival = any` land only if its *first* number had not been passed. A responder with real numbers, written for the test, disagreed with the search on a few outcomes.
  Working one through showed that both were too strict: where each packet is placed by itself, the tail of a long stale write lands behind an acknowledged short one. That would have been a false `safe`. Now the *last* number counts.
- The old check let the expected number jump freely behind a read, and only if the responder was ahead. It is now the greater of the two numbers, for every read.

Nothing was tried on an adapter. The rule for `arrival = any` rests on no source, so it allows whatever I could not rule out.

## What is left

- That search has one thread and one worker's memory, and makes some 10,000 states a second (247,800 in a job of 25 s, on a busy machine). Beam searches stand in for random runs, which end at their first violation even if it is false.
- Under `arrival = any`, the numbers that have come out of turn are not kept, only the highest. More than 64 zones become one. A cycle is numbered once round. Each of these only adds runs.
- Forms have no numbers, so a length of `any` whose only violations are false is `incomplete`.
- The search for a way out of a hang has no numbers, as before.
