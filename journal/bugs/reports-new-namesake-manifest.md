# A manifest of the same file name hid another's violation
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** One user ran `credit/rings.json` and `inbox/rings.json`, each with its own `ring.ring`. The second job replaced the first, and `report` passed.

**Cause.** A manifest that states no name takes its file's, and a variant is known by its path from there. So the second looked like an edit of the first.

**Fix.** The path cannot become part of the name, since CI checks one manifest out in many folders. The jobs of a manifest that states no name now carry its path as a tag.
`nightly` refuses to replace a job whose manifest is another file that still exists, and asks for a `name`. Two manifests that never meet on one machine look exactly like two
checkouts of one, and still count as one, as the manual says.

**Cost.** Whoever edits a variant in a second checkout, within one night and beside the first, must state the manifest's name.

**Test.** `test_a_manifest_replaces_no_job_of_a_namesake_unless_it_states_that_name` in tests/cluster/test_nights.py, which was seen to fail without the fix.
