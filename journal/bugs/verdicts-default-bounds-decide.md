# Bounds that the variant never stated decided a `safe`, a `stuck` and `minimal`

State: partly fixed; the rest: open

Found by testers who did not write the code (models). [The decision](../default-bounds.md) has the options and the costs.

| how it showed | cause | fix | test, in `tests/cli/test_first_wait.py` |
|---|---|---|---|
| A ring with no flow control was `safe`. | The default `depth` gave its end four receives, and was never raised. | An end's receives are raised, and so is a send queue at which a post waits. | `test_the_default_receives_hold_no_ring_back`, `test_a_post_that_waits_at_the_default_depth_protects_no_source` |
| `depth = 4;` made a safe ring with a pool `stuck`, and could hide a bug. | It also froze the pool's notices, and stale requests. | Each has a setting of its own. | `test_a_stated_depth_does_not_freeze_the_stale_requests`, and `test_the_default_bound_on_notices_invents_no_violation` in `test_default_bounds.py` |
| `minimal` was claimed where more room gives a shorter trace. | Only a `safe` raised a bound. | Each is raised at its first wait. | `test_the_shortest_violation_is_the_shortest_with_any_room` |
| A correct ring of 130 slots was `incomplete`. So was a small one whose raised round passed its budget. | `unplaced` ended at 256, and every raised round had a budget. | It grows as far as a state has room, and only an endless bound has a budget. | `test_a_ring_gets_as_many_places_as_its_slots_need`, `test_no_budget_ends_a_variant_whose_waiting_ends` |

[False hangs](verdicts-new-false-hangs-without-late-receives.md) had the same cause.

**`has_room` froze the default `depth`**, so a source that only four places protected was `safe`. Under `overflow`, a `has_room` that said no at 4 hid all that needs a fifth post.

| option | what it does |
|---|---|
| Freeze only the end that asks | Mends the first case, and leaves the sender that awaits `has_room` itself. |
| Double it, like the others | Misses a batch that fails with exactly 5, 6 or 7 posts, since room takes the runs with a "no" away. Refused notices were doubled, and had that very hole: a sender that fails at its seventh refused send was `safe`. |
| Each size from 4 up, all visible bounds in step | Built first. One search a size, but a bug that needs 6 places on one queue pair and 4 on another was `safe`. |
| **Every mix, where only a queue that was full grows** | Two queue pairs with three sizes each take 9 searches, not 3. Eight would take 6,561, so [256 is the limit](verdicts-new-too-many-mixes-of-sizes.md). |

A tester (a model) built the last, and mended two more faults of the first. A size that an endless bound or a failed proof had left undecided was forgotten once a larger one was safe.
And the result had only the coverage of the largest size, so the code behind a "no" of `has_room` was said to be never reached.

Tests: `tests/cli/test_visible_bounds.py`. An endless sender that polls only when it has no room is now `incomplete` until it states `depth`.

**What is left.** Visible bounds below 4 are tried only if they are stated. `stores` and a send queue [end at 255](050-new-two-bounds-stop-at-255.md), which has the expected failure.
