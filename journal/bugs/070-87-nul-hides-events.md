# Events behind a NUL byte were dropped

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** A log whose records end in NUL conformed on its first record.

**Cause.** The JSON parser takes a NUL for the end of its input.

**Fix.** `json_excess()` refuses one, for logs, traces, manifests and requests.

**Cost.** None.

**Test.** `test_a_nul_hides_no_event`, `test_a_manifest_is_read_whole_or_refused`.
