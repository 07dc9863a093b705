# A file under two spellings got a green page beside its violation

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** `ring.ring` was green, and the violation of `sub/../ring.ring` was on another page.

**Cause.** Rows were grouped by the spelling of `file`.

**Fix.** A page has every row whose text has the same hashes, under any name. A row with no text counts on each page whose path could be the same file.

**Cost.** `old/ring.ring`, if it does not compile, also makes the page of `ring.ring` red.

**Test.** `test_a_failure_under_another_name_makes_it_red`.

A later tester (a model) got a green page from `nightly` by dropping a failed size from the manifest, while `report` still failed. Its pages now come from the night as `report` reads it: `test_dropping_a_failed_size_from_the_manifest_turns_no_page_green_that_night`.
