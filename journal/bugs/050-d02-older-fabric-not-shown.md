# The dashboard did not warn of a `safe` on fabric 4

State: fixed

Found by a tester of the dashboard (a model). `status` did.

**Cause.** `result.js` had its own copy of the version.

**Fix.** It takes `fabric_version` from `/cluster`. A tester of the fix (a model) found that the list of jobs still showed a plain `safe`. It now says "on fabric 4", as the table of `status` does.

**Cost.** Not measured.

**Test.** `test_the_dashboard_warns_of_an_older_fabric`, on the stores of earlier releases.
