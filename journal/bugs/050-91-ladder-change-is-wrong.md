# "No verdict changed" was said of a ladder that did

State: fixed

Found by a tester of the clients (a model). A ladder went from a violation to `incomplete`.

**Cause.** Tonight's deciding rung was compared with the same size of the night before, which had not been reached.

**Fix.** The earlier night's ladders are folded too, and row is compared with row, in `report` and in `/report`.

**Cost.** Not measured.

**Test.** `Ladders.ARowIsComparedWithTheWholeLadderOfTheNightBefore`.
