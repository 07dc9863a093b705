"""No failure of a worker's machine becomes a job's result."""
import contextlib
import ctypes
import os
import signal
import subprocess
import threading
from pathlib import Path

import pytest
from local_cluster import RINGCHECK, ROOT, eventually, litmus_job

# Its one violation is at the far end of some millions of states.
LATE_BUG = """fabric { stores = 2; }
host h { mem a: 0..39; mem b: 0..39; mem c: 0..39; }
process p on h { while (a < 39) { a = a + 1; } }
process q on h { while (b < 39) { b = b + 1; } }
process r on h { while (c < 39) { c = c + 1; } }
invariant h.a + h.b + h.c < 117;
"""
# A default store buffer fills only at the far end, and only a second search has the room for its violation.
TWO_SEARCHES = """fabric { }
host h { mem n[3]: 0..39; mem go: bool; mem x[5]: 0..1; mem y: 0..1; mem seen[2]: 0..1; }
process count[i in 3] on h { while (n[i] < 39) { n[i] = n[i] + 1; mfence; } }
process starter on h { for (i in 0..2) { await (n[i] == 39); } go = true; }
process p on h { await (go); for (i in 0..4) { x[i] = 1; } seen[0] = y; }
process q on h { await (go); y = 1; mfence; seen[1] = x[0]; }
final h.seen[0] + h.seen[1] > 0;
"""
WIDE = """fabric { }
host h { }
stream s[6]: 19;
process p[i in 6] on h { for (m in 1..19) { deliver(s[i], m); } }
"""
# 300,000 literal steps.
LONG_RUN = """fabric { }
host a { }
host b { mem words[50]: bool; }
qp link: a <-> b { placement = word; }
process p on a {
  for (n in 1..2000) { write(link, b.words[0], {1 for i in 0..49}); poll(link); }
  assert(false);
}
"""


def workers(cluster):
    return {worker["name"]: worker for worker in cluster.call(0, "/workers")["workers"]}


@contextlib.contextmanager
def losing_children(pid):
    """Kills each child of the process at once, as a machine does that is short of memory."""
    over = threading.Event()

    def hunt():
        while not over.wait(0.001):
            with contextlib.suppress(OSError):
                for listing in Path(f"/proc/{pid}/task").glob("*/children"):
                    for child in listing.read_text().split():
                        os.kill(int(child), signal.SIGKILL)

    thread = threading.Thread(target=hunt)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def start_worker(cluster, name, *flags, **options):
    command = [RINGCHECK, "worker", "--cluster", cluster.file, "--port", "0", "--name", name,
               "--dir", cluster.dir / f"worker-{name}", *flags]
    with open(cluster.dir / "logs" / f"{name}.log", "w") as log:
        cluster.spawn(command, stderr=log, **options)
    eventually(lambda: workers(cluster).get(name, {}).get("state") in ("idle", "busy"))


def start_frail_worker(cluster, folder):
    """Once it has begun a search, none of its children can start.

    A process of its own sees to that, since the search would not wait for a test that is held up.
    """
    start_worker(cluster, "frail", "--memory", "1G", env={**os.environ, "LD_LIBRARY_PATH": str(folder)})
    script = 'grep -q begins <(tail -n +1 -s 0.02 --pid $$ -f "$0") && : >"$1"'
    cluster.spawn(["bash", "-c", script, cluster.dir / "logs" / "frail.log", folder / "libc.so.6"])


def ignore_sigchld():
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)


def test_a_worker_that_loses_its_children_ends_no_job(start_cluster):
    cluster = start_cluster(3, "--worker-memory", "1G")
    with losing_children(cluster.nodes()["worker-0"]["pid"]):
        jobs = cluster.submit(0, *(litmus_job(note=number) for number in range(60)))
        results = cluster.jobs("wait", *(job["job"] for job in jobs))
        assert [result["verdict"] for result in results] == ["violation"] * 60
        assert "worker-0 is sick" in "".join(log.read_text() for log in cluster.dir.glob("logs/coord*"))
    eventually(lambda: workers(cluster)["worker-0"]["state"] == "idle")


def forbid_new_code():
    """As MemoryDenyWriteExecute does, from Linux 6.3 on."""
    pr_set_mdwe, refuse_exec_gain = 65, 1
    if ctypes.CDLL(None).prctl(pr_set_mdwe, refuse_exec_gain, 0, 0, 0) != 0:
        raise OSError


def test_a_worker_that_may_not_run_new_code_is_sick_and_ends_no_job(start_cluster):
    cluster = start_cluster(0)
    try:
        start_worker(cluster, "hardened", "--memory", "1G", preexec_fn=forbid_new_code)
    except subprocess.SubprocessError:
        pytest.skip("this kernel cannot forbid it")
    [job] = cluster.submit(0, litmus_job())
    eventually(lambda: workers(cluster)["hardened"]["state"] == "sick")
    assert "may not make memory executable" in workers(cluster)["hardened"]["reason"]
    start_worker(cluster, "sound", "--memory", "1G")
    [result] = cluster.jobs("wait", job["job"])
    assert result["verdict"] == "violation"


def test_a_violation_outlasts_a_worker_that_cannot_replay_it(start_cluster, tmp_path):
    cluster = start_cluster(0)
    start_frail_worker(cluster, tmp_path)
    (tmp_path / "late.ring").write_text(LATE_BUG)
    [job] = cluster.jobs("submit", tmp_path / "late.ring", "--exhaustive")
    eventually(lambda: workers(cluster)["frail"]["state"] == "sick", 300)
    assert "ended with status 127" in workers(cluster)["frail"]["reason"]
    assert "frail is sick: compiling" in cluster.run("status").stderr
    assert cluster.call(0, f"/jobs/{job['job']}")["verdict"] is None
    start_worker(cluster, "sound", "--memory", "1G")
    [result] = cluster.jobs("wait", job["job"])
    assert (result["verdict"], result["violation"]["minimal"]) == ("violation", True)
    assert "begins" not in (cluster.dir / "logs" / "sound.log").read_text()


def test_a_violation_outlasts_a_worker_that_falls_sick_between_two_searches(start_cluster, tmp_path):
    cluster = start_cluster(0)
    start_frail_worker(cluster, tmp_path)
    (tmp_path / "late.ring").write_text(TWO_SEARCHES)
    [job] = cluster.jobs("submit", tmp_path / "late.ring", "--exhaustive")
    eventually(lambda: workers(cluster)["frail"]["state"] == "sick", 300)
    assert cluster.call(0, f"/jobs/{job['job']}")["verdict"] is None
    start_worker(cluster, "sound", "--memory", "1G")
    [result] = cluster.jobs("wait", job["job"])
    assert (result["verdict"], result["violation"]["minimal"]) == ("violation", True)
    assert "begins" in (cluster.dir / "logs" / "sound.log").read_text()


def test_a_profile_outlasts_a_worker_that_cannot_take_it(start_cluster, tmp_path):
    cluster = start_cluster(0)
    start_frail_worker(cluster, tmp_path)
    (tmp_path / "wide.ring").write_text(WIDE)
    [job] = cluster.jobs("submit", tmp_path / "wide.ring", "--exhaustive", "--max-states", "20000000")
    eventually(lambda: workers(cluster)["frail"]["state"] == "sick", 300)
    start_worker(cluster, "sound", "--memory", "1G")
    [result] = cluster.jobs("wait", job["job"])
    assert "passed its limit" in result["reason"] and result["profile"]["sources"]
    assert "begins" not in (cluster.dir / "logs" / "sound.log").read_text()


def test_a_long_trace_replays_on_the_smallest_worker(start_cluster, tmp_path):
    cluster = start_cluster(0)
    start_worker(cluster, "least", "--memory", "256M")
    (tmp_path / "long.ring").write_text(LONG_RUN)
    [result] = cluster.jobs("submit", tmp_path / "long.ring", "--exhaustive", "--wait")
    assert (result["verdict"], result["has_trace"]) == ("violation", True), result["reason"]


def test_a_worker_says_that_it_was_stopped(start_cluster):
    cluster = start_cluster(0)
    start_worker(cluster, "orderly")
    cluster.children[-1].terminate()
    assert cluster.children[-1].wait() == 0
    eventually(lambda: any("orderly is lost: it was stopped" in log.read_text()
                           for log in cluster.dir.glob("logs/coord*")))


@pytest.mark.parametrize("where", ["check", "worker"])
def test_an_ignored_sigchld_does_not_matter(start_cluster, where):
    variant = ROOT / "tests" / "litmus" / "replayed-atomic-runs-twice.ring"
    if where == "check":
        done = subprocess.run([RINGCHECK, "check", variant], preexec_fn=ignore_sigchld, capture_output=True)
    else:
        cluster = start_cluster(0)
        start_worker(cluster, "heir", preexec_fn=ignore_sigchld)
        done = cluster.run("submit", variant, "--wait")
    assert done.returncode == 1, done.stdout


def test_a_worker_does_not_take_memory_for_its_disk(start_cluster):
    done = start_cluster(0).run("worker", "--port", 0, "--dir", "/dev/shm/no/worker", timeout_s=30)
    assert done.returncode == 2 and "is kept in memory" in done.stderr
