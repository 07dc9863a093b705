# The advised `restore` discarded the one sound disk

State: fixed

Found by a tester of the tools (a model). With one disk from before an earlier restore and one empty, the refusal offered `restore` on the outdated disk too. It became the source, and
the sound disk was set aside.

**Cause.** Any readable disk with the operator's word could be the source.

**Fix.** The source is the longest log of the latest history. The refusal names only that disk, and the word counts nowhere else. To restore from another, empty the better one. No cost.

**Tests.** `GateRound.RestoresOnlyFromTheBestDiskOfTheLatestHistory`, the model's check that no restore gives up what the round saw on another disk, and
`test_no_rejoin_for_a_machine_that_was_replaced_and_is_back`.
