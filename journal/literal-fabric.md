# Checking the judge: the literal fabric

Merged steps and compiled code are both tested against the literal fabric, so a mistake in it would pass every
differential test. It needed evidence from outside itself.

## No history in a state

Three rules speak of "earlier" things: a read waits for earlier requests to leave the placement queue, `settle` waits for
what was there when it began, and `message` placement needs to know which words belong to one write. Sequence numbers would
say all that, but would make equal states differ. Items join a placement queue only at its back, so "all that was there
then" is always a prefix, even when `placement = any` lets items leave out of order. A waiter keeps the length of that
prefix, and an item keeps one bit for "last of my request". Request numbers exist only in the narration, in queues that it
keeps beside the state's.

## The count that did not match

The model came with a figure from a separate implementation: 769,180 literal states for `bench/failover-ring.ring`. Every
litmus and field-bug file passed at the first run, and the count was 1,294,075. A gap of 68% could have hidden a wrong rule,
so I tried three explanations as variations of the successor function.

| variation | states |
|---|---|
| none | 1,294,075 |
| forget the address and value of a request once it is accepted | 1,225,699 |
| a one-word fetch and its transmit are one step | 1,224,722 |
| `choose` and the first step of the guard are one step | 816,085 |
| the last two together | **769,180** |

My first suspect was the data left in accepted requests, and it was wrong. The exact match says that the two implementations
differ only in where they cut two steps. I kept the finer cut, since a judge should merge as little as it can, and made the
joined count a test. It covers writes, sends, `close`, `settle`, store buffers and link failures. Reads, atomics and dead
adapters are not in that file, and rest on the litmus files and `tests/reference/fabric_test.cc`.

## Repaired losses

The claim is that a repaired loss adds no behaviour. Comparing verdicts would test little of that, so the test compares
states: each one reached with the two steps must be reached without them, with at least as much budget left. It held on every
test file and on 2,000 random variants with a loss budget. One reading had to be chosen: a lost packet also discards source
words that were fetched but not yet sent. Keeping them would let a later request's source be read before an earlier one's.

## Speed

The checker ran at about 110,000 literal states a second on the benchmark file, on a busy machine. A profile put 41% of the time
in appending single bytes to the encoding. Writing in place cut the encoding to 17% of the profile, but the wall time did not
improve beyond the machine's noise (11.9 s before, 13.6 s after). Random variants have a median of 750 states, so I went no
further.
