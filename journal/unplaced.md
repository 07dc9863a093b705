# How many writes may wait to be placed

## The problem

In 0.1.0 `depth` also bounded the placement queue. With `depth = 1`, a second completed write therefore proved that the first was
visible, which no adapter promises. Hardware has no bound that a program can rely on, but a search needs one: a sender that
never waits for its peer fills any queue.

## Options

States against 0.1.0, over the examples' safe `// expect` lines and one larger size of each, under the new defaults:

| `unplaced` | median | `pull-credits`, two rings |
|---|---|---|
| 4 | 1.000 | 1.69 |
| one more than `depth`, and at least 5 | 1.006 | 1.85 |
| 8 | 1.013 | 2.07 |
| 16 | 1.013 | 2.07 |

I expected a large bound to be dear. It is not on these designs, because their own credits stop the sender first. It is dear where
nothing does: each further place multiplies the states of a free-running sender by the values that it can write, and every state is
wider. That is from reasoning; I did not measure it.

## The choice

One more than `depth`, and at least 5. A whole send queue of later writes then never pushes a write out, and neither does the
handful that a small test posts. The verdict names `unplaced` whenever it made a step wait, so the engineer can raise it.

Under `frees = ack` the default stays `depth`. There the bound is all that paces unsignaled writes: 15 of the wide night's 18 jobs
reach it in their first 2e7 states, so any other value would change their counts, and the upgrade line is meant to keep them.

Posted receives needed no bound of their own. Without a pool they take no state either: a receive is in use exactly while its
notice is accepted and not yet received. So a notice never waits to leave the placement queue, and one rule for offering lazy accepts
went away. Of the wide night, only `cursor-rewind` runs out of receives.
