# The survey took ten times the memory, and the job stood still

State: fixed

- **Found by** a tester of cells (a model). `check` on four threads took 2.7 GB of 256 MiB, on a variant with a wide `any`.
- **Cause.** The survey remembered every successor of its beam, for up to 4,000 rounds of each of 16 bands.
- **Fix.** Each of its tables has a 64th of the memory, and it looks at about a million successors, or more for a large group. The case takes 137 MiB and 13 s, against 117 MiB and 12 s on one thread.
- **The same mistake elsewhere.** A sample's steps have that limit too. The states that are owed for a loss can go to disk. A member whose outlets are full waits even in the middle of a state's successors.
- **Cost.** A survey that is cut short gives its band to fewer members at first.
- **Test.** `CellSurvey.ItLooksAtOnlySoManySuccessors`.
