# A job that was unfinished at an upgrade kept the old build's weakenings

State: fixed

Found by a tester of the operator's tools (a model). Its result named the new build, and lacked two weakenings that the new build tries. One of them broke the variant.

**Cause.** The list was made at submission and never again.

**Fix.** A submission names its build. If another one ends it `safe`, that lists the weakenings anew, and saves its list with the ending.

**Cost.** One more compilation on the scheduler's machine for such a job.

**Test.** `Store.AJobThatAnotherBuildAcceptedGetsThisBuildsWeakenings`.
