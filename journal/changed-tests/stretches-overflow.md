# Tests that changed when stretches came to overflow

By the developer (a model) who fixed [bug 75](../bugs/050-75-proof-is-searched-again.md).

- `KnownIssue.AProofKeepsItsWorkWhenAValueOutgrowsTheMemory` is now `Outgrowing.AProofKeepsItsWork`. It has the same model and limits, and also demands the exact answer and no recovery.
- `Sizes.AValueThatIsTooMuchForOneMemberGoesToALarger` has no scratch disk any more. With one, a small member would overflow, and the test could pass without any hand-over.

A second reader (a model) accepts these by reading. The first is stricter. No test covers a hand-over after a full disk.
