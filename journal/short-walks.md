# Walks that end early, and levels that do not

## The problem

With a window of 16, `stripes-flush` took 150 µs a state, and nine tenths of that were walks. After a fault its producer polls thirty completions and writes each stripe again before anything is delivered.
That is more than a walk's 128 steps, so the chain followed. `nccl-port-failover`, `rtrs` and `derecho` were alike. Each step blanked dead values, hashed the state, and copied it into the memory of walks.

## Options

Counted work of a state, in thousands, from level 60 of a search that keeps 3,000 states of each level. Times on the shared machine varied by half, so they are left out.
The samples are limited by time, so the later ones reach somewhat deeper. Counted work leaves out hashing and blanking, and so shows nothing of the first change.

| | `stripes-flush`, window 16 | `nccl-port-failover`, 64 slots | `rtrs`, 20 slots | `derecho`, window 16 |
|---|---|---|---|---|
| before | 154 | 93 | 76 | 22 |
| fingerprints; blanking and look-ups only after a thread's step; an end at the first move if runs are finite (88b84cce) | 104 | 60 | 56 | 15 |
| an end once ranks have risen (c40c444a) | 21 | 18 | 34 | 8 |

**Finite runs lost.** If no thread can move for ever, every hang leads to a deadlock, so a proof's walk can end at its first move. That argument is short. But the analysis showed runs finite in only 3 of 15 wide rings, and in none of these four.
An event loop that sets a counter from a completion's id defeats it.

**Ranks won**, since they are checked on the run in hand. Both arguments have the same trap: a proof never takes a deferred poll, so a walk that counted one as headway would leave the hang to a state that is never stored.
A walk that has taken a polling arm therefore goes on to its end, which is why `rtrs` gains least.

**It gave a false `safe` at first.** A pulled step takes `has_completion` of a shared queue together with its `poll`, so a proof never stores the place between them. A heartbeat's walk stopped there, with a higher rank, and the proof stepped round the loop to the same state.
2,200 random variants and the litmus files had agreed, and a first reader had found nothing. A second one asked which places a proof can store. No walk ends at such a `poll` now, and a litmus file holds that. The variants of `--heartbeats` also have the other steps that a proof joins or defers, and 18 of the first 150 show the bug.

A remembered failure is that of a whole walk. If it ended a walk that might still make headway, the verdict would depend on the cache. So such a walk heeds only remembered successes.

**Not built:** counting a poll that posts nothing as headway. It needs a measure of outstanding work that subsumed steps keep, and they keep the successor with more under way.

A fingerprint has 128 bits, and the cache at most 2^17 entries. With 2^24 look-ups a state, far more than any has, that adds 2^-87 a state to the chance of a collision.

## Levels that skip rests: read, and not built

The idea is that levels leave out rests as proofs do, and judge in full only the level in which they meet a violation.

The argument holds for hangs. A stuck rest that is left out has one in a successor, which is at most one level deeper. That chain ends at a rest that is judged. So it ends before the last level, where the hang is met, or it passes through that level.
In the first case the depth may not be the least, and the search must be repeated in full. It must be too if a rest is undecided, or if [being stuck is not stable](../src/merge/gaps.cc).

It does not cover the doubts that busy states cast, on which `minimal` also rests: nothing shows that such a state has a successor like it. And the last level's states have been expanded, and partly let go, when the violation is known.
So it needs a second round over that level in every member, with its own recovery.

On the large violation jobs of the main benchmark, all but the steps themselves was 25% of the counted work in `faa-revoke`, 65% in `stripes-flush`, 71% in `mpsc-tickets` and 86% in `srd-reorder`. A proof keeps part of that.
Such jobs are 3% of that night's states. The cliffs of proofs came first.
