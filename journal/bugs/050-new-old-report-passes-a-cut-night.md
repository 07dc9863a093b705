# The `report` of 0.4.0 passes a night that was cut short

State: open

Found by a tester of the commands and the operator's tools (a model). A newer `nightly` saved 50 of 60 jobs, and the old `report` said "50 as expected".

**Cause.** That release knows a cut night only by a tag, and later ones save a record.

**Fix.** None yet. Two ways were weighed, and neither was built. Coordinators cannot refuse the list to that release, since 0.5.0 sends the very same request to resume such a night. A made-up `to_follow` tag would break the promise that tags come back as submitted, and cannot tell of replaced jobs. The changelog says to upgrade the commands before the next night.

**Test.** None: CI has no program of 0.4.0.
