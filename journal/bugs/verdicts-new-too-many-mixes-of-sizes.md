# Many queue pairs that a thread finds full leave a variant undecided

State: fixed

It is the cost of [another fix](verdicts-default-bounds-decide.md). Each mix of sizes is a search of its own. Past 256 mixes, or with more than eight queues found full in one search, a variant with no violation ends `incomplete` until it states `depth`.

One search could cover all mixes, if a state kept what its run has learned of each size. That needs a new rule in both engines, and was not built. Independent parts could also be mixed apart.

The mixes are gone, and such a job now [asks for the size](../asking-for-sizes.md) after one search.

Test: `tests/cli/test_visible_bounds.py`.
