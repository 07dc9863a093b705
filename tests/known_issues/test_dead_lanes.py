"""Aborts beside a dead lane, of which the code does not tell whether they end that lane's work."""
from known_bugs import check, expect, known_bug

LANES = """fabric { link_failures = 1; } host tx { } host rx { }
    qp good: tx <-> rx { reliable = true; } qp weak: tx <-> rx { path = 1; }
    service both on tx {
      var dead: bool; var n: mod 3;
      loop { choose { when (true) { flush(good); poll(good); progress(first); } %s } }
    }"""


@known_bug("verdicts-new-abort-beside-a-dead-lane-goes-by-the-code")
def test_a_probe_that_keeps_a_count_rescues_no_dead_lane(tmp_path):
    arms = """when (!dead) { flush(weak); dead = poll(weak) != OK; if (!dead) { progress(second); } }
        when (true) { flush(weak); if (poll(weak) != OK) { abort; } n += 1; }"""
    expect(check(tmp_path, LANES % arms)["verdict"], right="violation", known="safe")


@known_bug("verdicts-new-abort-beside-a-dead-lane-goes-by-the-code")
def test_a_lane_may_abort_at_its_third_failed_turn(tmp_path):
    arm = """when (true) {
        flush(weak);
        if (poll(weak) == OK) { n = 0; progress(second); } else if (n == 2) { abort; } else { n += 1; } }"""
    expect(check(tmp_path, LANES % arm)["verdict"], right="safe", known="violation")
