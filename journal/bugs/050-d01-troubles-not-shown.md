# The dashboard was green beside `troubles`

State: fixed

Found by a tester of the dashboard (a model). A folder in `etcd.given-up/` changed nothing on the page.

**Cause.** No script read `troubles`. Each coordinator also knew only its own.

**Fix.** The header is amber, and the banner has each sentence. Coordinators tell each other whether they have any, so every page links to one that does. One of an older release counts as having none.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_health.py`, in a browser, with a text that is damaged on all three disks.
