"""Workers that die, pause, drain or do not belong. Lanes give the exact count of states to expect."""
import contextlib
import ctypes
import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest
from local_cluster import COORDINATORS, RINGCHECK, ROOT, eventually, is_alive, lanes

PORT = 25200
LANES = ROOT / "examples" / "lanes.ring"
STATES = 34 ** 5  # Enough that a fast machine is still searching when the fault comes.
PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster):
    return start_shared_cluster(3, "--worker-memory", "1G")


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.up("--workers", 3, "--worker-memory", "1G")
    eventually(lambda: [worker["state"] for worker in workers(shared_cluster).values()].count("idle") == 3)
    return shared_cluster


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


def start_worker(cluster, program, *flags, file=None):
    command = [program, "worker", "--cluster", file or cluster.file, "--port", "0", *flags]
    # Like Python, it ignores SIGXFSZ.
    cluster.children.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True,
                                             restore_signals=False))
    return cluster.children[-1]


def await_line(worker, text):
    """Kills a worker that does not say it, so that the test fails and does not hang."""
    limit = threading.Timer(120, worker.kill)
    limit.start()
    said = any(text in line for line in worker.stderr)
    limit.cancel()
    assert said


@pytest.mark.parametrize("size, victim", [(2, 0), (2, 1), (1, 0)])
def test_a_killed_worker_is_replaced(cluster, size, victim):
    job, group = start_job(cluster, size)
    cluster.kill(group[victim])
    assert finish(cluster, job)["recoveries"] >= 1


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


def said_of(cluster, job, pattern):
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/worker-*.log"))
    return re.findall(rf"job {job} {pattern}", logs)


def leader_of(cluster, job):
    """The worker that planned the job's last epoch. Lines of a log begin with their time."""
    return max((line, log.stem) for log in cluster.dir.glob("logs/worker-*.log")
               for line in log.read_text().splitlines() if f"job {job} begins" in line)[1]


def start_job_with_a_checkpoint(cluster):
    """A light job takes none until it has met four losses. Gives the job and that level."""
    [job] = cluster.jobs("submit", LANES, "-D", "LANES=5", "-D", "STATES=38", "--workers", 2, "--no-reuse",
                         "--exhaustive")
    job = job["job"]
    eventually(lambda: (cluster.call(0, f"/jobs/{job}")["states"] or 0) > 38 ** 5 / 50)
    for losses in range(1, 5):
        cluster.kill(leader_of(cluster, job))
        cluster.up("--workers", 3, "--worker-memory", "1G")
        eventually(lambda: len(said_of(cluster, job, "begins .*: a member was lost")) == losses)
    eventually(lambda: said_of(cluster, job, "has a checkpoint"))
    level = min(map(int, said_of(cluster, job, r"has a checkpoint of level (\d+)")))
    return job, level


def expect_to_go_on_from(cluster, job, level, before):
    [result] = cluster.jobs("wait", job)
    assert (result["verdict"], result["states"]) == ("safe", 38 ** 5), result["reason"]
    assert result["recoveries"] >= 5
    assert starts_before(cluster, job, level) == before


def starts_before(cluster, job, level):
    return sum(int(start) < level for start in said_of(cluster, job, r"begins .* from level (\d+) "))


def test_a_worker_lost_with_its_disk_does_not_restart_a_search_that_has_a_checkpoint(cluster):
    job, level = start_job_with_a_checkpoint(cluster)
    before = starts_before(cluster, job, level)
    victim = leader_of(cluster, job)
    cluster.kill(victim)
    shutil.rmtree(Path(cluster.nodes()[victim]["dir"]) / "logs")
    cluster.up("--workers", 3, "--worker-memory", "1G")
    expect_to_go_on_from(cluster, job, level, before)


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


def test_a_job_goes_on_after_every_node_is_killed(cluster):
    job, level = start_job_with_a_checkpoint(cluster)
    before = starts_before(cluster, job, level)
    cluster.kill(*COORDINATORS, *workers(cluster))
    cluster.up("--workers", 3, "--worker-memory", "1G")
    expect_to_go_on_from(cluster, job, level, before)


def test_a_crash_inside_a_job_restarts_the_worker_in_place(cluster):
    job, [name] = start_job(cluster, 1)
    pid = cluster.nodes()[name]["pid"]
    log = cluster.dir / "logs" / f"{name}.log"
    cluster.signal(name, signal.SIGSEGV)
    # The signal may land between two steps of the search, and is then no job's fault.
    eventually(lambda: "a job crashed this worker" in log.read_text() or not is_alive(pid))
    assert finish(cluster, job)["recoveries"] >= 1
    assert is_alive(pid) == ("a job crashed this worker" in log.read_text())


def freeze_thread(thread):
    """No signal stops one thread alone, so this does it as a debugger would. False if it has ended."""
    libc = ctypes.CDLL(None)
    return all(libc.ptrace(request, thread, None, None) == 0 for request in (PTRACE_SEIZE, PTRACE_INTERRUPT))


def test_a_hung_worker_starts_afresh_and_its_job_goes_on(start_cluster, tmp_path):
    alone = start_cluster(0, port_offset=40)
    worker = start_worker(alone, RINGCHECK, "--dir", tmp_path, "--memory", "1G", "--hang-limit", "5")
    job, _ = start_job(alone, 1)
    assert freeze_thread(worker.pid)
    await_line(worker, "this worker hung, and starts afresh")
    assert finish(alone, job)["recoveries"] >= 1
    assert is_alive(worker.pid)


def thread_names(pid):
    names = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            names[int(task.name)] = (task / "comm").read_text().strip()
    return names


def test_a_worker_starts_afresh_though_every_thread_that_works_has_hung(cluster, tmp_path):
    """As they all do once one has stopped inside the allocator."""
    worker = start_worker(cluster, RINGCHECK, "--dir", tmp_path, "--name", "hung", "--hang-limit", "5")
    eventually(lambda: "hang-watch" in thread_names(worker.pid).values())
    frozen = [thread for thread, name in thread_names(worker.pid).items()
              if name != "hang-watch" and freeze_thread(thread)]
    try:
        assert worker.pid in frozen
        await_line(worker, "this worker hung, and starts afresh")
    finally:
        os.kill(worker.pid, signal.SIGKILL)
        for thread in set(frozen) - {worker.pid}:
            while os.WIFSTOPPED(os.waitpid(thread, WAIT_FOR_THREADS)[1]):
                pass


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


def peak_bytes(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def test_a_job_too_big_for_the_workers_is_incomplete(start_cluster, tmp_path):
    small = start_cluster(0, port_offset=20)
    pair = [start_worker(small, RINGCHECK, "--dir", tmp_path / name, "--memory", "256M", "--disk", "20M")
            for name in "ab"]
    eventually(lambda: len(workers(small)) == 2)
    [job] = small.jobs("submit", ROOT / "tests/cli/wide-choice.ring", "--wait")
    assert job["verdict"] == "incomplete"
    assert "does not fit in the memory" in job["reason"] and "of the 2 registered" in job["reason"]
    assert all(peak_bytes(worker.pid) <= 256 << 20 for worker in pair)


def test_a_disk_that_refuses_overflow_for_a_while_ends_no_job(start_cluster, tmp_path):
    """The limit on the size of a file stands in for a disk that something else has filled."""
    small = start_cluster(0, port_offset=20)
    worker = start_worker(small, RINGCHECK, "--dir", tmp_path, "--memory", "256M")
    resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (4 << 20, resource.RLIM_INFINITY))
    [job] = small.jobs("submit", *lanes(10, 6))

    def tries():
        return sum(log.read_text().count("is out of room") for log in small.dir.glob("logs/coordinator-*"))

    eventually(lambda: tries() >= 3 or small.call(0, f"/jobs/{job['job']}")["verdict"], 300)
    resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    [result] = small.jobs("wait", job["job"])
    assert (result["verdict"], result["states"]) == ("safe", 6 ** 10), result["reason"]
    assert tries() >= 3


def test_a_worker_uses_memory_that_another_program_held_when_it_started(start_cluster, tmp_path):
    cluster = start_cluster(0, port_offset=20)
    meminfo = tmp_path / "meminfo"
    meminfo.write_text("MemTotal: 2000000 kB\nMemAvailable: 200000 kB\n")
    cluster.children.append(subprocess.Popen([
        "unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"',
        meminfo, RINGCHECK, "worker", "--cluster", cluster.file, "--port=0", "--disk=20M",
        "--dir", cluster.dir / "worker-small"]))
    eventually(lambda: workers(cluster))
    meminfo.write_text("MemTotal: 2000000 kB\nMemAvailable: 1900000 kB\n")
    (tmp_path / "a.ring").write_text("""fabric { cpu = sc; } host h { mem x: 0..16000000; }
        process p on h { x = any(0, 16000000); } invariant h.x < 20000000;""")
    [job] = cluster.jobs("submit", tmp_path / "a.ring", "--exhaustive", "--wait")
    assert job["verdict"] == "safe", job["reason"]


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
