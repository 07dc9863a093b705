# A proof for every length said that no slot was reused

State: partly fixed

Found by a tester who modelled protocols from the field (a model). It showed for a ring that is indexed by a `mod` position.

**Cause.** The runs that look for reuse had fewer messages than slots.

**Fix.** They have twice the largest array more.

**Left.** A tester of the fix (a model) found that the caveat still comes if each slot takes several messages. A test in `tests/known_issues/test_caveats.py` is expected to fail.

**Test.** `tests/cli/test_empty_passes.py`.
