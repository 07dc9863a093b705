# A large constant was taken for a count

State: fixed

A tester of proofs for any length (a model) polled the id 0xFFFF and counts from one shared queue. The proof succeeded, though the length 2 fails.

Native code reads a number above 8,191 as a count of another level, so plain numbers that meet counts must be small. That was checked for assignments, but not for a plain id, notice or word that a step
puts into a count, nor for a post or `deliver` that picks among plain cells and counts. All five are now refused with their line, like the other large numbers. The word was not in the report.

Such a variant can still be checked at fixed lengths. Test: `AnyLength.RefusesALargeNumberWhereverItCanMeetACount`, and the planted bugs `large-number-read-as-count` and `large-number-posted-among-counts`.
