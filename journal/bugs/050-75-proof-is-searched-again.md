# A proof starts again once one message outgrows a worker

State: partly fixed

Found by a tester who checked the clients' record (a model). With no fault, its states fell from ten million to nothing.

**Cause.** A stretch could not overflow to disk, so the proof went on by levels, from the initial state.

**Fix.** When memory is short, a stretch moves its queues to disk, and then its largest table, as a sorted run with a filter. The audit adds up the runs too. A full or damaged disk leaves it where it was before.
The other choice was to begin the levels at the exits of the last final stretch. But all members and their logs would have to agree on that start and keep it through faults, and a mistake there gives a false `safe`.
Moving only the queues would not do, since a waiting state is encoded in fewer bytes than its fingerprint takes.

**Cost.** One member searches such a value, where the whole group did. It reads the disk for each repeat of a state that is there, and writes a table in one step, which for gigabytes may seem a stall. None of that was measured at full size.
In 256 MiB on one thread, a proof of 14.6 million states took 7.5 s, and 12.6 s before.

**Test.** `Sizes.AValueThatIsTooMuchForEveryMemberOverflowsToDisk`.

**Left.** A proof still starts again if a value has over some five times the states that fit, if many small tables or the exits fill the memory, if a value in its first half has over 16,777,216 states, or at `--max-states`.
`KnownIssue.AProofKeepsItsWorkWhenAValueOutgrowsTheMemory` is still expected to fail.
