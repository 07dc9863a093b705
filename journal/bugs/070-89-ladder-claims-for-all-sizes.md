# A ladder's page claimed for all sizes what one rung showed

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** It said both "It stays safe with" and "It breaks with" one weakening, with no size.

**Cause.** Texts were merged by row, and all rungs share one.

**Fix.** They are merged by job. A text has its rows and sizes unless it holds of all that was asked for.

**Cost.** None.

**Test.** `test_a_ladder_names_the_sizes_of_each_claim`.
