# The dashboard lost a user's edits

State: fixed

Found by a tester of the dashboard (a model). A chosen file overwrote a text that had been edited since it was submitted, and a reload dropped the form. Reading gave two more: a text that the cluster had refused
counted as submitted, and after a token was revoked the form kept its draft for whoever signed in next.

A text is now replaced only if it is what a job or a file on disk has. Drafts are kept in the browser under their user's name, and the form is emptied when the user changes.

I first meant to keep them for the tab alone, which needs no thought about two tabs. But closing the tab would then drop one unasked. So each draft has an id, and a tab that sees its own draft changed by another saves its text under a new one.

**Tests.** The five tests of drafts in tests/cluster/test_dashboard_truth.py.
