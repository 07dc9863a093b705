# A chain of 20,000 variables overflowed the stack

State: fixed

Found by a tester of large and odd inputs (a model). `check` died with no message.

**Cause.** The stride of an index was worked out by recursion through every assignment.

**Fix.** Past a depth of 1,000 the index may have any value, which only keeps more queue pairs in its pick. That alone still crashed: the analysis of dead values recursed through the same chain, and now keeps a list.

**Cost.** Not measured.

**Test.** `tests/cli/test_large_variants.py`.
