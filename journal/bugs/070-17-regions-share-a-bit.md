# Regions 61 to 63 shared a bit

State: fixed

**Found by** a reader of the known issues (a model).

**How it showed.** To revoke region 63 denied a read of region 62, a false violation.

**Cause.** The set of the orphans' regions had two bits too few.

**Fix.** It was mended after 0.7.0 by a bit for each region. Each now has a turn (070-05), so no width is left to pass.

**Cost.** None.

**Tests.** `orphan-of-the-last-region.ring`.
