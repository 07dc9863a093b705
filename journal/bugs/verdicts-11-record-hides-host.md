# A record with a host's name took over `HOST.NAME`

State: fixed

Found by a tester with a checker of its own (a model). With a record variable `rx` in scope, `assert(rx.stamp == 0)` read the
variable's field, though the manual says that it means the host's word, and a broken variant was `safe`.

The lookup let any record hide a host. Now the word wins if only the host has that name, the field if only the record has it, and a name that
both have is refused. Letting the word win there would have silently changed what `rx.stamp = 1` sets in variants that meant the field.
Traces of fabrics 1 to 3 keep the old lookup.

Cost: such a variant must rename one of the two. Test: `Records.NeverHideTheWordOfAHost`.
