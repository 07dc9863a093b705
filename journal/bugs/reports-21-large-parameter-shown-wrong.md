# A parameter above 2^53 was shown rounded
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** The list and the heading had another value than the trace.

**Cause.** `JSON.parse` makes a double of every number.

**Fix.** Such an integer is quoted before the answer is parsed.

**Cost.** Not measured.

**Test.** `test_a_parameter_keeps_all_its_bits` in tests/cluster/test_dashboard_truth.py.
