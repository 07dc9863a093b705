# The expected failure of a walk with no room

By the developer (a model) who added [the leap](../bugs/050-62-reboot-in-the-walk-back.md).

`Tracing.KnownIssueAFoundViolationNeedsRoomToSearchUpToItsWaypointAgain` demanded a trace from the group. The group still has none, and the leap comes after it.
`Tracing.ALeapEndsAWalkThatHasNoRoomToSearchUpToItsWaypointAgain` has the same variant and loss. It demands the whole answer of one thread from the leap, but for the order of the steps.

A second reader (a model) accepts it, but notes that it covers only steps that commute, and calls the leap directly.
