# A trace was `minimal` though another mix of sizes had a shorter one

State: fixed

**Found by** a tester of the rules (a model), in the fix of [`minimal` beside a visible bound](050-new-minimal-beside-a-visible-bound.md).

| how it showed | cause | fix |
|---|---|---|
| A violation of depth 13 gave way to one of 47, which was `minimal`. If the longer queue was safe, the result spoke of "a bug in ringcheck". | The next mix met an avoidable `abort`, and the job began again with pauses. It took for granted that the new search has the kept run, which holds only for hidden bounds. | A search for a shorter violation stays one. It goes on to the kept depth without pauses, and is then repeated with them. Only a lesser depth replaces the kept violation. |
| The same, if the next mix had a trace that no sequence numbers allow. | Likewise. | The kept violation stands, with `minimal` false: small steps to a pulled depth show nothing. |
| Depth 19 where `posts.q=5` gives 8, and 34 where `notices.n=5` gives 31. | Strays and late receives stayed on for later mixes, whose smaller steps were held to a depth in pulled ones. | Each mix begins without them, also on the way to a `safe`. |
| Depth 8 where `notices.q=5` gives 4. | While notices outnumber the receives, their queue pair takes small steps. So none was refused within the kept depth, and no mix followed. | Such a state names the bound. |
| An assertion at depth 5, where `depth = 7` is `stuck` at 0. | The first state's way out found the queue full, and the search by levels did not get that far. | The judge of hangs passes on the visible bounds that its ways find full. |

Two more of the kind came from reading, and have no test. A hasty search that ended undecided left every step on for later mixes. And a size whose search ended at a hang that more room may end did not count as skipped, once a violation was kept.

**What was not chosen.** Beginning all mixes again in the smaller steps is sound too. But it reports a greater depth for the same run, and searches the kept mix with no limit of depth.

**What is left.** Not shown by any case: a mix whose first violation comes with strays or late receives is counted in those steps, as a job without mixes is. And under `ud`, more datagrams in flight than a default `unplaced` take smaller steps, which name that bound only if one waits.

**Cost.** A mix that needs strays or late receives has one more search, and a way out or a notice in flight can add mixes after a violation. Time was not measured.
The 838 `expect` lines of the litmus tests, examples and field bugs whose files have `abort`, `has_room`, `rnr` or `ud` keep their verdict, depth, `minimal`, states and coverage. So do 25 lines of the three files of the nights that have those.
Of 166 random variants, 7 got a shorter `minimal` trace, and one lost `minimal` as its further mixes passed their budget. None changed its verdict.

**Tests.** `test_a_violation_stands_if_another_size_needs_smaller_steps` and `test_each_size_is_searched_in_its_own_steps` in `tests/cli/test_open_runs.py`. All seven rows failed before the fix.
