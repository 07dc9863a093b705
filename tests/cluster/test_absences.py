"""A short absence costs no search, though a job in a calm fleet has no checkpoint.

The pause is within a second of the scheduler's patience, so scripts/test runs this alone.
"""
import signal
import time

from local_cluster import eventually, lanes


def test_half_of_a_group_is_paused_for_twelve_seconds(start_cluster):
    cluster = start_cluster(5, "--worker-memory", "512M")
    eventually(lambda: len(cluster.call(0, "/workers")["workers"]) == 5)
    # Four fast workers need seconds for it, which is many times the delay of a report.
    [job] = cluster.jobs("submit", *lanes(5, 42), "--workers", 4)
    path = f"/jobs/{job['job']}"
    eventually(lambda: (cluster.call(0, path)["states"] or 0) > 42 ** 5 / 30)
    group = [worker["name"] for worker in cluster.call(0, "/workers")["workers"] if worker["jobs"]]
    until = time.monotonic() + 12
    try:
        for name in group[:2]:
            cluster.signal(name, signal.SIGSTOP)
        eventually(lambda: "has gone silent" in (cluster.call(0, path)["waiting"] or ""))
        time.sleep(max(until - time.monotonic(), 0))
    finally:
        for name in group[:2]:
            cluster.signal(name, signal.SIGCONT)
    [result] = cluster.jobs("wait", job["job"])
    assert (result["verdict"], result["states"], result["recoveries"]) == ("safe", 42 ** 5, 0)
