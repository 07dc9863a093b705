# What `progress;` means

A ring of services alone was done in every state, so 0.1.0 called it `safe` even where both sides waited for ever.

**A step or not.** As a step, it would add states and depth, need a rule for merging, and change a variant's counts just by
marking it. As a local instruction it is a coverage point. The fast engine's judge has its own coverage flags, so it clears
that flag and looks at it after each step, and no state has a bit for it.

**What else counts.** Deliveries and the ends of processes do not. They are finite, so counting them would give the same
verdict with a deeper trace. An excused `abort` does count: otherwise every endless ring that gives up after a fault would be
`stuck`, unlike its finite twin.

**Switched off by a constant.** My first thought was to ignore such a statement, as coverage does, so that one file could be
finite or endless. But `if (CREDIT) { ...; progress; }` beside a set-up process would then be `safe` with `CREDIT=0`. So it
counts, and the variant is `stuck`. One in a routine that nothing calls does not count, since a library may have it.

**`final`** would never be checked, so it is refused beside `progress`.

**The refusal** of a variant with nothing to do is not in `build_program`, because a trace holds its variant, and 0.1.0 wrote
traces of such variants. `require_goal` is called where a search starts: the commands, the API, and the worker, which may be
given a job that 0.1.0 accepted.

A weakness remains: any one `progress` is enough, so a mark in a heartbeat hides a hang of the ring beside it.
