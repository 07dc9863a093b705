# Closing a level without the leader

## The problem

A job has up to 100,000 levels of 1 to 50 ms each, a message costs about 31 µs, and real machines have round trips of up to
2 ms. The starting design had members report up a tree to a leader, which tells each how much to expect and then closes the
level: two round trips, and more with a tree.

## The choice

Only one design was built, because counting messages settled it. Nearly every pair of members has a batch in every level
anyway. So the last batch carries the sender's count, checksum and report, each member merges all reports itself, and no further
message is needed. Above 128 members the same grid that routes records in two hops merges the reports. The leader's orders
(checkpoint, pause) ride in its own report, so every member acts on them between the same two levels.

That left the leader with one task, beginning epochs, and it made a planned move the same thing as a recovery: a new epoch in
which members that paused cleanly offer their memory as one more source of partitions.

Figures are projections from `group_bench`, which runs real members on one core and charges each its own processor time plus
the message costs above. The machine was shared, at a load of 30 to 50 on 32 cores, and repeats differ by up to 20%. At 1,000
members, 70 nearly empty levels and the start took 0.74 s, with 64 messages a member for each level.

## What made members wait

With 16 members on `failover-ring.ring` (24, 30, 16), members were busy only 55% of the time. My guess was the projection's
skew. It was not: counted in states, the levels were 97% balanced. Counted in time they were 74% balanced.

- Each member wrote its 16 MB of fingerprints at a level of its own, and everyone waited for each. Writing a little at each
  level, and doing it after the last send, while waiting for the others, took two runs from 1.99 and 1.70 s to 1.50 and 1.41 s
  (d7a8c31).
- On machines of unequal speed, partitions moved late or never. I had priced a move at 6 ns for each byte of memory and asked for
  four times that in waiting. Memory grows as fast as waiting does, so a growing job never got there. It is now 3 ns and twice.
- What is left is jitter from level to level. A member can run ahead only by what it does after its last send.

## Partitions

I began with 1,024 partitions, so that any job could grow to 256 members. One member then searched at half the speed, since each
partition has its own tables and its own list of new states:

| partitions | 1, no log | 8 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|---|
| ns a state, one run each | 463 | 617 | 675 | 634 | 755 | 933 |

Forgetting retired states keeps most groups small, so they are the case that matters. A job now has 128 (af46da7). Partitions
cannot be split, as a fingerprint does not tell its state's projection, so a group that outgrows them starts again with more. That
is cheap while the levels are still widening, which is when groups grow.

## Bugs that seeded faults found

None gave a wrong answer; all were waits without end or needless `incomplete`s.

- A member that was declared lost and later taken back waited for its old group to pause. Members now say which epoch they are
  pausing in, and the leader halts those whose group is not all there.
- A leader waited for partitions from workers that another leader had since taken into a newer epoch. A probe of an old epoch is
  now answered with "gone".
- One member running out of memory under a lopsided plan demanded a larger group.
