# No request gets its `OK` after a `close`
State: open, and named by `Assumes`

Found by a tester (a model), reading rxe.

**How it shows.** A thread closes an end, finds no completion, and takes it that each request still out will fail. That is `safe`. So is a store to a read's word behind the `close`, followed by trust in that word after an `OK`.

**Cause.** rxe's completer tests for an error only on entry, so it can complete with `OK` the response that it has in hand. The model acknowledges nothing on an end in error.

**Fix.** Not built: an acknowledgement after a `close` or a denied key, in both engines and among the pulled events. See [failed-requests.md](../failed-requests.md#a-second-reading).
Until then, look at each completion's status, even on a closed end.

**Expected to fail.** `test_a_request_can_still_succeed_after_a_close` in tests/known_issues.
