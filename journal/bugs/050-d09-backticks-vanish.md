# Backticks in a user's text vanished

State: fixed

Found by a tester of the dashboard (a model). It showed in a file's name and an assertion's message.

**Cause.** `prose()` took every backtick of a sentence for markup.

**Fix.** A sentence does not tell whose they are, so all stay, as in the terminal. What stands between two is still set as code.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_truth.py`, in a browser.
