# A ladder "stayed safe" on a fabric that broke its lower rungs

State: fixed

Found by a tester of the clients (a model). Two of three rungs broke on Arm, and the row told only of the third.

**Cause.** The row was a copy of one rung's.

**Fix.** The row has each caveat, each outcome of a weakening and each loss of coverage of every safe rung, once, with the sizes that have it. The dashboard shows them too.

**Cost.** Not measured.

**Test.** `Ladders.ARowTellsWhatEachRungLeavesOpenWithItsSize`.
