# A time-out that flushed a pool hid the rests behind it

State: fixed

A tester of the reductions (a model) crossed two notices between ends with pools of their own. `check` said `safe`, and literal steps `final`.

On the way to the rests, each error begins a new start, whose events are listed anew. There the flushed pool was short, so the queue pair was explicit and had no events. Nobody took its steps, and
the start never became quiet. I did not mend the count of notices that made it explicit, since any other reason for that would lose the rests in the same way. A start in which a queue pair has
become explicit is now stored as a state.

It costs states only in such starts, and the middling jobs have none. Test: `tests/litmus/time-out-flushes-a-pool-under-a-notice.ring`, and the planted bug `explicit-start-is-dropped`.
