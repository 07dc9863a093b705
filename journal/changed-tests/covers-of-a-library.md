# Covers of a library

`test_a_lost_call_counts_in_an_imported_protocol_but_not_in_a_library` demanded no caveat for the cover in a library's uncalled routine. An expected failure demanded the opposite of the same text.

[That cover now counts](../bugs/050-29-cover-in-uncalled-routine.md). `test_a_lost_call_counts_in_an_import` demands it, and still that the library's uncalled statements give no caveat.

A second reader (a model) found, by reading, that the replacement is at least as strict.
