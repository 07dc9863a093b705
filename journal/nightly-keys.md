# Resuming a night without a state file

**Problem.** CI kills and retries jobs, often on another machine. A manifest run twice must not double a night's work,
and must not hand back the verdict of a file that has been edited in between.

**Choice.** A job's key is a hash of everything in its submission, the night's date included. The cluster's keys then do
the resuming. A state file beside the manifest would not reach a retry on another machine. A key made of the entry's
place in the manifest would conflict as soon as a file was mended. Neither was built.

That leaves two jobs for one entry after an edit, so each job also carries a hash of the entry's file name and swept
values, and the report takes the last. Pairing nights by the job's full parameters would have lost the most useful change
of all: a default that was edited turns `safe` into `violation`, and would show as one variant gone and one new.

**The report is made on the client**, from two filtered lists, so it needs no route of its own. With 100,263 jobs stored
as 334 nights of 300, on a machine at a load of 34 on 32 cores, three runs each:

| command | time |
|---|---|
| `status` | 0.07 to 0.08 s |
| `status --json` (1,000 jobs) | 0.32 to 0.43 s |
| `report MANIFEST`, with or without JUnit and HTML | 0.33 to 0.47 s |
| `report MANIFEST --night` an early one | 0.47 to 0.53 s |
| `report` alone | 51 s, one run |

The last is the price of this design. All those jobs were submitted within five minutes, so without the manifest's tag
they are one night, and all 100,000 are read. A cap would be quick, but a report that had not read every job could not
exit with 0, so it shows progress instead.

## The last job was not the last submission

"The report takes the last" was wrong in four ways, each of which let a night pass that should not.

| what happened | what the report showed |
|---|---|
| buggy text, its fix, the buggy text again | the fix: the third run found the first job by its key, and added none |
| a second user ran the same manifest with a fixed file | only the second user's job |
| a file was edited and no longer compiled | the verdict of the earlier text |
| `nightly` was killed between two requests | the jobs that had been saved, and nothing about the rest |

The first two were reported. I found the others by asking what else makes the store's newest job differ from the newest submission.

I weighed two designs and built the second.

1. **A record of each run** in the job log, listing its keys. It is exact, but it is a new kind of entry and a new route, the
   dashboard and a report without a manifest would each have to join on it, and nights stored by 0.1.0 would still need the old rule.
2. **Make the old rule true.** `nightly` reads its user's jobs of the night, and a job that replaces another has that one's id in its
   key. A variant that does not compile becomes a job that ends at once. Each job says how many were to follow it. Then "each user's last
   job for each entry" is right for every reader, and for old stores.

The price is one list request for each `nightly`. One case remains, and errs on the failing side: an entry that is removed from the manifest
stays in that night's report.
