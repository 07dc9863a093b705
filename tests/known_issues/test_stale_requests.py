"""A false `safe` behind the one default bound that is not raised."""
from known_bugs import check, expect, known_bug

# The receiver fails only if all nine writes arrive after the sender's last reset.
RESETS = """fabric { cpu = sc; } host tx { } host rx { mem x[9]: bool; mem go: bool; }
    qp q: tx <-> rx { unplaced = 1; } qp side: tx <-> rx;
    process sender on tx { for (n in 0..8) { write(q, rx.x[n], true); reset(q); } write(side, rx.go, true); }
    process receiver on rx {
      await (go); settle(q);
      if (forall (i in 0..8) !x[i]) { assert(exists (i in 0..8) !x[i]); }
    }"""


@known_bug("verdicts-new-notices-of-a-pool")
def test_the_default_depth_does_not_cap_stale_requests(tmp_path):
    assert check(tmp_path, RESETS, "-Dfabric.depth=8")["verdict"] == "violation"
    expect(check(tmp_path, RESETS)["verdict"], right="violation", known="safe")
