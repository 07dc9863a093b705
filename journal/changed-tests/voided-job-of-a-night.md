# A report that did not wait for its job

`test_its_safes_are_void_until_another_worker_has_run_them` failed once in CI on an overloaded machine: `report` gave 3, since the night's job was still running.

The revocation voids three jobs, of which the night's is one. The test waited for the two others and for two later ones, and then asked for the report at once. Nothing promises that the night's job ends before those.

It now waits for that job too, and demands of it what it does of the others: `safe`, and searched by the sound worker alone. The report must still give 0 at its first try.

**A second reader** (a model) saw that the night has a search of its own, which ends in no fixed order with the others, and finds the new test stricter.
