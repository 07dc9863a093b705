# A manifest that states another's name replaces its jobs

State: fixed

This is what is left of [an earlier bug](reports-new-namesake-manifest.md). One user runs two manifests in one night, and they list the same path. If the later one states the name by which the earlier went,
its job replaces the earlier one's in `report`, even a violation. `nightly --wait` is right for both.

**Proof.** Take two histories. In the first, CI runs a manifest on one machine, and a variant has a violation. It is mended, and CI runs it again on another. In the second, the second machine has another project,
whose manifest and variant happen to be byte for byte those of the mended one. Each machine has the same files in both, and the cluster gets the same requests. `report` must pass in the first and fail in the second.

So something must come from the user, and that is `name`. With none, the safe choice is made: the second run is refused in both histories. With one, the user has said that it is the first history.

The same argument covers two unnamed manifests whose variants are the same in every way, and so share one job. If one of them is mended, the other looks like a checkout that is out of date. `report` fails for it if it is given its path.

**What the proof missed.** It shows that something must come from the user, not that `name` can be that thing: a copied manifest brings its name along. The default is now the safe one in both histories,
and the user's word is `--origin`, which no file carries. See [a night is a record](../night-records.md).

**Test.** `test_no_namesake_takes_a_job_out_of_the_report` in tests/cluster/test_runs.py.
