"""Workers whose threads stand still."""
import contextlib
import ctypes
import os
import signal
import socket
from pathlib import Path

from local_cluster import RINGCHECK, eventually, is_alive
from worker_support import await_line, finish, start_job, start_worker, workers

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WAIT_FOR_THREADS = 0x40000000


def freeze_thread(thread):
    """No signal stops one thread alone, so this does it as a debugger would. False if it has ended."""
    libc = ctypes.CDLL(None)
    return all(libc.ptrace(request, thread, None, None) == 0 for request in (PTRACE_SEIZE, PTRACE_INTERRUPT))


def test_a_hung_worker_starts_afresh_and_its_job_goes_on(start_cluster, tmp_path):
    alone = start_cluster(0, port_offset=40)
    caller, unserved = socket.socketpair()  # As one that the worker has accepted at its last moment.
    worker = start_worker(alone, RINGCHECK, "--dir", tmp_path, "--memory", "1G", "--hang-limit", "5",
                          pass_fds=[unserved.fileno()])
    unserved.close()
    job, _ = start_job(alone, 1)
    assert freeze_thread(worker.pid)
    await_line(worker, "this worker hung, and starts afresh")
    assert finish(alone, job)["recoveries"] >= 1
    assert is_alive(worker.pid)
    with caller:
        assert caller.recv(1, socket.MSG_DONTWAIT) == b""


def test_a_job_leaves_its_only_worker_once_that_has_stalled(cluster):
    """To the worker, a thread that is held looks like one that waits for its disk."""
    job, [name] = start_job(cluster, 1)
    pid = cluster.nodes()[name]["pid"]
    assert freeze_thread(pid)
    try:
        eventually(lambda: workers(cluster)[name]["reason"] == "its disk does not answer")
        assert finish(cluster, job)["recoveries"] == 1
    finally:
        os.kill(pid, signal.SIGKILL)
        while os.WIFSTOPPED(os.waitpid(pid, WAIT_FOR_THREADS)[1]):
            pass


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
