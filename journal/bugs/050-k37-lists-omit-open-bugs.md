# The lists of bugs omitted open ones

State: fixed

Found by a reader of the lists of promises and known issues (a model). Five known issues had no open entry and no failing test, and entries that left part of their bug were "fixed".

**Cause.** The page of known issues and this list were kept apart, and that page mixed bugs with about 40 notes on slow shapes.

**Fix.** The README has the one list of bugs, and the guide has the notes. [This list](README.md) gives each state, and says which open bugs have no test, and why.

**Cost.** None.

**Test.** None, beyond the check of links.
