# A `reset` that never runs makes a poster starve

State: open

**Found by** a tester of fabric 8 (a model). It is new with [the store of a post](070-new-post-is-never-passed.md).

**How it showed.** Two threads post on one end, under `fair finish`. That is `safe`, and `starved` once unreachable code has a `reset`. One of the two is wrong.

**Cause.** `can_miss_post` gives a post its store only beside another thread's `reset` or `has_room`. Other posts wait behind that store, so a fair run can starve them.

**Fix.** Not tried. Either such a post always has its store beside a fair goal, or that store holds nobody up in a fair run.
The first is one more condition in `can_miss_post`, and agrees with what a real store before the post gives in 0.7.0. But it would turn `safe` into `starved` wherever a busy poster shares an end beside a fair goal, and the summary would not say why. The second keeps the verdicts of 0.7.0, and is the one that we propose: a thread whose post waits only for another's store of a call counts as able to move, in both searches for fair cycles.

**Test.** In `tests/known_issues`, where it is expected to fail.
