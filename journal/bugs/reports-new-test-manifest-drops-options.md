# `test --manifest` dropped its options
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** With `--require-covers`, the manifest passed where `test` failed.

**Cause.** Only files, parameters and expectations were printed.

**Fix.** The options that a manifest has keys for are printed, and those that name an output are refused.

**Cost.** None.

**Test.** `test_a_manifest_of_expectations_keeps_the_options` in tests/cli/test_outputs.py.
