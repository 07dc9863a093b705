# Tests that changed when traces got sequence numbers

- Two tests of the bound `stale` reset once more at their start. The first connection's packet has the expected number, so it can only come first. Their shortest trace took it later, and a real one lay beyond the second search.
- `stale-atomic-runs-ahead-of-one-accepted-before-it.ring` sends a write first, whose number the new atomic takes. Without it the run that the file is about is unreal.
- `stale-packets-never-go-back.ring` does the same under `RESETS_BETWEEN=1`.
- Not for that cause: `test_expected_result` no longer demands that a search with late receives has fewer states than small steps without them.

## A second reader (a model)

- The two tests of `stale` were not wrong: their packets can come in order, which is a real violation, and the old text of `RECONNECTS` is now `incomplete`. The new texts test the bound as strictly. The old one is kept as an expected failure in tests/known_issues.
- The two litmus files were wrong. In each, the run took a packet whose number a later one had used. The added write frees that number, and the expectations are unchanged.
- `test_expected_result` was weaker than it had to be. It now holds such a search against small steps with the same late receives.

## When searches got them

- Four cases of `test_sequence_numbers.py`, and its `replay --on`, now demand `safe` in place of `incomplete`. Two stay `incomplete`, now for a run that the fabric does not follow. All state `depth`, and demand that the real trace is `minimal`.
- The two expected failures are ordinary tests in that file.

A second reader (a model) found:

- The old expectations were outdated by design. `safe` and `minimal` demand more than `incomplete` and any violation did, and each case keeps its twin with a real violation.
- The cases that stay `incomplete` still fail if their false trace is reported. `depth = 5` gives room to the one case with five posts.
- No test failed when `Numbering::includes` ignored the bounds. tests/reference/numbering_test.cc now catches that and five other planted bugs.
