# A sweep that took over 6 s to check was saved, but `submit` never got its ids

State: fixed

Found by a tester of the commands and the API (a model).

A coordinator could take 20 s to check a request, and the client waited 6 s at most. Every retry met the same fate.

A longer time-out would have made each paused coordinator cost that long. Instead the client sends `Prefer: processing`, and a coordinator that is at work and in touch with its
majority answers `102 Processing` every second. The time-out starts again with each. A coordinator gives up on a request after 120 s, and a client after 200 s.
src/base/service_limits.h holds these limits, and the compiler checks how they relate. A retry still checks its variants again. No cost was measured.

Test: `test_a_coordinator_at_work_says_so_to_a_client_that_asks` and `test_submit_outwaits_a_long_check` in tests/cluster/test_api_limits.py.
