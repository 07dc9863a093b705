# `test` skipped several misspelt `// expect` lines

State: partly fixed

Found by a tester of the commands and the operator's tools (a model). `// expect violaton`, `// Expect: assertion` and `// expect=violation` were among them.

**Cause.** A near miss was noticed only beside an exact verdict.

**Fix.** A kind or a misspelt `violation` counts as one too, as does a verdict before `NAME=VALUE`, and `=` or `-` may follow the first word. It remains a guess at what was meant.

The first fix refused sound files, as a tester of it (a model) found: the statement `expected = skipped;`, and prose such as `// except for the final slot, where head==tail`. It also missed `// expect saef` and `// expect asertion`. Now only comments are read, every verdict and kind has its near misses, and those count only where the rest of the line is no prose.

The second fix refused `// expected state`, skipped `// Expect violation with N=4 and M=2`, and took a `/*` after `//` for a block. Now a remark may follow a verdict with defines, and "expected" may describe a variable.

**Test.** `test_expect_lines`.

**Left.** A kind with prose behind it, and no define, is still skipped. `tests/known_issues/test_expect_lines.py` is expected to fail.
