"""Optional probes that have the text of an attempt."""
import pytest
from known_bugs import check, expect, known_bug

LANES = """fabric { link_failures = 1; } host tx { } host rx { }
    qp q[i in 2]: tx <-> rx { reliable = i == 0; path = i; }
    service both on tx {
      var dead: bool;
      loop { choose {
        when (true) { %s flush(q[0]); poll(q[0]); progress(first); }
        when (!dead) { flush(q[1]); dead = poll(q[1]) != OK; if (!dead) { progress(second); } }
        %s
      } }
    }"""


@known_bug("verdicts-new-probe-with-the-text-of-an-attempt")
@pytest.mark.parametrize("probe", [
    ("var k: 0..1 = any(0, 1); flush(q[k]); if (poll(q[k]) != OK) { abort; }", ""),
    ("", "when (dead) { flush(q[1]); if (poll(q[1]) != OK) { abort; } await (!dead); progress(second); }"),
], ids=["computed-index", "endless-wait"])
def test_an_optional_probe_rescues_no_dead_lane(tmp_path, probe):
    expect(check(tmp_path, LANES % probe)["verdict"], right="violation", known="safe")
