# `test` skipped several misspelt `// expect` lines

State: fixed

Found by a tester of the commands and the operator's tools (a model). `// expect violaton`, `// Expect: assertion` and `// expect=violation` were among them.

**Cause.** A near miss was noticed only beside an exact verdict.

**Fix.** A kind or a misspelt `violation` counts as one too, as does a verdict before `NAME=VALUE`, and `=` or `-` may follow the first word. It remains a guess at what was meant.

The first fix refused sound files, as a tester of it (a model) found: the statement `expected = skipped;`, and prose such as `// except for the final slot, where head==tail`. It also missed `// expect saef` and `// expect asertion`. Now only comments are read, every verdict and kind has its near misses, and those count only where the rest of the line is no prose.

The second fix refused `// expected state`, skipped `// Expect violation with N=4 and M=2`, and took a `/*` after `//` for a block. Now a remark may follow a verdict with defines, and "expected" may describe a variable.

The third skipped `// expected: stuck because no credit comes`. All three had counted the words of prose, so any reason behind a verdict hid it. The rule now asks what part the verdict plays.
After a colon or a define it is an expectation, whatever follows. Straight after "expect" it is one unless it describes the next word, as in "expects safe reuse". That is a sentence, which variants of 0.5.0 may have.

That rule refused sound comments, such as `// except on overflow` and `// Expects: state is IDLE`, and skipped `// expect stuck: no credit comes`. Its wrong guess was that a word near another is a slip for it.
Now words have classes. After an English word such as "except", only the bare form of an expectation counts. An outcome such as `stuck` counts with any reason behind it. An everyday kind such as `range` needs more of the form, and a word with a wrong letter needs all of it.

All of those looked only at a comment's first word, and only up to a space, so they skipped `// TODO expect: violation` and `// expect(safe)`.
Now any mark may follow the word, or none at all, and tags such as `TODO` are passed over. Each later "expect" in a comment is judged too, if a colon, a define or a verdict follows it.
A tester of that (a model) had sentences and paths refused, such as `// Do not expect safe here`. So a later one needs the form of an expectation, and counts not behind a quote, a slash or an operator.

Only `TODO`, `FIXME` and `XXX` were tags, so we found `// NOTE expected: violation` and `// TODO ada: expected: violation` skipped. Now any word is one that capitals, an `@`, a colon or brackets set off.
A tester of that (a model) had `// NIC expects: safe reuse of the buffer` refused, which 0.5.0 accepts, and `// [ada] expected: violation` skipped. Now a dash or a closing bracket sets a tag off too, as do two capitals, and "note" is one.
Behind any tag but the first three, the whole rest must have the form of an expectation. So `// Caller: expects safe` is prose, and `// NOTE expected: stuck, as no credit comes` is skipped, as in 0.5.0.

**Cost.** A few comments that name a verdict must be reworded, and the message says how.

**Test.** `test_expect_lines`. Nine of its lines failed before the last fix.

A sentence is no misspelling, and is still skipped. `// Expected violation: with N=3` counts as one, since 0.5.0 takes it for the heading of a description, and has a test of that.
