# A watched write that could never arrive hid a lost notice

State: fixed

A tester of failover's reductions (a model) held a write behind a notice with no receive, and named its word in an invariant. `check` said `safe`, and literal steps `stuck`.

A state has no rests if a visible event is sure to stay enabled. The puller took any end of that event's histories for proof that it can happen, though a history also ends where another event wakes a
thread. Now only the event's own happening counts. The two other readers of that counter, in `rest_states.cc`, are right: no error is left to happen there, so an event that wakes a thread is in every rest.

No cost was seen. Test: `tests/litmus/watched-write-waits-for-ever.ring`, and the planted bug `blocked-visible-event-is-busy`.
