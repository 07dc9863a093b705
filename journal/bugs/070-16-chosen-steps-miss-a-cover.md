# `--reference` called a reachable cover unreached

State: fixed

**Found by** a tester of the fabric (a model).

**How it showed.** Under the options that choose the steps, a cover that only the round with late receives reaches was "never reached". 0.6.0 has it too.

**Cause.** The chosen engine's first round replaced the last one, with its coverage.

**Fix.** The statements and covers that the last round reached are added to it.

**Cost.** None.

**Tests.** `test_chosen_steps_report_what_only_a_later_round_covers`.
