# An end's receives were taken for endless beside four others

State: fixed

To try a bound, a job gives every default its most room. With five `srd` or `ud` ends on one adapter, the counts of their unseen receives then passed the limit of 63 bits. That error counted as "endless", so a safe variant ended `incomplete`. No release had this.

That try is now skipped if it passes a limit. The one that raises no other visible bound decides.

Test: `tests/cli/test_visible_bounds.py`.
