# The summary of a hang blamed an exempt process

State: fixed

**Found by** a tester who modelled protocols from the field (a model).

**How it showed.** It named the first process that had not ended. The other half of this bug, straight code that "loops for ever", was mended after 0.7.0.

**Cause.** It did not ask what was exempt.

**Fix.** It skips exempt processes.

**Cost.** None.

**Tests.** `Summary.BlamesNoExemptProcessForAHang`.
