# Tests that changed as 0.5.0 closed

A second reader (a model) read each change since f0496ee4, and ran none of these tests.

| test | change | as strict as before? |
|---|---|---|
| `campaign/load.py` | It asks for a job again after each early trace. | Yes. `traces_replay` is unchanged: a trace must still have a depth that the cluster told. |
| `campaign/load.py` | The request that reuses a key for another variant has no rung. | Yes. It is the request that it was before ladders. |
| `campaign/promises.py`, `evidence.py` | A rung that was not reached needs no exact result or violation. | Yes. The new `ladders_are_climbed_in_order` fails any other job that ends so, unless it was cancelled before it began. Six doctored histories test it. |
| `campaign/nemesis.py` | A fault with a moment of its own waits 20 s for it. | Yes. The older kinds wait 6 s, as before. |
| `test_campaign.py` | One run gains ladders. | Yes, with the same faults and assertions. But CI runs neither the new hand-overs nor the faults at a last stretch. |
| `simulator/judge.cc` | It fails a proof that goes back with no fault. | Stricter. |
| `simulator_test.cc` | The demand for a [late checkpoint](late-checkpoints.md) moved to 150 nights of blackouts and a scripted case. | Yes for answers: the old nights keep their seeds and checks. But that event is no longer met among other faults, and only one of the new nights meets it. |
| `scheduler/model_fleet.cc` | A modelled proof counts its members at work as useful. | Yes. No assertion changed, and the real dealer does the same. |
| `bench/harness/judge.py` | It also compares kinds, twins' traces, local digests and sweeps. | Stricter but for two things. A count above 2e7 with no `--exhaustive`, sweep or twin had to be below the table's, and is now held against nothing, as the report says. And twins must have the same `--exhaustive`, which is right, since a proof has other counts. |
| `test_night.py` | The wrong count is 79,999,999 for 80,000,000, in place of 7 for 8. A sweep loses one state. | Not quite. No test now gives the judge a wrong count that only a local search can show. |
| `test_first_wait.py` | The default search has 12 writes, in place of 9. The case with `--exhaustive` is gone. | Stricter for the default search, with the same assertions. The search by levels is no longer held to them. |
| `tether_test.cc` | Two flaws have scripted histories, in place of a search among seeds. | Yes. Each history must lose a job with its flaw, and none without. Nothing shows now that the seeds reach those two. |
| `rolling_upgrade.py` | The count of jobs leaves out those with tags. | Yes. Only the new nights have tags, and their reports are checked. |
| `test_later_releases.py` | The stores of 0.3.0 and 0.4.0 were written again, with nights. | Stricter. |
| `stretch/faults_test.cc` | A resumed proof may have no recovery. | Stricter. |
| `stretch/answers_test.cc`, planted bugs | They follow code that moved. | Yes. |
| `differential/comparison.cc` | It also compares searches with sequence numbers, and proofs with arrays unmarked. | Stricter. |
| `abort-on-a-time-out-ahead-of-a-refusal.ring` | Two cases were `safe`, until [that fix was reverted](../bugs/verdicts-refusal-behind-a-time-out.md). | Yes. It is as it was. |
| `test_sequence_numbers.py`, and two expected failures | [They demand verdicts](sequence-numbers.md#when-searches-got-them). | Stricter. |

After this reading, the judge got back its upper limit for large counts, `test_night.py` a case for the local search, and `test_first_wait.py` its case with `--exhaustive`.
