# The closing check of 0.5.0

A model that wrote none of the release's last changes held `docs/promises.md` against `tests/campaign`, added what was missing, and ran it. **No run gave a wrong answer or lost anything.** Three failed a check, as told below.
None ran on the release's last code. [The last campaign](#the-last-campaign) came later, and had three more failures. [The final runs](#the-final-runs) came after their fixes.

## What holds each promise

| promise | check in `promises.py` |
|---|---|
| An acknowledged job is saved, and ends. | `no_job_is_lost`, `every_job_ends` |
| No job without a majority; refused means not saved. | `no_job_without_majority`, `refused_is_not_saved` |
| Whole requests, keys, ids. | `all_or_none_are_saved`, `one_key_one_job`, `ids_*` |
| No changed result or stale answer; reports. | `results_never_change`, `no_stale_answer`, `reports_show_the_last_submission` |
| Faults change no verdict; `safe` is whole; traces are minimal. | `results_are_exact`, `caveats_are_exact`, `no_avoidable_incomplete`, `endless_jobs_get_no_verdict` |
| A violation keeps a trace that replays. | `violations_are_reported`, `traces_*`, `early_traces_are_never_lost` |
| Reuse, collisions, ladders. | `reuse_is_as_asked`, `collisions_are_unlikely`, `ladders_are_climbed_in_order` (new) |
| Time. | `calm_costs_no_search`, `short_absences_cost_no_search`, `jobs_get_on_under_faults`, `*_promptly`, `service_returns` |
| Limits and access. | the remaining ones |

The campaign revokes no worker and sets no limit on time. Only `tests/cluster` holds those.

## Every run

Each cluster had three coordinators and six workers. The machine's 32 cores had a load of 30 to 100. Jobs are those that ended.

| program | seed | kinds | faults | jobs | outcome |
|---|---|---|---|---|---|
| f0496ee4 | 401 | all, with the load as it was | 150 | 501 | held |
| f0496ee4 | 402 | last stretch | 48 | 62 | **failed** `answers_are_documented`: the new client sent a malformed rung, which was rightly refused |
| f0496ee4 | 403 | all, on unequal workers | 120 | 397 | held |
| f0496ee4 | 404 | breakpoint | 13 | 134 | held; stopped early, since the breakpoint was never hit |
| f0496ee4 | 405 | all | 0 | 0 | did not start, for a missing import |
| f0496ee4 | 405 | all | 150 | 981 | **failed** `traces_replay` and `calm_costs_no_search` |
| f0496ee4 | 406 | all | 150 | 853 | **failed** `calm_costs_no_search` |
| f0496ee4 | 407 | breakpoint | 24 | 61 | held |
| b47ddd69 | 408 | last stretch and workers' faults, on proofs | 40 | 16 | held |
| b47ddd69 | 409 | the same | 40 | 16 | held |
| b47ddd69 | 410 | the same | 40 | 25 | held |
| f0496ee4 | 411 | kills, to try the mended reader | 3 | 133 | held |

The two small campaigns of `test_campaign.py` also ran once on f0496ee4, and passed.

The kinds of `proof_faults.py` foresee a proof's end from its pace, so they strike near it. For the exact moment, run 407 put a debugger's breakpoint where the dealer has made the last stretch final and builds its `safe`.
It was hit 21 times, and the dealer, the others or all were then killed or paused. That code was not kept.

## What failed

- **A proof is searched again with no fault.** `cubes SIDE=12 BULGE=3500` went back in the calm minute of both 405 and 406. That it does so once it outgrows a worker is a known issue. But in 405 the dealer had first dealt again three times
  because "a member has stalled", while nothing was harmed. That costs time only, and is open.
- **A proof that moved to another worker began again**, in the calm minute of 406: `cursor-rewind WINDOW=2 MESSAGES=64 SLOTS=4`. 441bc468 is meant to mend that, but no calm minute was run on it.
- **A trace replayed to a depth that nobody had been told.** An early trace of 84 steps replaced one of 85 between a reader's two calls, and the job was next seen when it had ended. The product was right. The check is unchanged, and the reader now asks for the job
  again after each early trace.
- **Recovery misses its targets under this load.** In runs 401, 403, 405 and 406, with three faults at once, 203 of 455 crashes took over 5 s, and 28 of 97 silences over 15 s. None of the 11 lone crashes did.

## Early traces

The documents let a shortest trace be deeper than an early one if it counts smaller steps, and `early_traces_are_never_lost` does not. No job of any run needed the exception, so the check stays the stricter. A variant that needs it would fail it wrongly.

## The upgrade

All five plans of `scripts/test-upgrade` passed from 0.4.0 to f0496ee4, at the first try: 1,412 jobs, 1,903 results with their variants, 1,062 traces, 60 nights and 120 tokens, half of them revoked.
Nights, variants and tokens were not compared before. CI opens a store and traces of each of the four releases, and all but 0.2.0's store now hold a night.

## The last campaign

Six clusters ran side by side on a49497d2, with three faults at once and no gap. The only later change of the product is the revert of a pass for aborts. There were 925 faults and 4,663 results, and no wrong answer. **Three clusters failed, and none was run again.**

| seed | faults | results | outcome |
|---|---|---|---|
| 7 | 167 | 886 | held |
| 8 | 167 | 844 | held |
| 9 | 167 | 770 | **failed** `jobs_get_on_under_faults`: a search by levels recovered 16 times without passing depth 19 |
| 10 | 167 | 976 | held |
| 11 | 91 | 382 | **failed**, and broke off |
| 12 | 166 | 805 | **failed** the same check as seed 9 |

In seed 11 the whole cluster was killed, and one coordinator again just as all came back. The other two refused jobs for 120 s and asked for `rejoin`, which is a [known issue](bugs/cluster-10-two-coordinators-wait-for-an-operator.md).
The campaign gave up with the third still down, so it could read no job at the end, and its checks for lost jobs and traces failed. [The campaign was at fault](changed-tests/store.md#the-fault-restore-waits-for-three-ready-coordinators-after-its-claim).

251 of 636 recoveries from a crash took over 5 s, and 31 of 141 from a silence over 15 s.

## The known bugs of 0.4.0, once more

Each case ran once, on a machine with a load of up to 130. The scripts ran on 066c9e1f. The variants, the nights and the second tries ran on a draft of 7d10f196.

| check | outcome |
|---|---|
| The variants with wrong answers, and the long trace | 29 of 29 as expected, in 252 s |
| The scripts for wrong answers and losses | 10 of 10 gone |
| The two scripts for missing answers | 1 gone, 1 could not tell |
| The 104 scripts for the bugs of 0.3.0 | 100 gone, 4 could not tell |
| The examples' night, on three local workers | 22 of 22 as expected |
| The coupled night, likewise | 24 answers and none wrong, in 183 s |

Those five scripts were tried again:

| script | why it could not tell | then |
|---|---|---|
| reports-04 | It needs a variant that the cluster refuses, and 8,000 words now fit a state. | Gone, in a copy whose variant has 4,096 writes of 64 words in a queue. |
| store-17 | The program lay outside a checkout. | Gone. |
| store-12 | It needs 0.2.0. | Gone, with 0.3.0 in its place. |
| store-13, move-during-upgrade | They need an older program. | With 0.3.0 they still cannot tell, since only 0.4.0 can now be upgraded in turn. See [the final runs](#the-final-runs). |

The one false violation that was still known is [fixed](bugs/verdicts-refusal-behind-a-time-out.md). Of the five variants with no answer, the reconnect and the ring of 130 slots are `safe`. Nine loads on Arm end `incomplete`, and the spin count and the endless probe had no verdict after a minute.

## The final runs

Another model, which wrote none of the code, ran these on 95386b6f, at a load of 60 to 180. They do not cover the later 9393dbd9 (drains of device memory) or c20dd2b4 (a coordinator's sockets at a restart).

| check | outcome |
|---|---|
| `scripts/test-upgrade` from 0.4.0 | The first run was stopped to free the machine, with one plan passed. The second passed all five: 1,437 jobs, 2,043 results, 1,142 traces, 55 nights and 110 tokens. |
| A store of 0.4.0 with over 2,700 entries | The first run was stopped likewise, while 0.4.0 filled it. In the second, all three coordinators gave the same 2,540 jobs, 20 traces and one revocation, after the upgrade and after a restart. Two took the entries from the database's file. Keys, tags and names had quotes, backslashes and letters outside ASCII. All but 40 jobs were cancelled ones. |
| store-13 and move-during-upgrade with 0.4.0, majority-refuses-jobs, and the copy of reports-04 | All gone. |
| The scripts for wrong answers and losses | 9 gone. bad-ram-false-safe could not tell: after 18 right answers, its job did not start within 60 s. |
| bad-ram-false-safe again, with its logs kept | One run was stopped likewise. The next said gone, after 40 jobs. Its damaged worker was rested three times for 60 s, as designed. The script waits just that long, which probably explains the first run. |

### The campaign

`scripts/campaign run --faults 1000 --seed 7 --at-once 3 --clusters 6 --gap-s 0 --scale 0.3 --calm-s 0` ran once, in 16 minutes, beside the upgrade test. There was no wrong answer or loss among 5,391 results. **One cluster failed.**
The kinds of fault have changed since the last campaign, so these seeds do not repeat its faults.

| seed | faults | results | outcome |
|---|---|---|---|
| 7 | 167 | 838 | held |
| 8 | 167 | 766 | **failed** `limits_are_kept`: a worker once held 307 MiB, with a limit of 300 |
| 9 | 167 | 959 | held |
| 10 | 167 | 929 | held |
| 11 | 166 | 1,040 | held |
| 12 | 166 | 859 | held |

That worker had just failed one job, which had only 9 MiB to try larger bounds in. It began `wide-state.ring` 0.15 s later, passed its limit 0.4 s after that, just as it began to overflow to disk, and reported the new job out of memory within a further 50 ms. It stayed up.
Which allocation went uncounted is not known. This is open, and has no test.

282 of 674 recoveries from a crash took over 5 s, and the longest 169 s. 29 of 143 from a silence took over 15 s.

### Changed tests, read a second time

| change | judgement |
|---|---|
| The copy of reports-04 | As strict. Only its variant differs, and its control still demands the refusal. |
| `test_late_refusals.py`, with the two cases that left the litmus file | `safe` is right, since that sender aborts only on a time-out. Of five broken variants written beside it, three were violations and two `incomplete`. The plain `abort` is not tried with `--literal`. |
| Sweeps of 5,000 jobs | As strict. They still exceed the 2,048 results that are saved at once, and one gained an assertion. |
| The limit on a cancel's body | As strict, at the new limit. Another test holds both sides of 30,000 ids. |

## The failed seeds again

A developer (a model) ran each once on a draft of 0.6.0, with `--at-once 3 --gap-s 0 --scale 0.3 --calm-s 0` and the deck with which it had failed. Up to seven clusters shared eight cores.

| seed | scripts | faults | results | most memory | outcome |
|---|---|---|---|---|---|
| 8 | 0747c0e6 | 167 | 653 | 94.6% | 36 of 37 checks held, `limits_are_kept` among them. `nothing_is_left_behind` **failed** on all six workers, for `ringcheck-worker-host` alone. Workers now keep that file by design, and those scripts do not know it. |
| 9 | `--edition 1` | 158 of 167 | 311 | 94.6% | All held. It was stopped early, to free the cores. |
| 12 | `--edition 1` | 148 of 166 | 305 | 94.8% | Likewise. |

A seed fixes no timing, so this does not show that K18 or K19 is fixed.

In seed 8, 57 of 130 recoveries from a crash took over 5 s. Three jobs took over 100 s, and the longest 223 s. Each of those was seen queued behind other jobs, for a group of 2 or 4 workers. No further cause was looked for.
