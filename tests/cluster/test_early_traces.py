"""The trace that random runs save while a job's search goes on."""
import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness.processes import children
from local_cluster import COORDINATORS, RINGCHECK, ROOT, eventually

RING = ROOT / "bench" / "failover-ring.ring"
# Its search takes far longer than any test.
DEEP = [RING, "-DSETTLE=0", "-DSLOTS=64", "-DDEPTH=64", "-DMESSAGES=200"]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(3, "--worker-memory", "512M")


def test_a_limit_gives_the_violation_of_check_on_any_group(cluster, tmp_path):
    limited = [*DEEP, "--max-states", 300_000]
    # It takes a minute of the processor, and has taken 200 s beside the other tests.
    done = cluster.run("check", *limited, "--workers", 1, "--trace-out", tmp_path / "check", timeout_s=900)
    assert done.returncode == 1
    for workers in 1, 3:
        [job] = cluster.jobs("submit", *limited, "--workers", workers, "--no-reuse", "--wait")
        assert (job["verdict"], job["violation"]["minimal"]) == ("violation", False)
        assert "limit" in job["reason"]
        cluster.run("trace", job["job"], "--trace-out", tmp_path / "job")
        assert (tmp_path / "job").read_bytes() == (tmp_path / "check").read_bytes()
    [job] = cluster.jobs("submit", *limited, "--exhaustive", "--wait")
    assert (job["verdict"], job["has_trace"]) == ("incomplete", False)


def test_limits_on_time_end_a_job_whose_result_is_then_not_reused(cluster):
    for _ in range(2):
        [job] = cluster.jobs("submit", *DEEP, "--trace", "first", "--wait")
        assert (job["verdict"], job["cause"], job["reused_from"]) == ("violation", "first_trace", None)
        assert job["violation"]["minimal"] is False
    [job] = cluster.jobs("submit", *DEEP, "--exhaustive", "--max-time", "1s", "--wait")
    assert (job["verdict"], job["cause"]) == ("incomplete", "max_time")


def test_no_result_of_a_job_that_may_settle_for_a_short_trace_is_reused_for_the_shortest(cluster):
    limited = [*DEEP, "--max-states", 1000]
    jobs = [cluster.jobs("submit", *limited, *trace, "--wait")[0]
            for trace in ([], ["--trace=shortest"], ["--trace=short"], ["--trace=shortest"])]
    assert [job["reused_from"] for job in jobs] == [None, None, jobs[0]["job"], jobs[1]["job"]]
    options = [cluster.call(0, f"/jobs/{job['job']}/options") for job in jobs[:2]]
    assert [each["trace"] for each in options] == ["short", "shortest"]


def test_a_worker_hunts_as_check_does(cluster, tmp_path):
    real = [ROOT / "bench/deep-bugs/standby-replay.ring", "-DSLOTS=128", "-DWINDOW=128", "-DMESSAGES=400",
            "-DFAULTS=2", "-DBUG=TWO_FULL", "--trace", "first"]
    assert cluster.run("check", *real, "--trace-out", tmp_path / "check").returncode == 1
    [job] = cluster.jobs("submit", *real, "--wait")
    cluster.run("trace", job["job"], "--trace-out", tmp_path / "job")
    assert (tmp_path / "job").read_bytes() == (tmp_path / "check").read_bytes()


def test_a_variant_with_a_watchdog_gets_an_early_trace_too(cluster, tmp_path):
    watched = tmp_path / "watched.ring"
    watched.write_text(RING.read_text() + """may_abort faults > 0;
        service watchdog on tx { await (failed(link[1])); abort; }""")
    [job] = cluster.jobs("submit", watched, *DEEP[1:], "--workers", 1)
    eventually(lambda: cluster.call(0, f"/jobs/{job['job']}")["has_trace"])
    cluster.run("cancel", job["job"])
    assert cluster.jobs("wait", job["job"])[0]["verdict"] == "violation"


@pytest.fixture
def late_bug(tmp_path):
    """Its first search has no budget and no parts, so it goes on beside the replay."""
    (tmp_path / "late.ring").write_text("""fabric { cpu = sc; } host h { mem at[8]: 0..200; }
        stream s[8]: 200;
        process lane[i in 8] on h {
          for (m in 1..200) {
            deliver(s[i], i + 200 == m ? 1 : m); at[i] = m; await (at[(i + 1) % 8] + 9 > m);
          }
        }""")
    return [tmp_path / "late.ring", "--max-depth=100000", "--workers=1"]


def hold_replay(parents, is_too_late):
    """Stops the first child that replays, which its request's first byte tells."""
    def stop_one():
        for parent in parents:
            for child in children(parent):
                with contextlib.suppress(OSError):
                    if Path(f"/proc/{child}/fd/0").read_bytes().startswith(b"%d\n\1" % parent):
                        os.kill(child, signal.SIGSTOP)
                        return child
        return None

    eventually(lambda: any(stop_one() for _ in range(200)) or is_too_late())


def test_a_cancel_replays_what_random_runs_have_found(cluster, late_bug):
    workers = [node["pid"] for name, node in cluster.nodes().items() if name.startswith("worker")]
    [job] = cluster.jobs("submit", *late_bug)
    hold_replay(workers, lambda: cluster.call(0, f"/jobs/{job['job']}")["has_trace"])
    cluster.run("cancel", job["job"])
    assert cluster.jobs("wait", job["job"])[0]["verdict"] == "violation"


def test_so_does_a_limit_of_check(late_bug):
    command = [RINGCHECK, "check", *late_bug, "--max-time=3s", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as check:
        hold_replay([check.pid], lambda: check.poll() is not None)
        assert json.loads(check.communicate()[0])["verdict"] == "violation"


def test_a_running_job_shows_a_trace_that_outlasts_all_workers_the_scheduler_and_a_cancel(cluster, tmp_path):
    [job] = cluster.jobs("submit", *DEEP, "--workers", 1)
    route = f"/jobs/{job['job']}"
    eventually(lambda: cluster.call(0, route)["has_trace"])
    running = cluster.call(1, route)
    assert (running["verdict"], running["violation"]["minimal"]) == (None, False)
    shown = cluster.run("status", job["job"])
    assert shown.returncode == 0 and "the search goes on" in shown.stdout and "Trace of" in shown.stdout
    assert f"violation ({running['violation']['kind']})" in cluster.run("status").stdout
    cluster.run("trace", job["job"], "--trace-out", tmp_path / "early")
    assert cluster.exchange(2, f"/api/v1{route}/trace.html")[0].status == 200
    assert cluster.run("replay", tmp_path / "early").returncode == 1

    leader = cluster.await_ready()
    cluster.kill(leader, *[name for name in cluster.nodes() if name.startswith("worker")])
    other = cluster.await_ready(*[index for index in COORDINATORS if index != leader])
    cluster.call(other, "/cancel", {"jobs": [job["job"]]})
    eventually(lambda: cluster.call(other, route)["state"] == "finished")
    ended = cluster.call(other, route)
    assert (ended["verdict"], ended["violation"]["minimal"]) == ("violation", False)
    assert "cancel" in ended["reason"] and ended["violation"]["depth"] <= running["violation"]["depth"]
    cluster.run("trace", job["job"], "--trace-out", tmp_path / "late")
    assert cluster.run("replay", tmp_path / "late").returncode == 1
    [again] = cluster.jobs("submit", *DEEP, "--workers", 1)
    assert again["reused_from"] is None and again["verdict"] is None
