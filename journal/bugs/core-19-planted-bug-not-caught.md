# No test caught a `close` that pulls no time-out of its peer

State: fixed

The last release's journal left one planted bug uncaught, and thought the clash needless. For verdicts it is: after the `close` the peer times out for free, and the next request on that path can pay for its failure.
But without it no run need fire the link failure, and a result would say that none could. So it stays. `PulledRules.ALinkCanFailBeforeItsResponderCloses` holds it, and the bug is now in the table as `close-comes-before-link-failure`.
