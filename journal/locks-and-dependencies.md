# Locks and dependent loads on Arm

## The problem

Under `cpu = arm` a thread keeps the old values of each word, and only a fence ended them. Two of Arm's orders are weaker than a fence:

- a load runs no sooner than the one that gives its index ([false violations](bugs/verdicts-new-dependent-load-is-old.md));
- a load behind a lock runs no sooner than that lock's last release ([false `safe`s](bugs/verdicts-new-lock-is-a-fence.md), since the model had an `mfence` there).

Both ask whether one word lost its value before another was written. Both had been given up on paper, because writes to different words then stop commuting.

## The judge came first

`tests/axioms` lists what Arm's axioms allow a small random program, and the literal fabric must have just those outcomes. Its rules are from `aarch64hwreqs.cat` and `aarch64deps.cat` of herdtools7.
Of 1,000 programs, the rules of 0.4.0 lacked an outcome in 12 and had a forbidden one in 6. Three of the 12 were the judge's own mistake about failed compares, below.

Reading those files settled three things. A conditional select is a *pick* dependency, which orders only stores, so a comparison in an index orders no load. The [operand that it gives](bugs/verdicts-new-picked-value-loses-its-dependency.md) does. A release is ordered before a later acquire, even of another lock.
And nothing depends on the status of an exclusive store, so taking a lock is only its read.

## Options

| way | outcome |
|---|---|
| A fence where it provably forbids no more (0.4.0) | Never applies in a loop. It stays beside dates, since it needs no old values: without it, a reader beside a writer that never waits went from `safe` to `incomplete`. |
| Views that travel with each store, as in C11 | Not built. Writes would still commute, but all Arm threads see a write at once, so it gives false violations with three threads. |
| A bit on each old value for each value of an index word | Not built. It grows with the product of the two arrays. |
| A rank for each old value | Not built. Eight words that land in any order would give 8! states. |
| **Dates** (`merge/dates.h`) | Chosen. One number for each old value, which is renumbered so that it tells only which values were lost before which index or release. |

The fear about commuting was met with what was there: the writes to a dated array are *visible*, like those that an invariant reads, so pulling tries each order of them. A thread has dates only if a dependent load or a lock could rule out
one of its old values, so a ring with its fences pays nothing.

The variables' dates are worked out before range analysis. Afterwards would have needed no new instruction, but with `SLOTS = 1` the index is folded away, and a sweep would have had a false violation at its smallest size.

A test such as `has_notice` has old answers in variables, not old values. To know whether a release has come since, the thread sets a bit in the lock's word, which a release clears. Ending all old answers at a lock hides the bug, and ending none breaks
every queue that threads share under a lock. Where a load picks the end, the answers [have dates too](bugs/verdicts-new-dependent-test-is-early.md).

## What went wrong on the way

- **Visible writes were still pulled.** A flag that says whether any array is watched was set only for properties. One of 1,000 random variants showed it, as a lost violation. The generator now aims at that race, and `arm-old-value-outlives-an-earlier-index.ring` has it.
- **A value that is written again** keeps its date, since a load can have read the first write. A CPU atomic cannot have, and 2 of 12,000 programs had an outcome too many. Atomics now have a date of their own.
- **A word that changes for ever under a lock** piled up old values in a thread that had yet to take the lock, unless every writer always held it. Such a variant went from `safe` to `incomplete`. Values now end at the release if the thread must take the lock before it can load them.
- **`USE=FORWARDED` of `arm-dependent-load-is-ordered.ring` expected a violation that Arm forbids.** Its two loads were of one word, so the second could not be older. They now load two arrays, and the violation stands.
- **The judge was twice too weak for CPU atomics,** whose order is an assumption of the fabric. A failed compare keeps its order with stores, which `Assumes` now says, and a `load_fence` behind an atomic orders its write too, as an atomic with acquire and release does.
  Letting a failed compare write its value back was then too strong, since other threads' atomics had to read that write.

With all that mended, 45,000 programs agree in both directions. But small random programs are weak where a run needs many particular steps. Two planted bugs survived 20,000 of them,
`no-load-runs-before-a-lock` and `rewritten-value-is-born-again`, and each now has a litmus test.

## Cost

All with `cpu = arm`, in states, against 0.4.0. Other CPUs pay nothing.

| variant | 0.4.0 | now |
|---|---|---|
| `failback-arm`, which has its fences | 1,117 | 1,117 |
| a dispatch of two warps and two forwarders under locks | 39,102 | 56,625 |
| a poller that arms its queue under a lock, to its violation | 67 | 94 |

A lock no longer stops [late loads](bugs/verdicts-22-arm-store-passes-load.md), so their copies of the code run on through a block. The poller above compiles in 4 to 5 s, once for each bound that is tried and so 14 s in all, where it took 0.4 s. A `load_fence` before the block undoes that.

## What is left

A lock's index must be a constant, like a pool's. The judge has no adapters, so their writes are held only against the other engine.
