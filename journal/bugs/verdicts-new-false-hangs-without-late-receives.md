# Hangs whose way out needs a late receive, or a deeper store buffer, are called stuck

State: fixed

Found by a tester of [the fix for such hangs](verdicts-new-way-out-across-a-receive.md) (a model). All are false violations, of rings that need a reordering in order to get on.

| how it shows | cause | state |
|---|---|---|
| With two receives, that fix's ring was still stuck. | Late receives filled the default store buffer. | Fixed: `stores` is raised there as anywhere. `test_a_load_that_passes_a_store_across_a_receive_is_a_way_out[-DN=2]` |
| `replay -D` said `violates` of that ring, which `check` calls `safe`. | `replay` did not ask whether the hang waits at a receive. | Fixed: it tries again with late receives. My first fix left it undecided, which called a true hang `harmless`, as its tester (a model) found. `test_replay_finds_a_hang_that_late_receives_do_not_end` and `test_replay_on_a_safe_variant_finds_no_hang_that_late_receives_end` |
| Under `cpu = arm`, a loop that ends only if a send misses a late receive is stuck. 0.3.0 says so too. | A later store passes that receive, so the first round has no wait that would show the need. | Fixed: a hang is searched again with late receives wherever a notice could miss one. `test_a_missed_late_receive_is_a_way_out_on_arm` |
| A loop that ends only if a load passes over two stores is stuck. 0.3.0 says so too. | `stores` is raised only after a `safe`. | Fixed, for `unplaced` too: [the replay gives the hang more room](../default-bounds.md). `test_a_default_bound_makes_no_hang` |

**Cost.** A true hang on Arm, beside a pool that can refuse, takes a second search with late receives.
