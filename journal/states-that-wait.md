# Guarding states that wait

## The problem

One flipped bit in a level's block gave `safe` for a broken variant, in 3 runs of 3. The proposed fix was to hold the fingerprints of the expanded states against the level's digest.
That covers a state only once it is filed. A list of every place where one waits had more:

| place | what a flip did | guard |
|---|---|---|
| the expander's buffer, up to a millisecond | a wrong state was hashed and filed, and all sums agreed | a sum of words, taken after each step and again after hashing |
| an outbox or a relay, up to a level | the same, since the link's checksum is taken later | the hashes of what left, less those of what arrived, add up to 0 |
| a claim, or its answer | the row in the ledger was wrong, and only the last audit saw it | the same sum, which also counts grants on both sides |
| a level's block, a delayed lookup, a claimed state, the batch in hand | a state was lost | each is hashed after its steps, and the member's total must be what it filed |
| a loan | the same | the group's total must be the level's |
| a checkpoint or a move | found already: the loaded frontier is hashed and held against the ledger | |
| the overflow | found already, by each page's checksum | |
| a table that is later retired | a state could be counted twice, unseen | its entries are added up before it is freed |
| a waypoint | the walk could follow a state that no run has | its digest is held against its row |

## Options

- **A checksum of each block** would stop a bad state before its steps are taken. But a block waits while it fills, and loans and claimed states are in none. Hashing after the steps covers all of them at once.
  The price is that a changed state is expanded, and can crash its worker. That is a charge like any other.
- **Searching again in place** gives the right answer after one flip. But a machine that has shown one fault may have others that no check sees, so on a cluster a member that fails a check of its own leaves.
  That is why each member checks its own total: the group's cannot say who is to blame.
- **The cause `kMachine`** would keep a job with a real spill waiting for 24 hours. A charge ends it after three workers.

## What went wrong

The first sum counted a claim and its grant by the same digest. A changed claim that was granted then added and took away the same amount. The test that flips each bit of a batch found it.

## Cost

The machine was too busy for times to show it, so these are shares of one profile each, of a build with little optimisation.

| part | `lanes`, whose states are the cheapest | `credit-ring`, 3,000 messages |
|---|---|---|
| hashing each expanded state again | about 3% | 0.2% |
| reading tables before they are retired | 0.6% | 0.1% |
| the second sum of the successors; the first is about as dear | 0.5% | 0.35% |
| all | about 5% | about 1% |

## Not covered

Compiled code, the one step in progress, and a core that miscomputes. Findings and coverage points have [guards of their own](bugs/cluster-new-flipped-finding-gives-false-safe.md). A flip in the filter of a table on disk can count a state twice, but loses none.
A flip in a table can put a wrong row in the ledger; the search then fails its checks until the scheduler starts it afresh, and `check` ends `incomplete`.
