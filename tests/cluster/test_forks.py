"""Old disks that have served meet the later ones, and no job that any of them holds is lost unasked."""
import contextlib
import signal
import socket

import pytest
from local_cluster import COORDINATORS, eventually
from test_bookmarks import await_refusal, back_up_all, bookmark_of, put_all_in
from test_gate import assert_everyone_has, obey, refusal, save_job
from test_operator import await_restore, folder, put_in, serves_unless, start

FORKED = "each has saved what the other lacks"


def serve_on_old_disks(cluster, target):
    """Moves the later disks to `target`. Gives a job that only they hold, and its bookmark."""
    back_up_all(cluster, target / "old")
    job = save_job(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)
    bookmark = bookmark_of(cluster)
    cluster.kill(*COORDINATORS)
    for index in COORDINATORS:
        folder(cluster, index).rename(target / str(index))
    put_all_in(cluster, target / "old")
    for _ in range(2):  # Their Raft term passes that of the later disks.
        cluster.await_ready()
        cluster.kill(*COORDINATORS)
        start(cluster, *COORDINATORS)
    cluster.await_ready()
    return job, bookmark


def set_later_disks_aside(cluster, target, exposed_at=0):
    """Leaves old disks that have served, and are exposed and stopped. Gives a job that they lack."""
    job, bookmark = serve_on_old_disks(cluster, target)
    assert cluster.exchange(exposed_at, "/api/v1/jobs", headers={"Bookmark": bookmark})[0].status == 503
    assert "put back any later disk" in await_refusal(cluster)
    cluster.kill(*COORDINATORS)
    return job


def put_back(cluster, source, *indices):
    for index in indices:
        put_in(cluster, index, source / str(index))


def await_words(cluster, words):
    """It may serve until a round has compared the disks."""
    eventually(lambda: words in str(cluster.api(0, "/api/v1/jobs")[1]))
    return refusal(cluster, 0, words)


@pytest.mark.parametrize("later", [COORDINATORS, (1, 2), (1,)])
def test_the_later_disks_can_be_put_back(start_cluster, tmp_path, later):
    cluster = start_cluster(0)
    job = set_later_disks_aside(cluster, tmp_path)
    for index in COORDINATORS:
        put_in(cluster, index, tmp_path / str(index) if index in later else None)
    start(cluster, *COORDINATORS)
    if len(later) == 1:
        obey(cluster, refusal(cluster, 0, "ringcheck restore"))
        await_restore(cluster)
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("exposed_at", [0, 1])
def test_an_old_disk_that_has_served_does_not_outrank_later_ones(start_cluster, tmp_path, exposed_at):
    cluster = start_cluster(0)
    job = set_later_disks_aside(cluster, tmp_path, exposed_at)
    put_back(cluster, tmp_path, 1, 2)
    start(cluster, *COORDINATORS)
    assert serves_unless(cluster, 0, "ringcheck restore")
    assert_everyone_has(cluster, job)


def test_a_restore_on_an_old_disk_is_not_obeyed_beside_a_later_one(start_cluster, tmp_path):
    cluster = start_cluster(0)
    job = set_later_disks_aside(cluster, tmp_path)
    put_back(cluster, tmp_path, 2)
    assert cluster.run("restore", "--dir", folder(cluster, 0)).returncode == 0
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 2, f"restore --dir {folder(cluster, 2)}"))  # The others start afresh.
    await_restore(cluster)
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("has_mark", [True, False])
def test_a_later_disk_is_not_overwritten_by_two_old_ones_that_run(start_cluster, tmp_path, has_mark):
    cluster = start_cluster(0)
    job, _ = serve_on_old_disks(cluster, tmp_path)
    cluster.kill(1)
    put_back(cluster, tmp_path, 1)
    if not has_mark:
        (folder(cluster, 1) / "etcd" / "high-water").write_text("damaged")
    start(cluster, 1)
    obey(cluster, await_words(cluster, f"restore --dir {folder(cluster, 1)}"))
    await_restore(cluster)
    assert_everyone_has(cluster, job)


def test_only_the_operator_chooses_between_histories_that_both_have_jobs(start_cluster, tmp_path):
    cluster = start_cluster(0)
    job, _ = serve_on_old_disks(cluster, tmp_path)
    assert_everyone_has(cluster, save_job(cluster, *COORDINATORS))
    cluster.kill(*COORDINATORS)
    put_back(cluster, tmp_path, 0, 2)
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    message = refusal(cluster, 0, FORKED)
    assert "the disk of coordinator 1" in message and "ringcheck restore" not in message
    cluster.kill(1)
    put_in(cluster, 1)
    start(cluster, 1)
    assert_everyone_has(cluster, job)


def connect_during_a_restart(cluster):
    """Has coordinator 0 start afresh, as when its disk gives way. Gives the last connections to it."""
    address = ("127.0.0.1", cluster.address(0)["api_port"])
    connections = []
    with open(cluster.dir / "logs" / "coordinator-0.log") as log:
        log.read()
        cluster.signal("coordinator-0", signal.SIGUSR1)
        with contextlib.suppress(ConnectionError):
            while "serves the API" not in log.read():
                connections.append(socket.create_connection(address, timeout=90))
                if len(connections) > 800:
                    connections.pop(0).close()
    return connections


def test_a_coordinator_that_starts_afresh_answers_or_closes_each_connection(start_cluster):
    cluster = start_cluster(0)
    for _ in range(10):
        for connection in connect_during_a_restart(cluster):
            with connection, contextlib.suppress(ConnectionError):
                connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
                assert connection.recv(4) in (b"HTTP", b"")
        eventually(lambda: cluster.api(0, "/api/v1/cluster")[0] == 200)
    cluster.await_ready()
