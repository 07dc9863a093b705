# An upgrade discarded a search, and kept its time

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A job with a `max_time` of one and a half times its need was upgraded near its end. It began again with what was left, and ended `incomplete`.

**Cause.** A new scheduler keeps of another build's note what outlasts one search of a job, and the time spent is part of that.

**Fix.** It gives that time back, since the job starts from its first search.

**Cost.** Such a job can take its `max_time` once more for each upgrade.

**Test.** `Deadlines.TheTimeOfASearchThatAnUpgradeDiscardsIsGivenBack`.
