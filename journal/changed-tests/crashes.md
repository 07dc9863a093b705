# Tests that changed with crashes

Read by a second reader (a model).

- `tables_test.cc`, `names_array`: as strict for every step that it knew before. A crash may touch only its own host's arrays. A write-back or a persistent flush may read only persistent arrays, and write none.
  A plain flush has the operand 0, so it is judged as before. For these three steps the test now holds facts that the tables lack, so a reduction that goes by the tables alone gets no warning from it.
