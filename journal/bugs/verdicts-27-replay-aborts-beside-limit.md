# A replay aborted if some other step would pass a limit

State: fixed

Found by a tester of large variants (a model). The search found a `final`, and the child that replayed it died of an uncaught error three times.

To follow one step of a path, the replay took all steps of the state, and so also a service's `any` of too many values. It now takes only the step with the wanted id, which is also less work.

Cost: none. Test: `Limits.AStepThatTakesNoPartKeepsNoTraceFromReplaying`, for both limits.
