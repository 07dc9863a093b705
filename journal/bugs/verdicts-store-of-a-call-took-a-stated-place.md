# The store of a `poll` took a place of a stated `stores`

State: partly fixed; the rest: open

Found by a tester (a model), in the [fix for calls behind stores](verdicts-poll-passes-plain-store.md). It was never released.

**How it showed.** With `stores = 1`, no load passed a store that had a `poll` behind it, since the call's own store waited for room. A violation of 0.4.0 became a `safe` that named the bound.

**Fix.** Under a stated `stores` below 8, a call that can follow one of the thread's stores may also do without its own.

| option | result |
|---|---|
| That choice at every size. | Not built. Each call in the buffer would double the states. A default needs none, since it is raised. |
| Count the stores of calls apart. | Exact, but not built. A store could then need several commits to get room, in both engines and in pulled steps. |

**What is left.** A stated `stores` of 8 or more can still be filled by calls, and the result then names it. A default that a wide state lets rise only to 3..7 gets the choice too.
A hang found there was replayed with `stores = 8` or more, on code without the choice, where its trace could fail or lead to another state. It is now judged only by loose runs, and is undecided if they cannot confirm it. Reading found that, and no variant has shown it.

**Test.** `store-of-a-call-takes-no-stated-place.ring`.
