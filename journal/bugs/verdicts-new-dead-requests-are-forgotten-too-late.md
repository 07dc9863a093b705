# Dead `srd` requests are forgotten after the rule that waits for them

State: fixed

Found by a tester (a model), before any release had it. Both ends of an `srd` queue pair post and never poll, and an adapter dies. Native code had 59 states and the reference checker 55. No verdict changed.

An end whose requests are gone is abandoned, and its error is then dead. Native code applied all rules to one end before the next, so it asked whether the second end was abandoned before it had dropped that end's requests. Forgetting twice thus gave another state than forgetting once.
Now the requests of all ends go first.

**Test.** tests/litmus/srd-abandoned-both-ways.ring, in the comparison of the engines.
