# Tests of the commands and the dashboard that changed with their fixes

- `test_ladder_jobs.py` demanded the metric's wrong label. It demands the documented one.
- The scripted coordinators of `test_client_retries.py` refused with the code `refused`, which the API does not have. They use its codes.
- `test_editing_a_job_again_keeps_a_draft_and_no_old_option` demanded that a copy drop its own job's `exhaustive`. It demands that the copy has it, and still that nothing of the draft carries over.
- Two tests demanded text without its backticks, and now demand it with them.
- Two tests demanded that the browser's storage be empty. They allow the cluster's bookmark, and nothing else.
