"""For tests of faults in workers. Lanes give the exact count of states to expect."""
import subprocess
import threading

from local_cluster import ROOT, eventually, lanes

LANES = ROOT / "examples" / "lanes.ring"
STATES = 34 ** 5  # Enough that a fast machine is still searching when the fault comes.


def workers(cluster):
    status, answer = cluster.api(0, "/api/v1/workers")
    return {worker["name"]: worker for worker in answer["workers"]} if status == 200 else {}


def start_job(cluster, size):
    """A job that is well under way, and its workers."""
    [job] = cluster.jobs("submit", *lanes(5, 34), "--workers", size, "--no-reuse")
    eventually(lambda: (cluster.call(0, f"/jobs/{job['job']}")["states"] or 0) > STATES / 10)
    return job["job"], [name for name, worker in workers(cluster).items() if job["job"] in worker["jobs"]]


def finish(cluster, job):
    [result] = cluster.jobs("wait", job)
    assert (result["verdict"], result["states"]) == ("safe", STATES), result["reason"]
    return result


def start_worker(cluster, program, *flags, file=None, **options):
    command = [program, "worker", "--cluster", file or cluster.file, "--port", "0", *flags]
    # Like Python, it ignores SIGXFSZ.
    return cluster.spawn(command, stderr=subprocess.PIPE, text=True, restore_signals=False, **options)


def await_line(worker, text):
    """Kills a worker that does not say it, so that the test fails and does not hang."""
    limit = threading.Timer(120, worker.kill)
    limit.start()
    said = any(text in line for line in worker.stderr)
    limit.cancel()
    assert said
