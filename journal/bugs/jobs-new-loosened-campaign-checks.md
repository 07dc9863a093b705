# Checks of the fault campaign were loosened for chains of searches

State: partly fixed; the rest: open

Found by a tester of jobs (a model), who read the changes to `tests/campaign` since 0.3.0.

- `jobs_get_on_under_faults` was blind for chains. On 12 real fruitless restarts it gave 40 breaches for a single search and none for a chain.
- `calm_costs_no_search` and `short_absences_cost_no_search` let the depth fall in any variant that might be a chain, which took in
  every one that is neither `safe` nor exhaustive.
- `cancels_act_promptly` passed a wholly ignored cancel if the job later ended as `violation`.
- `test_time.py` had no calm phase, so CI did not hold `calm_costs_no_search`.

**Cause.** Nothing showed when a job's next search began, so the checker guessed it from a fall in depth with no new recovery.
But `recoveries` rises before the depth falls. The calm phase failed at a small scale, for want of a large job to pause.

**Fix.** An unfinished job shows the identity of its present search as `search`. The checker counts fruitless recoveries by search, and
a return to an earlier search is a setback. Jobs of any length, which 0.3.0 excused, are held to this too. A cancel may be late only if
the job says that it is finishing its trace, and was not seen doing anything else after the cancel was due. The calm phase
brings its own job of ten million states, on two workers.

A job that is cancelled while it has a violation and no workers now says so too, with what its trace waits for. Before, the check could have blamed it wrongly.
`Blame.ACancelledJobSaysWhatItsTraceWaitsFor` was seen to fail without that.

The simulator's judge excused repeated levels once a job had run out of room, even on a roomy fleet, where 0.3.0's did not. To run out of room there now fails the night. None of 3,000 did.

**Left.**

- `violations_are_reported` does not go by the depth of a cancelled job if its variant is of any length, or its violation has `with`. 0.3.0's check did, and was wrong for them: an earlier search of such a job can rightly close
  levels beyond the violation's. The load's `pull-credits` is safe to depth 13 with 4 messages, and breaks at depth 9 with 5. It cannot go by `search` either, which does not say whether a search is the job's last. Such a job is still caught if its reason names the violation, or if it had shown a trace.
- A chain that went back to its start would be seen in the calm phase, but under faults its later searches might get new names, and so new counts.
- The tester's 12 restarts were not run again. A unit test has their order of events.

**Cost.** `test_time.py` took 371 s, against 210 s, in one run each on a loaded machine. Histories have format 4, so older ones cannot be checked.

**Test.** In `test_promises.py`, `test_only_the_next_search_may_begin_again`,
`test_restarts_are_fruitless_though_recoveries_rise_before_the_depth_falls` and `test_a_cancel_waits_only_for_a_trace_that_was_found_in_time`.

On 0c00bd4, seeds 2027 (130 faults) and 77 (150 faults, five workers of 256 MiB) each held all 36 checks, in one run each on four or five cores. Both had `--at-once 3 --wide-users 2`, which for 77 is a guess at its first run.
A lone crash cost at most 2.1 s until the search went on. Beside other faults, half of the crashes cost over 5 s, and the worst 89 s.
