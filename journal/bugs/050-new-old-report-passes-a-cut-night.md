# The `report` of 0.4.0 passes a night that was cut short

State: open

Found by a tester of the commands and the operator's tools (a model). A newer `nightly` saved 50 of 60 jobs, and the old `report` said "50 as expected".

**Cause.** That release knows a cut night only by a tag, and later ones save a record.

**Why no coordinator can mend it.** The program is released, so only the coordinators' answers could change its status. It sends no version, and asks only for documented lists of jobs and their counts, as any script may. The API fixes each answer, and each way to make it fail breaks a promise to today's callers:

| way | breaks |
|---|---|
| Refuse or hide the jobs of a cut night. | A saved job can be read. The `nightly` of 0.5.0 sends the same request to resume. |
| Refuse only its last request, for one user's newest job of a run. | The same, for a script with that filter. It would also guess at the caller from the shape of a query. |
| Make up a `to_follow` tag, a job or a total. | Jobs and tags come back as submitted. |

Today's `nightly` could write that tag again. That would be code for one old program alone, and would cover neither the nights of 0.5.0 nor one that stops before its first job.
This entry first said that no fix is possible. A tester (a model) added the tag by a proxy, and the old `report` then failed a cut night and passed a resumed one. So for nights of 0.6.0 it is open by choice.

The changelog says to upgrade the commands before the next night.

**Test.** None: CI has no program of 0.4.0.
