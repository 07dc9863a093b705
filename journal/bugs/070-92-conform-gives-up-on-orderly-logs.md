# `conform` gave up on an orderly log, or stalled beside an `exempt`

State: fixed

**Found by** a tester of field protocols (a model).

**How it showed.** 800 events on `srd` or `ud` were `incomplete`, and so was a pull ring with one `exempt` line.

**Cause.** The search was greedy by events. So a sender ran far ahead, and took drops and reorderings that its receiver refutes much later. An exemption turned off reductions that only hangs need off.

**Fix.** Duties and properties are dropped before the search. After 200 states with no gain, it takes turns with a second order: by the slowest log, and then by the shortest, most orderly path. Both orders share their states, so nothing is pruned. With windows of 4 to 32, 7 of 15 logs on `srd` and `ud` got no answer in 15 s. All now conform in 17,000 to 57,000 states, and logs of 8,000 events in 84,000 to 432,000.

**Cost.** Two heap entries for each open state. `rc` takes the same states as before.

**Test.** `test_an_orderly_log_costs_about_its_length_on_every_transport`, `test_an_exemption_costs_no_states`.
