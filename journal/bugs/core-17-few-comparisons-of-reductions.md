# More false `safe`s may hide in the reductions

State: partly fixed

Found by a reading of the journal and the documents (a model).

Testing of 0.3.0 stopped while it was still finding false `safe`s in the search's shortcuts, and testers have since found more.

**What was done.** Each rule was [read beside its argument](verdicts-new-audit-of-reductions.md), comparisons that had been loosened are [strict again](core-20-loosened-comparisons.md), and every `safe` now
survives a [short literal search](verdicts-second-search.md).

**What is left.** That search sees only the start of a large variant. Random variants are small, so code for large sizes is barely compared. No test is expected to fail, since no such variant is known.
