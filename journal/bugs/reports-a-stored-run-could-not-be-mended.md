# A run that 0.4.0 had stored could not be mended

State: fixed

Found by a tester (a model), with nights that 0.4.0 stored. No release had it.

**How it showed.** The cluster was upgraded, and `nightly` ran again for the same night. The report still listed the violation that had been fixed, and said "run it again" for ever if the stored run was cut short.

**Cause.** [Records](../night-records.md) replaced only what records had named.

**Fix.** A stored job tells its origin. A later job that is recorded under that origin replaces it, and the record then tells what is missing.

**Test.** `test_a_stored_run_is_mended_by_its_own_origin_alone`.
