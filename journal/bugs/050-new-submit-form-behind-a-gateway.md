# The submit form believed a gateway, and dropped two kinds of draft

State: fixed

**Found by** a tester of the operator's tools (a model).

| how it showed | cause | fix |
|---|---|---|
| A gateway's 504 with the code `unavailable` gave "Nothing was submitted", and the job was saved. | The page went by the code alone. | A refusal is the API's only if its status fits its code, as for the command. |
| A gateway's own 200 gave a script error, and the draft was gone. | The draft was dropped before the answer was read. | An answer counts only if it accounts for every job that was sent. |
| Removing the last file of a copied job lost a changed limit. | Only an edited text kept the draft. | So does any removal that would leave no draft. |

**Cost.** Not measured.

**Test.** `test_a_proxys_error_leaves_the_fate_of_a_submission_unknown`, `test_a_proxys_own_200_is_no_receipt_and_the_draft_stays` and `test_so_can_a_changed_setting_whose_last_file_was_removed` in `tests/cluster/test_dashboard_truth.py`.
