# The engines count different states behind a fence and a `close`

State: fixed

**Found by** a tester of the rules (a model). It is new since 0.5.0.

**How it showed.** An atomic, a fenced write and a `close` have 29 states with `--reference`, and 27 with `--small-steps`, which promises the same ones. No verdict, cover or replay was seen to differ.

**Cause.** Since the fix of [bug 14](050-14-fence-after-close.md), an end in error can still send a fenced packet. Generated code kept its count of such senders only for sources and `srd`, so it forgot those packets too soon, if nothing could read them.
Once dead adapters finished their requests too, a random variant in CI met the same.

**Fix.** The count is kept wherever there is a fence, and unread words are forgotten only once nothing is being sent, as in the reference checker.

**Cost.** A few bits of state on such queue pairs, and about 1% more states in that random variant.

**Test.** `tests/litmus/fenced-write-that-nothing-reads-outlasts-a-close.ring`, on which `LitmusTestsAndFieldBugs.EnginesAgree` compares the engines, and `RandomVariants.EnginesAgreeOnReorderings`.
