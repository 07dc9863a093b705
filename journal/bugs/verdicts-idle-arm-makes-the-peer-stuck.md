# An event loop that may idle before its `abort` leaves its peer `stuck`

State: open

Found by a second reader (a model). A producer's loop has an arm that posts, one that polls and aborts on an error, and an idle one that is always open. It and its consumer each have a bare `progress`.
After a fault the consumer is `stuck`, also with `--small-steps`, though a real loop would poll in the end and give up. 0.4.0 says `safe`.

**Cause.** Since [an `abort` gives up only its own thread's goals](verdicts-live-ring-may-abort-beside-a-dead-one.md), it is a way out for the consumer only if every fair run comes to it, and a fair run may always prefer the idle arm.
That is what the manual says. But with no fault the same idling is forgiven, since progress need only stay within reach.

**Why it stays.** The earlier fix rests on that preference: a live ring that never takes its arm with the `abort` must not rescue a dead one.
Here the thread serves no goal while it puts the `abort` off, which might tell the two apart. That was not built.

**Meanwhile.** Drop the idle arm, or write `progress(ring);` in both threads. Either gives `safe`.

Seven other correct rings were `safe`, among them ones with a watchdog, a spin on `has_completion`, idling before the post, and an `abort` by a second ring's thread.

**Test.** `test_an_event_loop_that_may_idle_before_its_abort_leaves_no_peer_stuck` in `tests/known_issues/test_excuses.py`.
