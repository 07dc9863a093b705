# The end of a lap stops a large group, and can lose a healthy worker

State: open

**Found by** the whole night on 1,000 workers. A proof on 402 members, whose memory and disks were over half full, stood for 66 s. One member was silent for 11 s while it made its piece, and was taken for lost.

**Cause and fixes.** [The targets of cells](../targets-of-cells.md#what-the-log-then-showed) has the phases, and what would mend each.

**Test.** None. It takes a piece of millions of states.
