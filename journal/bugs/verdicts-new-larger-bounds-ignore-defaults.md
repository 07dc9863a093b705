# What a `safe` said of larger bounds ignored the default ones

State: fixed

**Found by** a tester of the fixes to default bounds (a model).

**How it showed.** "It is also safe with `-D fabric.stores=8`, and more would add no run" was said of a ring that `check` breaks with that option. And a correct ring was told that a larger `depth` shows a hang.

**Cause.** The one search with a larger stated bound took its `safe` as it came, though a job would have gone on to late receives or raised defaults. The false hang was from [my fix](verdicts-new-bound-of-one-pair-overrules.md)
of an hour before, which dropped the raised places for notices together with the bounds that really overrule.

**Fix.** That search now gets the variant as written and the raised defaults apart. Its `safe` counts only if a job would stop there. **Cost.** Some results keep a caveat that they had lost.

**Tests.** `test_the_search_with_a_larger_depth_keeps_what_was_raised` and `test_a_larger_depth_is_not_called_safe_if_a_default_waits_there`. Both fail without the fix.
