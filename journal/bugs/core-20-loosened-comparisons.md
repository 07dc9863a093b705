# Comparisons that were loosened after they failed

State: fixed

A reading of the tests' history (a model) listed them. Two are strict again:

- A hang that pulled steps missed was excused if a pool could overflow first. The engine was at fault: a `post_recv` that overflows hid the accept that would have made room. It now offers the events, which costs
  nothing in a safe search, and the excuse is gone.
- The counters of deferred polls were left out. Each value must now be reached at the `choose`, once the deferred polls are taken. My first version asked for it inside other arms too, and 8 of 600 event loops
  failed, since a poll is deferred past a whole arm.

These stay, because the stricter test would be wrong:

| left out | because |
|---|---|
| variables that can be outrun | The rule exists to replace them. All that they could decide is still compared. |
| other kinds than `stuck`, where both sides reach a violation | A step that fails ends its run, and hides the kinds behind it. The verdict is the same. |
| states inside a loop or a `settle`, or behind alike atomics | Pulled steps pass through them without storing them. The states after them are demanded. |
| a vanishing that the other step makes needless, in `--check-pruning` | Both orders end in one state. Every comparison also asks pruned and unpruned searches for the same count in each level. |
| a second kind in two `expect` lines | Each variant has both violations, and the engines count depth differently. |
