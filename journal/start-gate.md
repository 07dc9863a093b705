# The start gate, spread over three processes

**The problem.** Plain Raft loses an acknowledged job when one disk goes back in time. The known cure, warm and cold rounds,
had been tried only in one process that saw all three nodes. Across a network, what the sequencer has read of a disk can be
out of date by the time that its order arrives.

**The design.** Coordinator 0 sequences, and every order is a compare-and-swap on a ticket that changes whenever the member's
etcd starts or ends. `GateRound` is a plain value with no input or output, so a test can explore the real code. I first
meant to write the round as a function that makes calls, and to explore it by replaying choices. That came to some 1e9 runs
by a rough count, where a value can be hashed and its states merged.

| bounds of the model | states | time | result |
|---|---|---|---|
| 3 terms, 2 faults (CI) | 442,153 | 2 s | nothing lost; two calm rounds start everyone from every state |
| 3 terms, 3 faults | 1,546,064 | 8 s | the same |
| 4 terms, 3 faults | 15,772,012 | 125 s | the same |

Three mutants each lose an entry within CI's bounds: logs not compared, tickets ignored, and no warm writes. The model's
elections and replication are atomic between two members, so it tests the gate and not Raft. It leaves out damaged disks.

On real processes, a build that ignores log positions passed the first 8 of the 12 directed cases and failed the ninth, the
first in which the only copy is on coordinator 2. So every assignment of roles stays in the test.

**Decisions on the way.**

- A warm round writes, reads the term, changes leader, and writes again. Without the first write, a replaced leader could see
  the term rise for some other reason, while the real leader still remembers the absent member's log.
- A returning member keeps its data. Always wiping it would be simpler, but would copy the whole store at each restart.
- Making it a learner first would keep it from voting before it has caught up. It needs membership changes, which have known
  bugs in this etcd, and the early vote loses nothing. I did not build it.
- The log reader checks CRCs and uses etcd's own rule for a torn record (`wal/decoder.go` at v3.4.23). Otherwise it could
  count an entry that etcd then drops, and pick the wrong pair.
- A cold round first passed over a failing partner only if the other was not failing. On a busy machine, an empty member started
  before its partner listened, failed once, and so was never started again, while every round tried the broken one. Now chance
  decides between two failing members. Taking turns would do as well, but a round stores nothing.
