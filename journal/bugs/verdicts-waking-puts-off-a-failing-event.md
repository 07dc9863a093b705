# A waking puts off a failing event
State: fixed

Found by comparing each state's violations with and without due deliveries.

**How it shows.** In 0.4.0, a `read` into too small a type was reported at depth 2 with `minimal` true, though it can fail at depth 1. A thread was waiting in `poll` on another queue pair. No verdict was wrong.

**Cause.** Failing events were met on the way to a state's rests. That way ends at the first event that lets a thread go on, so the events behind it were met only in a later state.

**Fix.** If an event might fail and a thread waits, one more pass takes the events, and leaves out those that would wake it.

**Tests.** `test_an_event_that_wakes_a_thread_puts_off_none_that_fails`.
