# In an upgrade, no worker vouched for an upgraded coordinator

State: partly fixed; the rest: open

Found by a tester of the operator's tools (a model). With the coordinators upgraded and the workers not, one coordinator away and a later crash of another stopped the cluster until `rejoin`. Nothing was lost.

**Cause.** A worker speaks only to coordinators of its own build, so an upgraded one had no panel.

**Fix.** The steps of an upgrade now restart a few workers first. A panel needs only one, and each coordinator then has workers of its own build throughout.

**Option not taken.** The tester proposed to hear workers of another build. But those of 0.4.0 and 0.5.0 drop every frame from another build. They would never learn that a tether has ended, and they testify only in answer to that news.

**Cost.** Those workers search nothing until the upgrade is done.

**Left.** An upgrade in the old order still has the gap.

**Test.** `test_a_worker_of_another_build_vouches_for_a_coordinator` is expected to fail. The fix has none, since only the manual changed. The tester's script, with one of three workers restarted first, took jobs again with no operator.
