# A finite loop was `endless`, and an endless one `incomplete`

State: fixed

Found by a reading of the journal and the documents (a model). A `for` of 100,001 rounds was a violation, and an endless loop around one of 301 rounds met the limit on all rounds first.

Rounds were counted, and nothing was compared. Now both engines look for a repeat of the thread's place and variables, by Brent's method, from the 1,024th round between two steps. The reference compares the values.
Generated code compares a hash, to which each write of an array adds its change, so a round costs the same however large the arrays are. A loop that is only long meets the limit of 20,000,000 rounds.
Traces of fabrics 1 to 3 keep the count.

Cost: a loop that spins on a counter of more than 8,000,000 values was `endless`, and is now `incomplete`, with its line. Time was not measured; short loops do one comparison a round, where they did two.

Tests: `tests/litmus/long-loop-is-not-endless.ring`, `OldTraces.ReplayUnderTheirOwnRulesAlone`.
