# One flipped bit in a restored backup stopped all writes later

State: partly fixed; the rest: open

**Found by** a tester of the operator's tools (a model). 0.7.0 has it too.

**How it showed.** A bit turned the key of entry 5 into that of entry 25. The restore mended entry 5. Twenty entries later every submission got 504, while all three coordinators said `ready`. A restart cleared it, and voided every token for an entry that had never existed.

**Cause.** The restore copied the stray key to all members. An entry is written only to an empty place, and nothing took the stray for damage, since the log seemed to end before it.

**Fix.** A writer that finds its place taken looks at what is there. If that has the id of an entry which it has read at an earlier place, it deletes that very value, and tries again. So does the first write after a restore or a cold round.

A tester of the store (a model) found two more with two damaged bits. Two neighbouring strays follow each other, so a rebuild took them for the log's end and never started: an entry that is named for an earlier place no longer moves the end.
And a stray that had been given up has no id that was read: it is now known by the entry that it follows. Its job is still lost, though its value was sound.

**Cost.** One local read for a writer that has lost a race for a place.

**Test.** `test_an_entry_whose_damaged_key_lies_ahead_does_not_keep_that_place`.
