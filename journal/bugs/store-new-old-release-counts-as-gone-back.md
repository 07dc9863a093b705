# In an upgrade from 0.3.0, one lost disk needed a `restore`

State: fixed

Found by a tester of the job store (a model). After a stop of all three, the gate refused beside two sound disks if one of their coordinators ran 0.3.0. No job was lost. It came with the sightings.

**Cause.** 0.3.0 sends no `log_length`. Read as 0, its log reached no sighting, so it counted as gone back.

**Fix.** Without a length, the gate takes the index that the member reports for its disk. The larger of the two was not taken, since a failing member reports its mark as that index, and the judgement of members that do send a length should not change. The cost was not measured.

**Since 0.5.0** the fix and its test are gone. A coordinator of 0.3.0 takes no part in a round, and the refusal names it.
