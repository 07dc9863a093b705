# Room for a pool's notices gave its peer more receives

State: fixed

Found by a tester (a model), before any release had it.

On a queue pair with a pool at one end only, `rnr = fail` and no `depth`, five sends to the other end were `safe`. That end has four receives, so the fifth can be refused, as 0.4.0 found.

One number, `notices.PAIR`, raised both ends. The replay tried the trace with the most notices for the pool's sake, the refusal went away, and the job raised both.

The end without a pool now has a number of its own, `receives.PAIR`. It costs nothing. Test: `test_room_for_the_notices_of_a_pool_gives_its_peer_no_receives` in `tests/cli/test_first_wait.py`.
