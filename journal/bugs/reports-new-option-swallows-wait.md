# An option without its value swallowed `--wait`
State: partly fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** `nightly --night $UNSET --wait` labelled the run `--wait`, and exited with 0.

**Cause.** The parser takes the next word, whatever it is.

**Fix.** A value that is an option of the command is refused, and so is an empty name of a file.

**Cost.** None.

**Test.** `test_an_option_without_its_value_is_refused` in tests/cli/test_outputs.py.

**What is left.** A file's name is a valid value. So `submit --key $UNSET a.ring b.ring` takes a.ring for the key, and checks only b.ring.
`test_an_option_without_its_value_swallows_no_file` in tests/cluster/test_nights.py shows that, and is expected to fail.

A tester of the service's fixes (a model) found that an option which swallows `--junit` is refused, but leaves the old green file.
`test_an_option_that_swallows_junit_leaves_no_green_report` in tests/known_issues is expected to fail for that.
