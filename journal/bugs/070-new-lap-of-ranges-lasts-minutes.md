# A lap of ranges lasted minutes

State: fixed

- **Found by** a tester who recorded requests (a model). Laps took 55 to 109 s, so the loss of a rack cost up to 47 s.
- **Cause.** Where a scout finds few of a value's states, ranges are soon idle and are dealt eight bands ahead. A lap could not end before the last band that had been dealt.
- **Fix.** After 20 s it may end sooner, where under a 16th of its work lies beyond. Scouts of ranges beyond it stop. At first they did not, and held the lap up.
- **Cost.** More laps for such rings. In a simulation the longest lap fell from 776 ms to 335, against a limit of 250, and the proof took 1.6 times as long. With shorter ranges it took 1.0 to 1.35 times. Those figures are from before scouts were stopped. The tester's script, on 16 real workers, was not run again.
- **Test.** `CellRanges.ALapEndsInTimeThoughSeedsReachLittle`.
