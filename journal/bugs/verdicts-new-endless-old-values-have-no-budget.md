# Old values that pile up for ever get a search without a budget

State: fixed

Found by the author of [dated answers](verdicts-new-dependent-test-is-early.md), and traced by a tester (both models).

A loop tests `q[i]` under `cpu = arm` while another thread changes `i` for ever. It had not ended after 5 million states.

**Cause.** The runs that ask whether a bound is endless only tried to fill store buffers. `stores` also bounds a word's old values, so the plan took it for finite, and doubled it towards 255 with no budget. Dates only made those searches larger.

**Fix.** Under `arm`, a third of the runs hold back the threads that have old values. The loop is `incomplete` after 3 seconds, at `stores = 16` with 251,677 states. With `stores = 4` stated it is `safe` in 7,896.

**Test.** `test_old_values_that_pile_up_for_ever_are_known_to_be_endless` in tests/cli/test_first_wait.py.
