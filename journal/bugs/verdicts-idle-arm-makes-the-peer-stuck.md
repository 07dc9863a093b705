# An event loop that may idle before its `abort` left its peer `stuck`

State: fixed

Found by a second reader (a model). A producer's loop has an arm that posts, one that polls and aborts on an error, and an idle one that is always open. It and its consumer each have a bare `progress`.
After a fault the consumer was `stuck`, though a real loop would poll in the end and give up. 0.4.0 says `safe`.

**Cause.** Once [an `abort` gave up only its own thread's goals](verdicts-live-ring-may-abort-beside-a-dead-one.md), it was a way out for the consumer only if every fair run came to it, and a fair run may always prefer the idle arm.
But with no fault the same idling is forgiven, since progress need only stay within reach.

**Fix.** [Only a served goal puts such an `abort` off](verdicts-abort-hides-a-dead-lane-of-its-thread.md).

A new test then showed that `close(q); abort;` was still `stuck`, as was a drain before the `abort`: these can wait, and no work lies ahead of them, so the thread passed for a watchdog.
The waits of a last clean-up now do not count. To drop the demand for work ahead would be simpler, but a thread that has left its work and then idles or listens is a watchdog.
0.4.0 reported the hang with the drain, so its traces keep the old rule.

**Tests.** `tests/litmus/progress-is-given-up-by-a-thread-that-idles.ring`, and the old trace `drain-before-abort`.
