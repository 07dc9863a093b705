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
