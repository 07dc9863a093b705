# The last resort forgot that room had run out

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** On a small worker, a job with `max_depth` 300 ended `incomplete` at that limit, and a night that expected this passed. A larger worker finds a violation at depth 276.
Without the limit the job gave a deeper violation with no `cause`, which later jobs took over.

**Cause.** After a search with raised bounds is too large, a last one runs at the defaults. Only if that was safe did the verdict tell of the first.

**Fix.** Every `incomplete` of the last resort has the counts of the larger search, and its cause in place of any that a night would accept: `max_depth`, `max_states`, `maybe_stuck`, `bad_variant` and the like. `max_time` gives way only to `no_room`.
A violation gets `no_room` too, and so is not reused. After `max_states` a violation stays as it was, since every machine gives the same.

**Cost.** Such a violation is searched for again, and such a night is undecided. No search changes.

**Test.** The three of `LastResort`, in `tests/job/want_of_means_test.cc`, which failed before. The tester's two scripts no longer show it.

**Left as it is,** by reading. A proof or a part that lacks room is followed by the search by levels of the whole, whose own end is true of the job.
