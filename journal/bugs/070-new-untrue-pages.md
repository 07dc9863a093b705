# Untrue things on the pages

State: partly fixed; the rest: open

**Found by** a tester of the pages (a model), in a browser.

| what a page said | now | test |
|---|---|---|
| A ladder's claims had no sizes, and tied parameters no values. | Fixed. | `test_a_ladder_names_the_sizes_of_each_claim` |
| An old bug had only its first sentence, and the colour of its verdict. | It has its whole story, and is green if caught. | `test_an_old_bug_is_green_only_if_it_is_caught` |
| A search's cap was "suggested by its smaller sizes". | The sentence names the limit too. The scheduler still cannot tell which of the two it has. | none |
| "Will replace it with a shortest one", "Workers 0", and "Claimed" below a violation. | Fixed. The two counts of states on a finished page were not looked into. | `test_a_violation_claims_nothing_and_an_early_one_promises_no_shortest` |
| A caveat stood as the reason of an unexpected `safe`. | Fixed. | `Night.ACaveatIsNotGivenAsTheReasonOfAnUnexpectedSafe` |
| A witness was green. | It is grey, and "one run, and no proof". | `test_a_run_ends_at_its_cover_even_if_an_abort_follows` |
| `up` counted a revoked worker. | Fixed. | `test_up_counts_no_revoked_worker_as_ready` |
| The form said "no limit" on states. | Fixed. | `test_the_form_names_the_default_limit_on_states` |
| An unknown job "will catch up". | Fixed. | `test_an_unknown_job_is_not_promised_to_come` |
| "The last to end" did not mark jobs that ran again. | Fixed. | `Night.AJobThatRanAgainIsMarkedAmongTheLastToEnd` |
| "incomplete, was incomplete"; lost lines in one paragraph, out of order. | The dashboard says "changed at some size", and lists them by line. | none |
| The rate stays high while a drained worker hands over. | **Open.** It is the members' last rate, and no fix was tried. | none |
| The dashboard files a run with `--night` under the day of its submission. | **Open.** The store's nights go by that time, and a manifest's by its tag. | none |
