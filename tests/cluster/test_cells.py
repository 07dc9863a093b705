"""Proofs that go by cells, on real workers."""
import pytest
from local_cluster import RINGCHECK, ROOT, eventually
from worker_support import start_worker, workers

INBOX = [ROOT / "bench/wide-night/shared-inbox.ring", "-DCLIENTS=2"]
PROOF = [*INBOX, "-DSLOTS=7", "-DMESSAGES=7"]
ANSWER = "verdict", "states", "digest", "coverage", "method"


@pytest.fixture(scope="module")
def three_workers(start_shared_cluster):
    return start_shared_cluster(3, "--worker-memory", "1G")


def answer_of(result):
    return [result[key] for key in ANSWER]


@pytest.fixture(scope="module")
def calm(three_workers):
    [result] = three_workers.jobs("check", *PROOF, "--workers=3")
    assert (result["verdict"], result["method"]) == ("safe", "proof")
    return result


def await_states(cluster, job, states):
    def is_under_way():
        progress = cluster.call(0, f"/jobs/{job}/progress")
        assert progress["state"] != "finished"
        return progress["depth"] is None and progress["states"] > states

    eventually(is_under_way)


def test_cells_give_the_answer_of_levels(three_workers):
    """Below a low limit, a proof is made in order."""
    proof = [*INBOX, "-DSLOTS=6", "-DMESSAGES=6", "--workers=3"]
    [by_cells] = three_workers.jobs("submit", *proof)
    [by_levels] = three_workers.jobs("check", *proof, "--max-states=1999999")
    [by_cells] = three_workers.jobs("wait", by_cells["job"])
    assert by_cells["depth"] is None and by_levels["depth"] is not None
    assert answer_of(by_cells) == answer_of(by_levels)


def test_a_proof_by_cells_outlives_a_worker(three_workers, calm):
    cluster = three_workers
    job = cluster.jobs("submit", *PROOF, "--workers=3", "--no-reuse")[0]["job"]
    await_states(cluster, job, calm["states"] / 8)
    cluster.kill([name for name, worker in workers(cluster).items() if job in worker["jobs"]][-1])
    [result] = cluster.jobs("wait", job)
    assert answer_of(result) == answer_of(calm)
    assert (result["depth"], result["levels"]) == (None, [])
    assert result["recoveries"] >= 1
    assert cluster.call(0, "/workers")["failed_checks"] == []


def test_a_proof_goes_on_from_its_checkpoint_after_every_worker_is_killed(start_cluster, calm, tmp_path):
    cluster = start_cluster(0, port_offset=40)

    def start_both():
        return [start_worker(cluster, RINGCHECK, "--dir", tmp_path / name, "--name", name, "--memory", "1G",
                             "--lifetime", "1") for name in "ab"]

    first = start_both()
    eventually(lambda: len(workers(cluster)) == 2)
    job = cluster.jobs("submit", *PROOF, "--workers=2")[0]["job"]
    eventually(lambda: all(any((tmp_path / name).glob("logs/*/image-*")) for name in "ab"))
    await_states(cluster, job, calm["states"] / 2)
    for worker in first:
        worker.kill()
    for worker in first:
        worker.wait()
    second = start_both()
    [result] = cluster.jobs("wait", job)
    assert answer_of(result) == answer_of(calm)
    for worker in second:
        worker.kill()
    assert any("takes up a checkpoint of its cells" in worker.stderr.read() for worker in second)
