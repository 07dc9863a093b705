# A coordinator in another time zone hid a violation from `report`

State: fixed

Found by a tester of the operator's tools (a model). Two jobs of one second got different nights.

**Cause.** Each coordinator counted nights in its own zone.

**Fix.** They tell each other their offsets, and all count by the middle one. A zone in the log or in `cluster.json` would need a name, which a machine need not know, and a command to change it.

That left one that restarts while a peer is away, and so hears of only two zones. So each entry of the log now records the middle offset, if its writer is sure of it. That stands in for the absent one: the middle of any two and the old middle is the old middle.

A tester of that fix (a model) upgraded two coordinators of different zones while the third was away. No entry had an offset yet, so they took the lower. The next job got the night before, and `report` passed on it alone.
Now they take the higher if the lower would have given the newest job an earlier night than it has. They cannot know the third's zone, but no night follows a later one while it is away.

**Cost.** About 20 bytes an entry. If summer time begins while one is away and the other two differ, noon can be an hour off until it is back.

**Test.** `test_a_new_one_in_another_time_zone_counts_nights_as_the_others_do` and `Records.OfTwoZonesTheOneCountsThatGaveTheNewestJobItsNight`. The whole upgrade needs the program of 0.5.0, which CI lacks.
