# `test` skipped several misspelt `// expect` lines

State: partly fixed

Found by a tester of the commands and the operator's tools (a model). `// expect violaton`, `// Expect: assertion` and `// expect=violation` were among them.

**Cause.** A near miss was noticed only beside an exact verdict.

**Fix.** A kind or a misspelt `violation` counts as one too, as does a verdict before `NAME=VALUE`, and `=` or `-` may follow the first word. It remains a guess at what was meant.

The first fix refused sound files, as a tester of it (a model) found: the statement `expected = skipped;`, and prose such as `// except for the final slot, where head==tail`. It also missed `// expect saef` and `// expect asertion`. Now only comments are read, every verdict and kind has its near misses, and those count only where the rest of the line is no prose.

The second fix refused `// expected state`, skipped `// Expect violation with N=4 and M=2`, and took a `/*` after `//` for a block. Now a remark may follow a verdict with defines, and "expected" may describe a variable.

The third skipped `// expected: stuck because no credit comes`. All three had counted the words of prose, so any reason behind a verdict hid it. The rule now asks what part the verdict plays.
After a colon or a define it is an expectation, whatever follows. Straight after "expect" it is one unless it describes the next word, as in "expects safe reuse". That is a sentence, which variants of 0.5.0 may have.

**Cost.** A few more comments must be reworded.

**Test.** `test_expect_lines`.

**Left.** A tester of that rule (a model) found that `// expect stuck: no credit comes`, `// expect deadlock` and `// - expect: violation` are skipped. Sound comments such as `// except on overflow` and `// exact range 0..3` are refused, which 0.5.0 took.
`test_comments_are_told_from_misspelt_expectations` is expected to fail.
