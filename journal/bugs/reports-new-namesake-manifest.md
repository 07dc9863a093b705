# A manifest of the same file name hid another's violation
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** One user ran `credit/rings.json` and `inbox/rings.json`, each with its own `ring.ring`. The second job replaced the first, and `report` passed.

**Cause.** A manifest that states no name takes its file's, and a variant is known by its path from there. So the second looked like an edit of the first.

**Fix.** The path cannot become part of the name, since CI checks one manifest out in many folders. Each job carries its manifest's path, and a hash of the host's name and the birthmark of its root folder.
A job is a namesake's if it is from another machine, or from another file that still exists.
For a manifest that states no name, there are two rules.

- `nightly` refuses to replace a namesake's job unless that job has passed, and asks for a `name`. A rerun on the same machine replaces its own jobs, also from a checkout that has taken the last one's place.
- If the night has any namesake's job, `report PATH` fails each variant that has no job with its present key, which covers all that a job is.

[No rule](reports-new-namesakes-that-claim-one-name.md) can do so without the user's word, and still let a mended manifest replace its jobs from anywhere.

**What failed.** The first fix went by paths, and only by files that still existed, so it missed other machines. The next took every other folder for a namesake's, even one that was gone.
The fault campaign refuted that: like many a CI, it runs each `nightly` from a fresh folder, and was refused.
Four testers (models) got round its earlier forms: by the refused manifest's own `report`, a named first manifest, a copy, a link, other limits, a variant that only one of the two lists, and a night that was cut short.
Each time `report` had excused some kind of row, so it now excuses none.

**Cost.** Whoever mends a failing variant on another machine or beside the first checkout, within one night, must state the manifest's name. In return, a job that has passed is now replaced with no refusal.

**Tests.** In tests/cluster/test_nights.py: `test_a_manifest_replaces_no_job_of_a_namesake_unless_it_states_that_name`, `test_no_manifest_passes_on_a_namesakes_job`, `test_a_namesake_on_another_machine_hides_no_violation_and_a_fresh_checkout_mends_one`
and `test_no_manifest_passes_on_a_namesakes_night_that_lacks_one_of_its_variants`. All were seen to fail without their fix.

The tester of that fix (a model) ran a manifest as `../rings.json` from a folder that was then removed, and through a link that was then moved. The saved path led nowhere, so the manifest counted as deleted and its violation was hidden.
The path now has its folder resolved, and one that cannot be looked up, or that its tag had to cut or recode, counts as a namesake's. `test_a_namesake_is_known_though_the_way_to_it_is_gone` failed before.
