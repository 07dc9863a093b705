# An `exempt` that comes and goes hides a starvation

State: open

**Found by** a tester of the core (a model).

**How it showed.** An unfair lock is `starved`. With a service that raises and lowers the word of an `exempt` for ever, it is `safe`, with no caveat.

**Cause.** A cycle starves a goal only if every state of it owes that goal (`Conduct::add`). So one exempt state counts as serving it.

**Fix.** Not tried. To accuse each cycle in which some state owes the goal would also accuse a client that may withdraw its request. The language has to tell those apart.

**Test.** `test_an_exemption_that_comes_and_goes_hides_no_starvation`, which is expected to fail.
