# A late `revoke --undo` overturned a later revocation

State: fixed

Found by a tester who checked the clients' record (a model).

**Cause.** Orders for workers had no `As-Of`.

**Fix.** `revoke` sends it. The index keeps the time of each name's last order, and an older contrary one gets 412 as its entry is built. An order that changes nothing is saved too, since it also overtakes. A name's times rise whatever the clocks say. The command repeats an overtaken revocation, but not an overtaken undo.

**Cost.** A repeated order takes an entry.

**Test.** `test_a_late_copy_of_a_revocation_or_of_its_undoing_is_refused`.
