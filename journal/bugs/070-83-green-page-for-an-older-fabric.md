# A `safe` of an older fabric got a green page

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** After an upgrade, a false `safe` of 0.6.0 was signed off with no warning.

**Cause.** The page read caveats from the stored result, and not from the report's row. Nothing looked at the fabric.

**Fix.** Each job of a page is judged as the report judges it, and its caveats come from that. A job or weakening of an older fabric keeps the page from being green.

**Cost.** After an upgrade that changes the fabric, the night must run again before a sign-off.

**Test.** `Night.NoPageIsGreenForAnOlderFabric`.
