# Under `cpu = arm`, a late `post_recv` passed no load

State: fixed

Found by a tester of the core (a model).

**How it showed.** A ring whose receive is the credit for a slot was `safe` without a `load_fence`, if the bug needed a late receive or a raised bound too. The second search has the same program, and agreed.

**Cause.** A late receive is a store to a hidden word. The pass for late loads lets a store pass only if a post or another thread names its word, and the adapter's reading of a doorbell is neither.

**Fix.** A doorbell always counts. A `post_recv` that is not late now also waits for the stores that were put off, as its barrier makes it. Cost: not measured.

**Test.** `arm-late-receive-passes-load.ring`, which the program from before calls `safe` with late receives.
