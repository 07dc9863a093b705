# An option without its value swallowed `--wait`
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** `nightly --night $UNSET --wait` labelled the run `--wait`, and exited with 0.

**Cause.** The parser takes the next word, whatever it is.

**Fix.** A value that is an option of the command is refused, and so is an empty name of a file. That left two cases, the second found by a tester of the service's fixes (a model):

- `submit --key $UNSET a.ring b.ring` took a.ring for the key. Worse, `report --html $UNSET rings.json` overwrote the manifest. A command that checks files now refuses a value that is a
  variant or a manifest, unless it is joined by `=`, or is a key or user that merely repeats one of the files.
- `--night $UNSET --junit F` was refused, but left the old green file. The reports are now sought in the words of the command line, so a mistyped command voids them too, and a night's page as well.

A number cannot be told from a job's id: `wait --patience $UNSET 3 4` is the valid command `wait --patience 3 4`.

**Cost.** None.

**Test.** The tests with "without_its_value" and "swallows" in their names, in tests/cli/test_outputs.py. They were seen to fail without the fix.
