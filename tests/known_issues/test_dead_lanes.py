"""Aborts beside a lane that another thread drops, so that their own thread's states do not show it dead."""
from known_bugs import check, expect, known_bug

LANES = """fabric { link_failures = 1; cpu = sc; } host tx { mem lost: bool; mem dead: bool; } host rx { }
    qp good: tx <-> rx { reliable = true; } qp weak: tx <-> rx { path = 1; }
    service manager on tx { loop { await (lost != dead); dead = lost; } }
    service both on tx {
      var probing: bool;
      loop { choose {
        when (true) { flush(good); poll(good); progress(first); }
        when (!dead && !probing) {
          flush(weak); if (poll(weak) == OK) { progress(second); } else { lost = true; } }
        %s
      } }
    }"""


@known_bug("verdicts-new-abort-beside-a-dead-lane-goes-by-the-code")
def test_a_probe_that_is_polled_in_a_later_turn_rescues_no_dead_lane(tmp_path):
    arms = """when (!probing) { flush(weak); probing = true; }
        when (probing) { if (poll(weak) != OK) { abort; } probing = false; }"""
    expect(check(tmp_path, LANES % arms)["verdict"], right="violation", known="safe")


@known_bug("verdicts-new-abort-beside-a-dead-lane-goes-by-the-code")
def test_a_retry_may_ask_another_thread_to_bring_the_lane_back(tmp_path):
    arm = "when (dead) { flush(weak); if (poll(weak) != OK) { abort; } lost = false; }"
    expect(check(tmp_path, LANES % arm)["verdict"], right="safe", known="violation")
