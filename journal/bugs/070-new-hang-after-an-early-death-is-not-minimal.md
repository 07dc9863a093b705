# A hang after an early death is called `minimal` a step too late

State: open

**Found by** a tester of the core (a model).

**How it showed.** An adapter dies before the first post, and its peer waits for ever. That takes one literal step, but the trace has two and is `minimal`. About 6 in 1,700 random violations had such a gap.

**Cause.** Inferred: the first post is eager, so no state lies before it, and nothing asks for a search in smaller steps.

**Fix.** Not tried.

**Test.** `test_a_death_before_the_first_post_gives_the_shortest_hang`, which is expected to fail.
