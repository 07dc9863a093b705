"""A proof by cells that outgrows its workers' memory."""
from local_cluster import ROOT, eventually
from worker_support import workers

PROOF = [ROOT / "bench/wide-night/shared-inbox.ring", "-DCLIENTS=2", "-DSLOTS=7", "-DMESSAGES=8"]
ANSWER = "verdict", "states", "digest", "coverage", "method"


def test_it_goes_on_by_cells_and_outlives_a_worker(start_cluster):
    cluster = start_cluster(3, "--worker-memory", "256M")
    [checked] = cluster.jobs("check", *PROOF, "--workers=3")
    job = cluster.jobs("submit", *PROOF, "--workers=3")[0]["job"]
    eventually(lambda: cluster.call(0, f"/jobs/{job}/progress")["states"] > checked["states"] / 2)
    cluster.kill([name for name, worker in workers(cluster).items() if job in worker["jobs"]][-1])
    [result] = cluster.jobs("wait", job)
    assert [result[key] for key in ANSWER] == [checked[key] for key in ANSWER]
    assert result["recoveries"] >= 1
    assert cluster.call(0, "/workers")["failed_checks"] == []
    logs = "".join(log.read_text() for log in cluster.dir.glob("**/*.log"))
    assert " states by cells, " in logs and " by levels" not in logs
