# Walking back a trace with no parent pointers

A parent pointer would cost more than a state's whole table entry, and with pruning it would depend on arrival order. Logging every
level's states would cost about 30 bytes a state in every run, for the quarter of jobs that have a violation.

So only some frontiers are kept, and the levels between them are found again when a trace is needed. Rewinding as after a crash would not
do, since old fingerprints are retired and deleted. But they are not needed. A search from level L with an empty visited set reaches a state of true level k after exactly k - L steps. It also
meets older states again, but a state older than level k has no step into level k + 1, so none can be chosen. The tests' variant has
edges into old levels for this reason, and its path is the same with all levels kept, with few, and after losses.

Taking the least predecessor would mean expanding every state of every level once more, unpruned. Any fixed order gives a trace that is
independent of timing, so the order is first by the number of bits in which the predecessor differs. A scan then expands only states
within a few bits of the target, and widens if it finds none. This was chosen by reasoning, and not timed against the plain order.

The walk uses the same rounds as the search, and every member holds the steps so far. So a loss during the walk, the leader's too, costs
only the levels that must be found again.
