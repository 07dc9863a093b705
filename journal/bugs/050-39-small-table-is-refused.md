# 20,000 terms were refused as a million

State: fixed

Found by a tester of large and odd inputs (a model). The variant had a table of 128 entries as a chain of `?:`.

**Cause.** Each look at a term was charged as a term, and each level of the chain looks at all below it.

**Fix.** Only emitted terms count. The limit on nesting bounds the looks, except in quantifiers, where they have a budget of their own, of eight for each term.

**Cost.** Not measured.

**Test.** `tests/cli/test_large_variants.py`.
