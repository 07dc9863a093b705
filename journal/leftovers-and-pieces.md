# What a dead rail leaves, and events for `srd`

## The problem

Some features multiplied the states by more than any tuning could win back. `srd-reorder` grew with the square of its length, and `srd`, `ud`, late receives and doorbells pulled nothing.
Figures are states, each beside the build before that change.

## Forgetting

| change | variant | before | after |
|---|---|---|---|
| An end that is given up has no live ids, and its `srd` requests time out once the responder is in error | `srd-reorder`, 12 messages | 819,877 | 299,596, and linear |
| Passed values, and delivered messages on their way | two mailboxes that are both scanned, 192 messages | 279,073 | 8,228; 128,972 at 3,000 |
| Passed values alone | credits on either of two rails, 100 messages | 80,800 | 3,574 |
| A cursor may be set some steps after its test | numbered sends on two rails, 100 messages | 16,149 | 1,398 |
| Words that nothing reads are placed at once | two heartbeats beside a dying adapter | 767,885 | 4,364 |
| Results that go to `mod 1` are dead, and equal addends are alike | a dispatch ring of 32 slots | over 514,505 | 59,391 |
| Datagrams in flight are sorted | a window over `ud` | no change | Its datagrams were in order already. |

Words that peers write had never been blanked, for the sake of a coverage point that random runs had long replaced. They are now dead like any other.

Classes of values already covered a flag at a fixed index, but cost the square of its values, and gave up at about 100 to 200 messages. So a ring looked linear at the sizes of tests, and was not at those of a night.
Passed values run the code behind a load on intervals instead, a few times for each value.

My first guess for `srd-reorder` was the late pieces. It was one id: that of a refused request whose completion nobody would poll.

## Events

| change | variant | before | after |
|---|---|---|---|
| `srd`, doorbells and late receives are pulled | `srd-reorder`, 12 messages | 299,596 | 83,757 |
| Atomics that outlive an error are pulled | `mpsc-tickets`, 2 messages | 179,288 | 102,706 |
| All of this page | `srd-reorder`, 48 messages | 8,358,115 | 374,277 |
| | the same with 2 faults, 10 messages | 5,225,160 | 123,001 |

Atomics that pass a write are pulled too. That took one line, and its gain was not measured.

The accept of a notice cannot be an event while receives are short, since its outcome depends on every `post_recv`. Making the whole queue pair explicit then would have gained nothing on `srd-reorder`, whose pool is always short.
So only that accept is a step, and its words, its raise and its completion stay events.

I rejected a general rule without events, which takes every fabric step from each stored state and drops what a diamond covers. It stores less, but takes no fewer steps.

A pull names pieces by index, and does not sort. Traces first failed to replay, because the search for the matching small step stopped after choice 0.
The first 30 to 70 seeds caught only 2 of the 9 bugs planted in these events, so each of the others has a litmus test.

## What is left

- **Copies of a refused write.** Each retry leaves one more copy of its word in the placement queue. With `rnr = wait` there are 30 to 46 times fewer states. Keeping at most two copies gave 544,136 for 1,310,261.
  That needs an alarm when another value is written between copies, and gives the queue more room than it has, so coverage could be too great. It was only measured.
- **Rests** are about a quarter of a proof of `srd-reorder`. A time-out by a fault could be heeded there, as under `rc`.
- **A heartbeat behind a live word** stays until that word is placed. A leader and two followers with heartbeats passed 18 million states with no verdict.
- **Datagrams with a timer** take 7.3 million states at a stated `depth = 4`. Under default bounds the sender fills any queue, so the bound is raised without end.
- [Payloads behind a passed flag](bugs/verdicts-new-payloads-remember-a-dead-rail.md).
