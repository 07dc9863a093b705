# With no fault, a large independent part is searched again from its start

State: open

Found by a model that held the documents against the promises of 0.3.0. It came with [the turns of parts](jobs-new-large-part-hides-violation.md), and changes no verdict, count or trace.

**How it shows.** If two parts each have over 1.6 million states, a running job's count falls back to 0, and it searches levels that it has had. That takes up to 2.03 times a part's states.
0.3.0 promised that no level is repeated without a fault.

**Cause.** A job has one set of tables and logs, so a part that has used up its turn loses them to the next.

**Why it stays.** Without turns, a part of 1e12 states keeps another's shallow violation waiting for days, which is worse. The repeat was first taken for the price of that, but it is needed only where the parts do not fit together.
To keep an unfinished part while there is room needs several sets of logs for one job. That was not attempted.

`Chain.KnownIssueNoPartIsSearchedTwice` is expected to fail. `Chain.PartsThatUseUpTheirTurnsAreSearchedAgainAndCountedOnce` holds what happens now.
