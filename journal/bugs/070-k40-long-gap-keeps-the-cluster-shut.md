# A restore after heavy damage left the cluster shut

State: fixed

**Found by** a tester of the operator's tools (a model), who was asked to look for it. [An earlier cause](070-rebuilt-disk-is-of-another-cluster.md) was already mended.

**How it showed.** The only backup had its mark, no log and half of its database. After `restore`, the lost entries were given up one at a time, in 1 to 6 s each. With 11,200 of them it was one in 30 s, so days.

**Cause.** For each entry, all three members read every key of the gap, and scanned all their files several times.

**Fix.** Once all three have looked in vain for the last entry of a stretch that nothing names, and for any that follows the log's end, no later look can find more. So the markers of the whole stretch are written at once, 64 in a write.
A member's survey now asks for the next key that it has, and not for each that it lacks.

**Cost.** None. `problem` still does not say how far the repair is.

**Test.** `test_a_long_gap_is_given_up_at_once`.
