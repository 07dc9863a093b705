# A ladder that became `incomplete` was shown as `safe` and unchanged

State: fixed

Found by a tester of the commands and the operator's tools (a model). Its lowest rung missed a required cover. A violation that moved to a smaller size also gave "No verdict changed". The exit status was right.

**Cause.** The first rung that was not proved decided the row, and only that verdict was compared. It is what the fixes of [86](050-86-ladder-drops-lower-rungs.md) and [91](050-91-ladder-change-is-wrong.md) left.

**Fix.** A rung that is not `safe` comes first, and the row also names the missed cover. A ladder has changed if any rung has.

**Cost.** A ladder that climbs further each night is listed as changed.

**Test.** `test_a_lower_rung_hides_no_change_since_last_night`.
