# A doubted `safe` was still reused after `--no-reuse`

State: fixed

Found by a tester of the job store (a model).

**Cause.** The oldest result of an identity stood for good.

**Fix.** The newest search stands, but any violation outranks a `safe`. That includes one that was cut short, after which nothing is reused, and one of a text with other comments.

**Cost.** None.

**Test.** `Voiding.TheNewestSearchIsReusedButNoSafeBesideAViolation`.
