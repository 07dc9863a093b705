# Tests that changed with wide levels

- `checks_test.cc`, `search_with_bad_spell`: its model loses all successors after a rewind, which only a repeated level can show. It relied on the last checkpoint lying before the last closed level, and new timing put it on that level. Disks are now full for the last three levels. No assertion changed.
- `claims_test.cc`, `KeepAnyProgress`: a claim no longer has a partition, so that assertion went with the field.
