# Hidden words counted against the user's limit

State: fixed

Found by a tester of large and odd inputs (a model). 16,384 words were refused if a host `crashes`.

**Cause.** The limit was held against all words, with those of locks and of a crash's mark.

**Fix.** Only declared words count.

**Cost.** Not measured.

**Test.** `tests/cli/test_large_variants.py`.
