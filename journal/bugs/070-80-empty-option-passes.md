# An empty `--signoff` passed a night unseen

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** `nightly --signoff ""` exited with 0 at once.

**Cause.** Only options of the type FILE refused an empty value. Others took it for no option, as did `report ""`.

**Fix.** Any empty argument, and any `--option=`, is refused before the line is parsed.

**Cost.** A script that passed an empty value for a default must leave the option out.

**Test.** `test_no_command_takes_an_empty_argument`.
