"""Workers that die, pause, drain or do not belong."""
import json
import os
import signal
import socket
import time
from pathlib import Path

import pytest
from local_cluster import COORDINATORS, RINGCHECK, eventually, is_alive
from ports import first_port_of
from worker_support import LANES, await_line, finish, start_job, start_worker, workers

PORT = first_port_of(__file__)


@pytest.mark.parametrize("size, victim", [(2, 0), (2, 1), (1, 0)])
def test_a_killed_worker_is_replaced(cluster, size, victim):
    job, group = start_job(cluster, size)
    cluster.kill(group[victim])
    assert finish(cluster, job)["recoveries"] >= 1


def test_a_paused_worker_is_replaced_and_comes_back(cluster):
    job, group = start_job(cluster, 2)
    cluster.signal(group[0], signal.SIGSTOP)
    try:
        eventually(lambda: job not in workers(cluster)[group[0]]["jobs"])
    finally:
        cluster.signal(group[0], signal.SIGCONT)
    finish(cluster, job)
    eventually(lambda: workers(cluster)[group[0]]["state"] == "idle")


def test_a_drained_worker_can_be_stopped_at_no_cost(cluster):
    job, [name] = start_job(cluster, 1)
    assert cluster.run("drain", name, "--wait").stdout == f"{name} is drained\n"
    cluster.kill(name)
    assert finish(cluster, job)["recoveries"] == 0
    assert cluster.run("drain", name, "--undo").returncode == 0
    assert cluster.run("drain", "nobody").returncode == 2


def test_a_count_does_not_fall_while_its_job_moves(cluster):
    job, [name] = start_job(cluster, 1)
    assert cluster.run("drain", name).returncode == 0
    counts = []
    while (status := cluster.call(0, f"/jobs/{job}"))["verdict"] is None:
        counts.append(status["states"])
        time.sleep(0.01)
    assert cluster.run("drain", name, "--undo").returncode == 0
    assert counts == sorted(counts)


def test_an_acknowledged_drain_or_undo_outlasts_the_coordinators(cluster):
    for flags, state in [([], "drained"), (["--undo"], "idle")]:
        assert cluster.run("drain", "worker-1", *flags).returncode == 0
        cluster.kill(*COORDINATORS)
        cluster.up("--workers", 3, "--worker-memory", "1G")
        eventually(lambda: workers(cluster).get("worker-1", {}).get("state") == state)


def test_a_search_goes_on_without_coordinators(cluster):
    job, _ = start_job(cluster, 2)
    cluster.kill(*COORDINATORS)
    cluster.up("--workers", 3, "--worker-memory", "1G")
    assert finish(cluster, job)["recoveries"] == 0


def test_a_crash_inside_a_job_restarts_the_worker_in_place(cluster):
    job, [name] = start_job(cluster, 1)
    pid = cluster.nodes()[name]["pid"]
    log = cluster.dir / "logs" / f"{name}.log"
    cluster.signal(name, signal.SIGSEGV)
    # The signal may land between two steps of the search, and is then no job's fault.
    eventually(lambda: "a job crashed this worker" in log.read_text() or not is_alive(pid))
    assert finish(cluster, job)["recoveries"] >= 1
    assert is_alive(pid) == ("a job crashed this worker" in log.read_text())


def test_a_running_worker_follows_coordinators_to_new_addresses(cluster, tmp_path):
    listing = {**json.loads(cluster.file.read_text()), "credentials": str(cluster.dir / "credentials")}
    file = tmp_path / "cluster.json"
    old = [{**address, "worker_port": PORT + 60} for address in listing["coordinators"]]
    file.write_text(json.dumps({**listing, "coordinators": old}))
    worker = start_worker(cluster, RINGCHECK, "--dir", tmp_path / "dir", "--name", "late", file=file)
    await_line(worker, f"coordinator 127.0.0.1:{PORT + 60}")
    file.write_text(json.dumps(listing))
    eventually(lambda: workers(cluster).get("late", {}).get("state") == "idle")
    worker.kill()
    eventually(lambda: workers(cluster).get("late", {}).get("state") != "idle")


def test_a_scheduler_that_no_worker_reaches_is_replaced(start_cluster, tmp_path):
    small = start_cluster(0, port_offset=20)
    eventually(lambda: small.call(0, "/cluster")["leader"] is not None)
    listing = {**json.loads(small.file.read_text()), "credentials": str(small.dir / "credentials")}
    listing["coordinators"][small.call(0, "/cluster")["leader"]]["worker_port"] = PORT + 60
    file = tmp_path / "cluster.json"
    file.write_text(json.dumps(listing))
    start_worker(small, RINGCHECK, "--dir", tmp_path / "dir", "--name", "cut", file=file)
    eventually(lambda: workers(small).get("cut", {}).get("state") == "idle")


def test_a_worker_of_another_build_gets_no_work(cluster, tmp_path):
    build = cluster.call(0, "/cluster")["build"].encode()
    program = tmp_path / "ringcheck"
    program.write_bytes(Path(RINGCHECK).read_bytes().replace(build, b"0" * len(build)))
    program.chmod(0o755)
    worker = start_worker(cluster, program, "--dir", tmp_path / "dir", "--name", "odd")
    await_line(worker, "it is of another build")
    eventually(lambda: workers(cluster).get("odd", {}).get("state") == "other build")
    [job] = cluster.jobs("submit", LANES, "--workers", 4, "--no-reuse", "--wait")
    assert (job["verdict"], job["workers"]) == ("safe", 3)
    worker.kill()
    program.unlink()


def test_a_worker_with_another_secret_is_turned_away(cluster, tmp_path):
    made = cluster.run("credentials", "--dir", tmp_path, "--coordinators", "127.0.0.1,127.0.0.2,127.0.0.3")
    assert made.returncode == 0, made.stderr
    listing = json.loads((tmp_path / "cluster.json").read_text())
    listing["coordinators"] = json.loads(cluster.file.read_text())["coordinators"]
    (tmp_path / "cluster.json").write_text(json.dumps(listing))
    worker = start_worker(cluster, RINGCHECK, "--dir", tmp_path / "dir", "--name", "stranger",
                          file=tmp_path / "cluster.json")
    await_line(worker, "is the cluster secret the same?")
    assert "stranger" not in workers(cluster)
    worker.kill()


def test_two_workers_cannot_share_a_name_or_a_folder(cluster, tmp_path):
    worker = start_worker(cluster, RINGCHECK, "--dir", tmp_path, "--name", "worker-0")
    await_line(worker, "has the same name")
    second = start_worker(cluster, RINGCHECK, "--dir", tmp_path)
    await_line(second, "another worker is using")
    assert second.wait() == 2
    worker.kill()


def test_a_worker_of_remote_coordinators_must_say_where_it_listens(cluster, tmp_path):
    listing = json.loads(cluster.file.read_text())
    listing["credentials"] = str(cluster.dir / "credentials")
    listing["coordinators"][1]["host"] = "c1.invalid"
    (tmp_path / "cluster.json").write_text(json.dumps(listing))
    refused = cluster.run("worker", "--cluster", tmp_path / "cluster.json", "--dir", tmp_path, timeout_s=30)
    assert refused.returncode == 2
    assert "--listen" in refused.stderr


def test_garbage_costs_only_its_own_connection(cluster):
    job, group = start_job(cluster, 2)
    ports = [int(workers(cluster)[name]["address"].split(":")[1]) for name in group]
    for port in ports + [cluster.address(index)["worker_port"] for index in COORDINATORS]:
        for garbage in (b"\xff" * 64, b"GET / HTTP/1.1\r\n\r\n", b"\x08\0\0\0" + os.urandom(16)):
            with socket.create_connection(("127.0.0.1", port), timeout=30) as stranger:
                stranger.sendall(garbage)
                assert len(stranger.makefile("rb").read()) < 200
    assert finish(cluster, job)["recoveries"] == 0
