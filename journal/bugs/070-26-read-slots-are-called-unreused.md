# Slots that reads land in were called unreused

State: fixed

**Found by** a tester who modelled protocols from the field (a model).

**How it showed.** "No word was seen to get a second message", of two slots that each got three. 0.6.0 has it too.

**Cause.** The arrays that reads land in were not looked at.

**Fix.** Such an array counts if it is reused. One that is not may be a mere buffer, and is not named.

**Cost.** None.

**Tests.** `Grounds.SlotsThatReadsLandInCountAsReused`.
