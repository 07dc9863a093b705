"""Long proofs, on real workers."""
import re

import pytest
from local_cluster import ROOT, eventually, of_fixed_length
from worker_support import workers

RING = [ROOT / "bench/coupled-night/faa-revoke.ring", "-DSLOTS=3"]
STATES = 4_000_000  # Enough that a fast machine is still searching when the fault comes.
ANSWER = "verdict", "states", "digest", "depth", "levels", "coverage", "method"


@pytest.fixture(scope="module")
def proof(three_workers):
    [short] = three_workers.jobs("check", *RING, "-DMESSAGES=30")
    return [*RING, f"-DMESSAGES={30 * STATES // short['states']}"]


@pytest.fixture(scope="module")
def checked(three_workers, proof):
    [result] = three_workers.jobs("check", *proof)
    assert [result[key] for key in ("verdict", "method", "depth", "levels")] == ["safe", "proof", None, []]
    return [result[key] for key in ANSWER]


def start_on_all_workers(cluster, proof):
    job = cluster.jobs("submit", *proof, "--no-reuse")[0]["job"]

    def has_spread():
        # The random runs before the proof have no depth either, and on a slow machine they spread too.
        # Until the proof has states, the view is still theirs.
        purpose = cluster.call(0, f"/jobs/{job}")["purpose"] or ""
        progress = cluster.call(0, f"/jobs/{job}/progress")
        assert progress["state"] != "finished"
        return (re.search("to try a proof(?! by induction| for all lengths)", purpose) and progress["states"]
                and (progress["workers"], progress["depth"], progress["levels"]) == (3, None, []))

    eventually(has_spread)
    return job


def test_a_long_proof_takes_the_spare_workers_and_has_no_depth(cluster, proof, checked):
    job = start_on_all_workers(cluster, proof)
    [result] = cluster.jobs("wait", job)
    assert [result[key] for key in ANSWER] == checked
    assert f"{result['states']:,} states, " in cluster.run("status", job).stdout
    assert cluster.call(0, f"/jobs/{job}/progress")["levels"] == []


def test_one_that_is_cancelled_says_that_it_was_in_a_proof(cluster, tmp_path):
    ring = of_fixed_length(RING[0], tmp_path), *RING[1:], "-DMESSAGES=1000000"
    job = start_on_all_workers(cluster, ring)
    cluster.run("cancel", job)
    [result] = cluster.jobs("wait", job)
    assert (result["verdict"], result["method"]) == ("incomplete", "proof")
    assert "It ended during a proof" in " ".join(cluster.run("status", job).stdout.split())


def test_a_long_proof_outlives_a_worker(cluster, proof, checked):
    job = start_on_all_workers(cluster, proof)
    eventually(lambda: cluster.call(0, f"/jobs/{job}")["states"] > checked[1] / 4)
    cluster.kill(next(name for name, worker in workers(cluster).items() if job in worker["jobs"]))
    [result] = cluster.jobs("wait", job)
    assert [result[key] for key in ANSWER] == checked
    assert result["recoveries"] >= 1
