# The try of a wrap can hold a small job for minutes

State: partly fixed; the rest: open

**Found by** a whole run of the tests, in which one took 406 s in place of a few, and by the wraps' second fixer (a model). It came with [the new try](../wraps-without-guessing.md).

**How it showed.** A job with `--max-depth 2000` and a counter of `mod 1000000000` needs 2 s. Its try, which came first and heeded no such limit, had not ended after 40 s.
`standby-replay` with a 32-bit count and two rings takes 82 s, where 0.7.0 took 3.

**Cause.** A try's budget is in states, divided by their width. It does not count what a state costs otherwise, such as a search for a way out of a hang.

**Fix.** A job that states a depth has its try only once it is `safe`.

**Left.** Any other job still waits for a dear try. The cure is a budget of counted work, which was not tried. Only a clock shows it, so it has no test.
