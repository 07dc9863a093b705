# Tests that followed the old rules for `abort`

[The new rules](../when-a-protocol-may-give-up.md) changed these. No expected violation became `safe`.

| test | change |
|---|---|
| 45 `safe` litmus lines in 17 files | Each is still `safe`, with a name, `fair abort` or `abort for`. Most files also expect the violation without it. |
| Two `stuck` lines whose probe uses a second queue pair | Their `abort` names it, or the violation would be `abort`. |
| `progress-of-one-lane-shuns-no-fair-abort.ring` with `CLEARS=ANY` | It is `stuck` with its plain `abort`, as before. |
| `test_a_proof_for_any_length_counts_no_work_that_one_length_switches_off` | Its four variants hung at one length, and now hang at all. One of them is left. |
| `test_a_message_names_who_is_to_blame` | It expects the advice of `fair abort`, and its line. |
| Three planted bugs in chores and owed streams | They went with that code. |

A second reader (a model) compared each changed test with its old form, and finds the table true and the replacements as strict, but for one file.
In `abort-after-a-close-that-answers-a-fault.ring`, two lines with `REFUSED=true` had become violations with or without the refusal. They now also run with `NAMES=true`, where only the refusal makes them so.

That reader also changed `test_a_proof_for_any_length_exempts_no_process_that_one_length_holds_to_its_end`. Two of its variants took a `for` of two rounds as an endless loop, which was
[the bug](../bugs/050-15-bounded-loop-excuses-deadlock.md). They now loop until an error, and expect the same length. Nobody else has checked this yet.
