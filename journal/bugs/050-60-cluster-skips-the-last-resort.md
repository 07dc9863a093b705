# A cluster missed a violation that `check` finds in the same memory

State: fixed

**Found by** a tester of the search (a model).

**How it showed.** After a proof and then a search with raised bounds were too large, the job ended without its last resort.

**Cause.** The plan worked out one fallback ahead, and the scheduler could follow only that one.

**Fix.** The scheduler notes a search that fits nowhere as an outcome with the cause `no_room`, and a guest asks the plan what follows, as `check` does. All fallbacks in notes are gone. A long proof that is too large is now followed by the careful one, as in `check`.

**Cost.** A job that is too large takes one more start, and the time of a profile, which its result now has. Its `cause` is that of `check`, where it was `stopped`.

**Test.** `Chains.ThePlanIsAskedAfterEachSearchThatDoesNotFit`.
