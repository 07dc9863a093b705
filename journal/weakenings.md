# A weakening is a define

`--assumptions` needs several searches for one variant. On a cluster each must survive faults like any other, and leave a trace
that replays by itself.

## How a variant carries it

| option | verdict |
|---|---|
| Rewrite the variant's text | No. Lines move, and a setting can be an expression or stand in an imported file. |
| A new field of `Variant` | My first plan. The store, the job's identity, the wire, the trace file, every label and `replay --on` would each need it. Worse, a scheduler of 0.1.0 ignores fields that it does not know. In a rolling upgrade it would search the *unweakened* variant and call the job `safe`. |
| A define with a name that no parameter can have, `fabric.cpu=arm` | Chosen. All of those already carry defines. 0.1.0 refuses the unknown name, so the worst case is `incomplete`. Users also get sweeps over settings. |

## Who makes the jobs

I weighed these on paper, since they differ in behaviour and not in speed.

| option | against it |
|---|---|
| The client, once it has seen `safe` | `submit` without `--wait`, and the API, would get nothing. A killed `nightly` needs resuming. |
| The coordinator, at submission | A variant that runs away to 1.2e10 states would do so six to ten times, and its own verdict would queue behind the rest. |
| One job that runs all the searches in turn | The scheduler, checkpoints and results all take a job for one search. |
| The coordinator, in the log entry that saves the `safe` | Chosen. The entry is atomic, so no crash loses or repeats them. The scheduler and the workers did not change. |

The list is worked out at submission, where the variant is compiled anyway, so saving a result compiles nothing.

A finished job never changes, so its object names the weakened jobs and not their verdicts; the commands fetch those. They have no
tags, or `nightly` would take them for newer runs of their entry. They do count in the dashboard's totals.

## What is tried

The last column of `settings.h` gives each setting's weakest value, and what a variant must do to feel it. A setting that the variant
made stronger than its default, such as `frees = ack`, is an assumption too, so it is tried. "One more fault" is three searches,
one for each budget, since an engineer mends a lost packet and a dead path in different ways.

A broken weakening does not change the exit status. Nearly every correct ring breaks under some weakening, so it would fail every night.

## Wrong guess

I expected the answers to be about hardware alone. But a variant that sizes its standby paths from its own `FAULTS` parameter breaks
under one more loss simply by running out of paths. That is true of the text as written, and the trace shows it at once.
