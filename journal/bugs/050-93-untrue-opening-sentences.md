# Four opening sentences of traces were untrue

State: fixed

Found by a tester who modelled protocols from the field (a model). They gave `depth` for the number of receives, let an atomic run "in part", denied a reset that the trace showed, and left `notices` out of a `has_event`.

**Cause.** Each had a slip of its own. The atomic's last step was the violation, which did not mark it as late.

**Fix.** Each is mended. Every trace of every litmus test is also held against its events and fates, for ten kinds of claim. Other sentences are not checked so.

**Cost.** Not measured.

**Test.** `tests/reference/sentences_test.cc`.
