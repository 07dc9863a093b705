# A slow link stopped a whole proof

State: fixed

- **Found by** a tester of the limits (a model). One worker at 2.5 Mbit/s made a job take four times as long.
- **Cause.** Only the speed of expanding made a straggler. A member behind a slow link is always short of work, and so drew more cells.
- **Fix.** Each link measures how fast its frames arrive while more are on their way. A member at the end of two or more that have had under 1 MB/s for 5 s is a straggler. It gets no cells, and leaves without handing any over. The fleet shuns it for a minute at least.
- **Cost.** Its share is searched again. A group of two cannot tell which end is at fault. A slow disk still makes no straggler.
- **Test.** `CellFaults.AMemberBehindASlowLinkIsNamedAsSlowAndAPausedOneIsNot`.
