# A ladder's saved errors break the promises of `--key`

State: fixed

**Found by** a tester of [the fix that caused it](050-new-wait-passes-an-unproved-ladder.md) (a model).

**How it showed.** A longer ladder under a used key saved errors for three proved rungs, and that night's `report` then gave 3. And a retry saved a refused rung twice, if the first command had had a try with no answer.

**Cause.** `withdraw` makes an error of any refusal, `key_conflict` too. An error's key hashes its text, to which `Submitter::blame` adds a sentence after such a try.

**Fix.** A key conflict drops all that is unsaved of its ladder. The sentence is printed as a note, and is no part of the reason.

**Not chosen.** A key without the error's text. The cluster would take another text under it for a conflict. So a retry that is refused in other words, as by another release, saves its own error.

**Cost.** Not measured.

**Test.** `test_a_longer_ladder_under_a_used_key_saves_no_errors` and `test_a_retry_saves_no_second_error_for_a_refused_rung`.
