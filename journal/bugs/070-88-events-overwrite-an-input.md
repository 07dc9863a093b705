# `--events` overwrote the user's variant

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** `witness a.ring --events=a.ring` exited with 0, and the text was gone.

**Cause.** The list of outputs was kept apart from the options, and lacked `--events` and `--signoff`.

**Fix.** An output is declared with `add_output_option()`, which is the list. A sign-off page takes another name if its own is an input or an output.

**Cost.** None.

**Test.** `test_events_and_folders_are_outputs_too`, `test_a_page_takes_the_place_of_no_other_output`.
