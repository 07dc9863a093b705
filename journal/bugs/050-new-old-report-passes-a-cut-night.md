# The `report` of 0.4.0 passes a night that was cut short

State: open

Found by a tester of the commands and the operator's tools (a model). A newer `nightly` saved 50 of 60 jobs, and the old `report` said "50 as expected".

**Cause.** That release knows a cut night only by a tag, and later ones save a record.

**Why it is open.** A fix exists: today's `nightly` could write the tag `to_follow` again. A tester (a model) added it by a proxy, and the old `report` then failed a cut night and passed a resumed one.
But that would be code for one old program alone, which the project's rules forbid. It would cover neither the nights of 0.5.0 nor one that stops before its first job.

**Wrong guess.** This entry first said that no fix is possible. It had shown only that no coordinator can mend it, since the old `report` asks for documented lists as any script may.

The changelog says to upgrade the commands before the next night.

**Test.** None: CI has no program of 0.4.0.
