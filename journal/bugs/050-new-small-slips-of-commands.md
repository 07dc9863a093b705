# Three small slips of the commands

State: fixed

Found by a tester of the clients (a model). `--assumptions` printed `\x0a` for a weakening that does not compile, `check` refused `NIGHT.JSON`, and `finish_by` refused a `T` between date and time.

**Cause.** The compiler's error has several lines, and the other two were compared too strictly.

**Fix.** The first line is shown, and both spellings are taken.

**Cost.** Not measured.

**Test.** `Ladders.ARowTellsWhatEachRungLeavesOpenWithItsSize`, `test_a_manifests_suffix_may_be_in_capitals` and `test_a_ladder_says_why_it_is_incomplete`.
