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
