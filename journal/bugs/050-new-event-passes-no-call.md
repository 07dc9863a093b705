# `has_event` could not pass a `recv` or a `poll`

State: fixed

Found by a tester of the rules (a model). A refused send was missed, which the same test by `has_notice` found.

**Cause.** A call gets a store of its own only if a later step can pass it, and the steps on events were not counted.

**Fix.** They are.

**Cost.** One more buffered store at such calls.

**Test.** `tests/litmus/event-test-passes-a-poll.ring`, which fails on 0.5.0.
