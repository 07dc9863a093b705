# A dealer reports a stalled member with no fault

State: open

Found by [the closing check](../closing-check.md), in the calm minute of its run 405. On `cubes SIDE=12 BULGE=3500`, the dealer dealt again three times because "a member has stalled", while nothing was harmed. So the proof repeated work. No answer was wrong.

**Cause.** Not known. The ninth message of that variant has about 12 million states, and each other a few thousand. So its healthy owner may have met the [rule for one that keeps half of the group waiting](../../docs/design/stretches.md).

That run was before [stretches outlasted epochs](../stretches-that-outlast-epochs.md), and was not repeated since. Only the stalled member's stretches should now be searched again.

**Test.** None, since only a clock shows it. The campaign has this variant unless it is run with `--hand-over-users 0`.
