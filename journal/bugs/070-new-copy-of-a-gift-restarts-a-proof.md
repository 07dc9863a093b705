# The spare copy of a gift could start a proof again

State: fixed

- **Found by** a tester of cells (a model). With no fault, four workers on tight disks began a proof of 3e6 states afresh in about one run of four.
- **Cause.** A giver copied the waiting states, also those on disk, into memory while it still held the cell's table. It asked for no room, and a refusal ended the epoch.
- **Fix.** It makes the copy from the gift, once the cells are freed, and asks for room before each run. If that is refused, it drops its copies and goes on.
- **Cost.** After that, a loss goes back to the last checkpoint, as it does whenever copies are dropped.
- **Test.** `CellFullDisk.AGiftGoesWithoutASpareCopyThatHasNoRoom`.
