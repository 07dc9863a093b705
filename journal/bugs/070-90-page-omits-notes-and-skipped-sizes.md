# A page gave another text's lines, and omitted skipped sizes

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** A reused result's lines stood beside the new file's hash. Sizes that a `require` excludes were not named.

**Cause.** The page lacked the report's notes, and the cluster did not know what was skipped.

**Fix.** The page has the note on lines, which are not renumbered. The first job of a sweep carries what was skipped in two tags, so the store is unchanged, and a later `report` knows it.

**Cost.** None.

**Test.** `test_it_says_when_its_lines_are_those_of_another_text`, `test_it_names_what_a_require_excludes`.
