# The simulator does not run the search that users get by default

State: open

Found by a reading of the journal and the documents (a model).

It now runs chains of searches, but still no pulled steps, optimised code or undecided search for `stuck`. Those meet faults only in the campaign and in directed tests.

This is a gap in testing, so no test is expected to fail.
