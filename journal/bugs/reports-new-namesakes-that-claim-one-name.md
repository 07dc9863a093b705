# A manifest that states another's name replaces its jobs

State: no fix possible

This is what is left of [an earlier bug](reports-new-namesake-manifest.md). One user runs two manifests in one night, and they list the same path. If the later one states the name by which the earlier went,
its job replaces the earlier one's in `report`, even a violation. `nightly --wait` is right for both.

**Proof.** Take two histories. In the first, CI runs a manifest on one machine, and a variant has a violation. It is mended, and CI runs it again on another. In the second, the second machine has another project,
whose manifest and variant happen to be byte for byte those of the mended one. Each machine has the same files in both, and the cluster gets the same requests. `report` must pass in the first and fail in the second.

So something must come from the user, and that is `name`. With none, the safe choice is made: the second run is refused in both histories. With one, the user has said that it is the first history.

The same argument covers two unnamed manifests whose variants are the same in every way, and so share one job. If one of them is mended, the other looks like a checkout that is out of date. `report` fails for it if it is given its path.

**Expected to fail.** `test_a_manifest_that_states_anothers_name_hides_no_violation` in tests/cluster/test_known_issues.py.

It also covers two unnamed manifests on one machine, if the first was deleted or overwritten before the second runs. That is just what an edit or a fresh checkout leaves, and a mended variant must replace its job there.
