# A new scheduler ended a running rung as not reached

State: fixed

Found by a tester who checked the clients' record (a model). The rung below had been `safe`, and was then voided and cancelled.

**Cause.** Each scheduler decided anew, from the lower rung's present ending.

**Fix.** A rung is reached once the one below has ever been `safe` (`Job::was_safe()`).

**Cost.** None.

**Test.** `Voiding.ARungStaysReachedThoughTheSafeBelowItIsVoid`.
