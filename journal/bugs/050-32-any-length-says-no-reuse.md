# A proof for every length said that no slot was reused

State: fixed

Found by a tester who modelled protocols from the field (a model). It showed for a ring that is indexed by a `mod` position.

**Cause.** The runs that look for reuse had fewer messages than slots.

**Fix.** They have twice the largest array more. A tester of that fix (a model) put several messages in a slot, so arrays that seem unused get runs with 16 and then 256 times as many. That cost was not measured.

**Test.** `tests/cli/test_empty_passes.py`.
