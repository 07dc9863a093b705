# Changed tests: failed requests

Read by a tester (a model) who did not change them.

- `falling-silent-is-no-way-out.ring`: the old text now has a way out with no fault, a completion that is only late, so it was outdated. With `quiet()` ahead of each test, silence is again the only one. As strict.
- `Checker.TheBenchmarkHasAsManyStatesAsAnIndependentCountGave`: the count was made under the old rule, and the number is unchanged. As strict, but no independent count covers the new step.
- `Fabric.ErrorCompletionsFollowEarlierOnesInOrder`: three more steps, one of them ahead of a post, and the same four completions. As strict.
- `Narration.UpdatesBuildTheLastState`: the trace ends before the second completion, so that request is still in the send queue. It has one more expectation. No cell with a `FLUSHED` is tested there any more.
- `TraceFile.AStepThatIsNotEnabledDoesNotReplay` and `ItMustEndExactlyAtItsViolation`: one more step in a count. As strict.
- `MakeTrace.ShowsALateArrivalOnlyWhenItMatters`: a `poll` needs its completion first. The late arrival is still moved in one case and kept in the other. As strict.
- The planted bug `pull-time-out-fetches-nothing`, deleted: a time-out no longer ends fetching, so its line is gone. The completion does, and `pull-completion-needs-no-fetch` takes its place.

For [late successes](../late-successes.md), read by a tester (a model):

- `closed-end-lands-its-result.ring` with `ORDERED=true`: outdated by design, since an acknowledgement lands the result. Two new lines keep what is still safe.
- `Grounds.WhatAFailedRequestCannotDoIsNamedWhereItCanFail`: two phrases went with their rules, and it now asks that one is absent. As strict.
- The expected failures for an `OK` after a `close`, and for an old packet that shows a doorbell, are now litmus tests.
- `--failures` has 16 themes for 11, so each old one gets fewer of the same seeds.
