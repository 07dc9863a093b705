# A manifest of the same file name hid another's violation
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** One user ran `credit/rings.json` and `inbox/rings.json`, each with its own `ring.ring`. The second job replaced the first, and `report` passed.

**Cause.** A manifest that states no name takes its file's, and a variant is known by its path from there. So the second looked like an edit of the first.

**Fix.** The path cannot become part of the name, since CI checks one manifest out in many folders. Each job carries a tag for the folder of its manifest, made from that folder's inode and time of birth.
For a manifest that states no name, there are two rules.

- `nightly` refuses to replace a job from another folder unless that job has passed, and asks for a `name`. So nothing that fails a report is hidden. A rerun in the same folder replaces its own jobs, even if the folder was renamed.
- If the night has any job from another folder, `report PATH` fails each variant that has no job with its present key, which covers all that a job is.

[No rule](reports-new-namesakes-that-claim-one-name.md) can do so without the user's word, and still let a mended manifest replace its jobs from anywhere.

**What failed.** The first fix went by paths, and only by files that still existed, so it missed other machines. Host names would not have done: containers share them, and one workspace serves many projects.
Four testers (models) got round its earlier forms: by the refused manifest's own `report`, a named first manifest, a copy, a link, other limits, a variant that only one of the two lists, and a night that was cut short.
Each time `report` had excused some kind of row, so it now excuses none.

**Cost.** Whoever mends a failing variant in another or a fresh checkout, within one night, must state the manifest's name. In return, a job that has passed is now replaced with no refusal.

**Tests.** In tests/cluster/test_nights.py: `test_a_manifest_replaces_no_job_of_a_namesake_unless_it_states_that_name`, `test_no_manifest_passes_on_a_namesakes_job`, `test_a_namesake_that_is_out_of_sight_keeps_its_violation`
and `test_no_manifest_passes_on_a_namesakes_night_that_lacks_one_of_its_variants`. All were seen to fail without their fix.
