# A group ran out of memory on a trace that one worker could make

State: fixed

**Found by** a tester of the fleet (a model).

**How it showed.** Four workers of 400 MiB failed all 16 tries in the walk back.

**Cause.** Each member sent all its states up to the distance that fills a beam. With many ties that was a beam from each, and every member got all.

**Fix.** Where the ties pass the beam by over 256 KiB, the group selects its last state first: all draw a pivot by lot, and count the states up to it. No trace changes.

**Cost.** Two small rounds for each pivot, only in such hops.

**Test.** `Tracing.AGroupGathersOneBeamHoweverManyStatesTie`.

**Not taken.** Cutting the lists as reports merge still lets a member hear a beam from each neighbour. Breaking ties by a hash would change traces.

**The same elsewhere.** One widest beam of 32 MiB, in its several copies, did not fit in `--memory 256M` either. Its states alone now take 8 MiB at most. That narrows the last try for states of over 40 bytes, so a hop that only such a try found now takes closer waypoints, and may give another trace of the same depth. This was checked by hand, on 4,096 tied states of 32 KB, and has no test.
