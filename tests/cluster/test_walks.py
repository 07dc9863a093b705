"""A worker that dies while its group walks back from a violation."""
import subprocess

from local_cluster import RINGCHECK, eventually
from worker_support import LANES, workers


def test_a_worker_killed_during_a_walk_does_not_change_the_trace(cluster, tmp_path):
    depth = 60_000  # The walk takes thousands of rounds.
    variant = [LANES, "-D", "LANES=1", "-D", f"STATES={depth + 1}", "-D", "REPEAT=1"]
    job = cluster.jobs("submit", *variant, "--workers", 2, "--no-reuse")[0]["job"]
    eventually(lambda: (cluster.call(0, f"/jobs/{job}")["depth"] or 0) >= depth, timeout_s=300)
    cluster.kill(next(name for name, worker in workers(cluster).items() if job in worker["jobs"]))
    [result] = cluster.jobs("wait", job)
    assert (result["verdict"], result["depth"], result["recoveries"]) == ("violation", depth, 1)
    cluster.run("trace", job, "--trace-out", tmp_path / "cluster.trace")
    subprocess.run([RINGCHECK, "check", *variant, "--trace-out", tmp_path / "check.trace"],
                   capture_output=True)
    assert (tmp_path / "cluster.trace").read_bytes() == (tmp_path / "check.trace").read_bytes()
