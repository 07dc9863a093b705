# A night is a record

**Problem.** A night was inferred from six tags on its jobs, a count of repeats in the log, and guesses about which manifest had sent what. Twenty bug entries came from that, and several let a failing night pass.
The last could not be fixed in that design: [a namesake](bugs/reports-new-namesakes-that-claim-one-name.md) replaced another project's violation. [The first choice](nightly-keys.md) had weighed a record, called it exact, and passed it over.

**Design.** `nightly` appends a record before any job: user, run, origin, and a key for each variant. One fold, `RecordedRun`, says which jobs are replaced and how many are missing. The command and `GET /report` both take its answer.

- *A job counts unless a record of its own origin has replaced it by a job that exists.* Every doubt so errs towards more rows: a job that no record names, a record that is lost, a fix that was never submitted.
- *Order.* A record says how many came before it, and is refused otherwise. Jobs need no order any more, since a late one can only fill a place that a record has.
- *Reads.* The client reads the runs before the jobs. In the other order, a run that is completed in between would pass without its last jobs.

**What I weighed for "the same manifest".**

| known by | a fresh container mends the night | a namesake can hide a violation |
|---|---|---|
| name, as before | yes | yes |
| machine and path | no | only by taking the very path, which is an edit |
| that, and `--replaces JOB` | only if a script parses ids | the same |
| that, or `--origin TEXT` (built) | with one constant option | only if both are given the same text |

The price is an upgrade step. CI that runs twice in a night from two containers, and then calls `report`, sees the first run's violation until it passes `--origin`. `nightly --wait` reports only its own jobs, and needs nothing.

**Where I left the plan.** "The newest run is the night" would drop a violation whose variant is then taken out of the manifest, which 0.4.0 kept. So records are folded, variant by variant.
"Read stored nights by the last job for each entry" would change the report of a stored night that was cut short, or had two overlapping runs. So their rule is kept, in `tagged_run.cc`, behind the same answer.

**A wrong guess.** I first refused a record whose count was off. The log runs a plan again after its own write, so every record would have been saved and then refused. Each now has an id.

**Tests that changed.** Those of namesakes expected a refusal, or a replacement by name. They now expect both rows. Held and late requests are tested as before, on the record's route too.
The campaign runs its manifest from a new folder each time, and so passes `--origin`; what it demands of the report is unchanged.
