# A green sign-off page outlived a failed run

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** The page stayed after an error in the options, or an unwritable `--junit`.

**Cause.** A refused line voided no pages, and the first output that could not be written kept the others from being voided.

**Fix.** All are voided first, and failures are reported afterwards. A run that fails while it writes its pages voids them again.

**Cost.** None.

**Test.** `test_no_slip_in_the_options_leaves_a_green_page`.
