# The page of a long trace took a coordinator past its 4 GiB

State: fixed

Found by a tester of the commands and the API (a model).

One `GET /jobs/ID/trace.html` for a trace of 12.5 MB made a page of 572 MB, with a peak of 4,762 MiB.

The coordinator replayed the trace and built the page in its own process, up to eight at a time, with no limit.

A helper process now makes the page, with 768 MiB and 20 s of a processor. Past either the answer is 413, and names the command that makes the page on the
user's own machine. Traces and their pages are served one at a time. A page costs about 40 ms more, to start the helper, and the dashboard can no longer
draw the longest traces.

Test: `test_the_page_of_a_long_trace_is_refused_and_costs_the_coordinator_nothing` in tests/cluster/test_api_limits.py.
