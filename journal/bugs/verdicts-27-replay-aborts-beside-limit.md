# A replay aborted if some other step would pass a limit

State: fixed

Found by a tester of large variants (a model). The search found a `final`, and the child that replayed it died of an uncaught error three times.

To follow one step of a path, the replay took all steps of the state, and so also a service's `any` of too many values. It now takes only the step with the wanted id, which is also less work.

Cost: none. Test: `Limits.AStepThatTakesNoPartKeepsNoTraceFromReplaying`, for both limits.

A later tester (a model) found that `replay --on` still stopped there. It now leaves such steps out, and names the limit only if no violation follows without them.
The test is `test_a_replay_on_a_variant_needs_no_step_that_passes_a_limit`, which fails on the program from before.
