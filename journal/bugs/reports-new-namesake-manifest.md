# A manifest of the same file name hid another's violation
State: partly fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** One user ran `credit/rings.json` and `inbox/rings.json`, each with its own `ring.ring`. The second job replaced the first, and `report` passed.

**Cause.** A manifest that states no name takes its file's, and a variant is known by its path from there. So the second looked like an edit of the first.

**Fix.** The path cannot become part of the name, since CI checks one manifest out in many folders. Each job now carries its manifest's path as a tag.
For a manifest that states no name, `nightly` refuses to replace a job whose manifest is another file that still exists, and asks for a `name`. Two manifests that never meet on one machine look exactly like two
checkouts of one, and still count as one, as the manual says.

That was too little, as a tester of the service (a model) showed: the refused manifest's `report` then passed on the other's job, which 0.3.0 had not done. A named first manifest, a
copy and a link got round the refusal too. So `report PATH` now fails a variant whose only jobs are of another text from such a file, and folders are compared as well as files.
A third tester (a model) passed that with other limits, so it now goes by the key, which covers all that a job is.

**Cost.** Whoever edits a variant in a second checkout, within one night and beside the first, must state the manifest's name.

**Test.** `test_a_manifest_replaces_no_job_of_a_namesake_unless_it_states_that_name` and `test_no_manifest_passes_on_a_namesakes_job` in tests/cluster/test_nights.py, which were seen to fail without the fix.
