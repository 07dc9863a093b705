# Checkpoints without a stop

## The problem

A [checkpoint of cells](checkpoints-of-cells.md) held the group until no state was on its way, and then until the slowest member had written. Writing was 1.1% of the whole night, but two large proofs waited for 14 to 25% of their time. So the cost was the waiting, and faster writing would not have helped.

## Options

| option | why not, or why |
|---|---|
| Write piles ahead of the cut | It shortens only the writing. |
| Stop the sending, and not the search | Three rounds still wait for the slowest member, and a paused one starves all. |
| Send again from the senders' copies at a restore | Each pair must agree on a place in a pile, and gifts are not in order there. |
| **Each parcel names its sender's last cut, and a late one joins the receiver's image** (16e3480e) | It needs no marker on any link. The leader already sums a hash of the parcels on their way, and the same sum tells when the late ones are in. |

Only the last was built. A late parcel is saved as the bytes that came, and a restore passes it to the code that takes any parcel. So the books needed no new entry, and the audit is unchanged.
States for leaves that an heir does not know of yet wait like those for a range that nobody has.

A member pays its debts from a loss before it saves, since a pile that is half read has no place in an image. Setting a job aside and a hand-over still hold the group, as nothing may change after their cut.

## Checks

Seven planted removals replace the two of the hold. The tests catch each, and none gave a wrong `safe`. One was caught only by a test in which a member hears of the cut late.

A test pauses one member through a checkpoint, and demands that the others go on. It fails on the old code.

## Wrong guesses

- I took a checkpoint's cost to be the time until it was sealed. That is mostly the slowest link, which costs nobody anything, and it made checkpoints half as frequent. It is now the longest that a member wrote.
- A member told of its new cut when it began to write, and not when it had ended. With thousands of small cells the next cut was then always due.

## Measured

Its gain on a cluster has not been timed by itself. Two workers on one machine spent 1.4 s of 39 on saving, with compression, and none waiting, in one run.

## Left

- A hand-over still stops the group, and every member makes its tables again. One of 626 images took 50 s. Long proofs now [avoid it](one-engine-for-proofs.md). For wide ones, a leaver could give its cells away and leave its books and copies to one heir, but each state that moved would then be held three times.
- Each lap of a wide proof is surveyed while nobody searches, unless the last survey took longer than the last lap.
