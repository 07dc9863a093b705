# Three tests counted on a reset at one end

They rested on [a way out that crossed a disconnected queue pair](../bugs/050-new-half-reset-way-out.md).

- `retry-loop-on-a-failed-path.ring` with `LASTS=0` now expects `stuck`. With the new `BOTH=true` the peer resets too, and it is `safe` after a loss and `stuck` on a failed path, which is the contrast that the test had.
- In `stale-packet-is-no-way-out.ring` both ends now reset. Its expectations are the same.
- `Golden.TracesOfTheSecondFabricReplayUnderItsRules` demanded that the hang of `fabric-2-fresh-number.trace`, in which one end resets, is none under the newest rules. It now demands that it is one.

**A second reader** (a model), who did not write the change, agrees with all three.

- The row with `LASTS=0` was wrong: its sender resets alone, the manual has a queue pair work again only once both ends have reset, and the same file already expected `stuck` of that under `fresh`. The two new rows differ only in whether the path lasts, so the rule for failed paths is still what tells them apart.
- Without its new handshake, both rows of `stale-packet-is-no-way-out.ring` would be `stuck` for the disconnected pair alone, and the file would no longer test stale packets.
- The trace file is unedited, and the test still replays it under the rules of fabric 2. Only the control under the newest rules changed, from one exact outcome to the other.
