"""Proofs by induction on real workers."""
import pytest
from local_cluster import ROOT

RING = [ROOT / "bench/failover-ring.ring", "-DSLOTS=128", "-DDEPTH=256", "-DMESSAGES=any"]
ANSWER = "verdict", "method", "induction", "coverage", "caveats", "length", "collision_probability"


@pytest.fixture
def cluster(start_cluster, monkeypatch):
    monkeypatch.setenv("RINGCHECK_INDUCTION", "1")
    return start_cluster(2, "--worker-memory", "1G")


def test_the_result_is_that_of_check(cluster):
    [result] = cluster.jobs("submit", *RING, "--wait")
    [local] = cluster.jobs("check", *RING, "--workers=1")
    assert (result["verdict"], result["method"]) == ("safe", "induction")
    assert [result[key] for key in ANSWER] == [local[key] for key in ANSWER]
    assert "by induction" in " ".join(cluster.run("status", result["job"]).stdout.split())
    assert cluster.jobs("submit", *RING, "--wait")[0]["reused_from"] == result["job"]
