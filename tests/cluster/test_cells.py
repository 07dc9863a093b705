"""Proofs that go by cells, on real workers, held against `check` by levels."""
import pytest
from local_cluster import ROOT, eventually
from worker_support import workers

PORT = 20600
PROOF = [ROOT / "bench/wide-night/shared-inbox.ring", "-DCLIENTS=2", "-DSLOTS=7", "-DMESSAGES=7"]
ANSWER = "verdict", "states", "digest", "coverage", "method"


@pytest.fixture(scope="module")
def three_workers(start_shared_cluster):
    return start_shared_cluster(3, "--worker-memory", "1G")


@pytest.fixture(scope="module")
def by_levels(three_workers):
    [result] = three_workers.jobs("check", *PROOF, "--workers=3", "--max-depth=10000")
    assert result["verdict"] == "safe" and result["depth"] is not None
    return [result[key] for key in ANSWER]


def test_a_proof_by_cells_outlives_a_worker(three_workers, by_levels):
    cluster = three_workers
    job = cluster.jobs("submit", *PROOF, "--workers=3")[0]["job"]

    def is_under_way():
        progress = cluster.call(0, f"/jobs/{job}/progress")
        assert progress["state"] != "finished"
        return progress["depth"] is None and progress["states"] > by_levels[1] / 8

    eventually(is_under_way)
    cluster.kill([name for name, worker in workers(cluster).items() if job in worker["jobs"]][-1])
    [result] = cluster.jobs("wait", job)
    assert [result[key] for key in ANSWER] == by_levels
    assert (result["depth"], result["levels"]) == (None, [])
    assert result["recoveries"] >= 1
