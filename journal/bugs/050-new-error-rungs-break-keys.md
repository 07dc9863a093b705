# A ladder's saved errors break the promises of `--key`

State: open

**Found by** a tester of [the fix that caused it](050-new-wait-passes-an-unproved-ladder.md) (a model).

**How it showed.** A longer ladder under a used key saved errors for three proved rungs, and that night's `report` then gave 3. And a retry saved a refused rung twice, if the first command had had a try with no answer.

**Cause.** `withdraw` makes an error of any refusal, `key_conflict` too. An error's key hashes its text, to which `Submitter::blame` adds a sentence after such a try.

**Fix.** None yet.

**Test.** `test_a_longer_ladder_under_a_used_key_saves_no_errors` is expected to fail.
