# A coordinator in another time zone hid a violation from `report`

State: partly fixed

Found by a tester of the operator's tools (a model). Two jobs of one second got different nights.

**Cause.** Each coordinator counted nights in its own zone.

**Fix.** They tell each other their offsets, and all count by the middle one. A zone in the log or in `cluster.json` would need a name, which a machine need not know, and a command to change it.

**Cost.** None.

**Left.** One that restarts while a peer is away knows only two zones. If those differ, it can choose the odd one until that peer is back.

**Test.** `test_a_new_one_in_another_time_zone_counts_nights_as_the_others_do`.
