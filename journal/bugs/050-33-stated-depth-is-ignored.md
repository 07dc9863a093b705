# A stated `--max-depth 100000` was ignored

State: fixed

**Found by** a tester of the lists of promises and bugs (a model).

**How it showed.** A ring of 120,000 levels was `safe` with that limit, and `incomplete` with one more or one less.

**Cause.** A limit that equalled the default was taken for none, and a proof ignores depth.

**Fix.** `SearchLimits::max_depth` is optional, and options and jobs carry 0 for none. A stored job keeps the number that 0.5.0 wrote, so that its key, its identity and older coordinators see no change, and gains a flag where the user stated just that number. The help now says that the default does not bind a proof.

**Cost.** A job that states exactly 100,000 gets no proof, like one that states any other depth.

**Test.** `test_a_stated_depth_binds_though_it_is_the_default` in `tests/cluster/test_searches.py`.
