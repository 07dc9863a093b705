"""Proofs that go by stretches, on real workers."""
import pytest
from local_cluster import ROOT, eventually
from worker_support import workers

PORT = 27400
PROOF = [ROOT / "bench/coupled-night/faa-revoke.ring", "-DSLOTS=3", "-DMESSAGES=150"]
ANSWER = "verdict", "states", "digest", "depth", "levels", "coverage"


@pytest.fixture(scope="module")
def checked(three_workers):
    [result] = three_workers.jobs("check", *PROOF)
    assert (result["verdict"], result["depth"], result["levels"]) == ("safe", None, [])
    return [result[key] for key in ANSWER]


def start_on_all_workers(cluster):
    job = cluster.jobs("submit", *PROOF, "--no-reuse")[0]["job"]

    def has_spread():
        progress = cluster.call(0, f"/jobs/{job}/progress")
        assert progress["state"] != "finished"
        return (progress["workers"], progress["depth"], progress["levels"]) == (3, None, [])

    eventually(has_spread)
    return job


def test_a_long_proof_takes_the_spare_workers_and_has_no_depth(cluster, checked):
    job = start_on_all_workers(cluster)
    [result] = cluster.jobs("wait", job)
    assert [result[key] for key in ANSWER] == checked
    assert f"{result['states']:,} states, " in cluster.run("status", job).stdout
    assert cluster.call(0, f"/jobs/{job}/progress")["levels"] == []


def test_a_long_proof_outlives_a_worker(cluster, checked):
    job = start_on_all_workers(cluster)
    eventually(lambda: cluster.call(0, f"/jobs/{job}")["states"] > checked[1] / 4)
    cluster.kill(next(name for name, worker in workers(cluster).items() if job in worker["jobs"]))
    [result] = cluster.jobs("wait", job)
    assert [result[key] for key in ANSWER] == checked
    assert result["recoveries"] >= 1
