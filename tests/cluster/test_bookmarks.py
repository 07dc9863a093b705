"""Three disks that went back in time do not serve while a worker or a client has seen more."""
import json
import shutil
import subprocess
from pathlib import Path

import pytest
from local_cluster import COORDINATORS, RINGCHECK, LocalCluster, eventually
from test_founding import found, lose_all_disks
from test_gate import assert_everyone_has, obey, refusal, save_job
from test_operator import await_restore, back_up, put_in, start

WENT_BACK = "gone back in time"


def back_up_all(cluster, target):
    cluster.down()
    for index in COORDINATORS:
        back_up(cluster, index, target / str(index))
    cluster.up()


def put_all_in(cluster, source):
    for index in COORDINATORS:
        put_in(cluster, index, source / str(index))
    start(cluster, *COORDINATORS)


def start_worker(cluster, program=RINGCHECK):
    """`up` would wait for the coordinators."""
    return cluster.spawn([program, "worker", "--cluster", cluster.file, "--dir",
                          cluster.dir / "worker-0", "--port", "0", "--memory", "256M"])


def await_refusal(cluster):
    """It may serve until the witness has been heard."""
    eventually(lambda: all(WENT_BACK in str(cluster.api(index, "/api/v1/jobs")[1]) for index in COORDINATORS))
    return refusal(cluster, 1, "ringcheck restore")


def bookmark_of(cluster, shown=""):
    response, _ = cluster.exchange(0, "/api/v1/jobs", headers={"Bookmark": shown})
    assert response.status == 200
    return response.headers["Bookmark"]


def await_workers_bookmark(cluster):
    file = cluster.dir / "worker-0" / "ringcheck-bookmark"
    eventually(lambda: file.exists() and file.read_text().split()[:1] == [bookmark_of(cluster)])


@pytest.mark.parametrize("witness", ["a worker", "a restarted worker", "a client"])
def test_old_disks_wait_for_a_restore_which_ends_the_witnesses_hold(start_cluster, tmp_path, witness):
    cluster = start_cluster(0 if witness == "a client" else 1)
    kept = save_job(cluster, *COORDINATORS)
    ada = cluster.run("token", "ada").stdout.strip()
    back_up_all(cluster, tmp_path)
    if witness == "a client":
        assert cluster.run("token", "ada", "--revoke").returncode == 0
    else:
        cluster.call(0, "/revoke", {"user": "ada"})
        await_workers_bookmark(cluster)
    cluster.kill(*COORDINATORS, *["worker-0"] * (witness == "a restarted worker"))
    put_all_in(cluster, tmp_path)
    if witness != "a worker":  # The new history grows longer than the one that was seen.
        for _ in range(5):
            kept = save_job(cluster, *COORDINATORS)
    if witness == "a client":
        done = cluster.run("status")
        assert done.returncode == 4 and WENT_BACK in done.stderr
    elif witness == "a restarted worker":
        start_worker(cluster)
    await_refusal(cluster)
    if witness == "a restarted worker":
        cluster.children[-1].kill()

    cluster.kill(*COORDINATORS)  # It is on the disks now.
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 2, "ringcheck restore"))
    await_restore(cluster)
    assert cluster.api(0, "/api/v1/jobs", token=ada)[0] == 401
    if witness != "a client":
        await_workers_bookmark(cluster)
    assert cluster.run("status", kept["job"]).returncode != 4
    assert_everyone_has(cluster, kept)


def another_build(cluster, tmp_path):
    other = tmp_path / "other-build"
    build = cluster.call(0, "/cluster")["build"][-16:].encode()
    other.write_bytes(Path(RINGCHECK).read_bytes().replace(build, b"f" * 16))
    other.chmod(0o755)
    return other


def test_a_worker_of_another_build_is_a_witness_too(start_cluster, tmp_path):
    cluster = start_cluster(1)
    other = another_build(cluster, tmp_path)
    back_up_all(cluster, tmp_path)
    cluster.call(0, "/revoke", {"user": "ada"})
    await_workers_bookmark(cluster)
    cluster.kill(*COORDINATORS, "worker-0")
    put_all_in(cluster, tmp_path)
    start_worker(cluster, other)
    other.unlink()
    await_refusal(cluster)


def test_coordinators_that_have_served_go_through_a_restore_by_themselves(start_cluster, tmp_path):
    cluster = start_cluster(0)
    back_up_all(cluster, tmp_path)
    save_job(cluster, *COORDINATORS)
    bookmark = bookmark_of(cluster)
    cluster.kill(*COORDINATORS)
    put_all_in(cluster, tmp_path)
    kept = save_job(cluster, *COORDINATORS)
    assert cluster.exchange(2, "/api/v1/jobs", headers={"Bookmark": bookmark})[0].status == 503  # Only one.
    obey(cluster, await_refusal(cluster))
    await_restore(cluster)
    assert bookmark_of(cluster, bookmark) != bookmark
    assert_everyone_has(cluster, kept)


def test_the_disks_of_the_cluster_before_a_founding_are_exposed(start_cluster, tmp_path):
    cluster = start_cluster(1)
    ada = cluster.run("token", "ada").stdout.strip()
    kept = save_job(cluster, *COORDINATORS)
    back_up_all(cluster, tmp_path)
    lose_all_disks(cluster)
    found(cluster, 0)
    (cluster.dir / "credentials" / "token").unlink()
    cluster.up()
    await_workers_bookmark(cluster)
    cluster.kill(*COORDINATORS)
    put_all_in(cluster, tmp_path)
    obey(cluster, await_refusal(cluster))
    await_restore(cluster)
    assert cluster.api(0, "/api/v1/jobs", token=ada)[0] == 401
    await_workers_bookmark(cluster)
    assert_everyone_has(cluster, kept)


def test_up_names_the_restore_while_it_waits(start_cluster, tmp_path):
    cluster = start_cluster(1)
    back_up_all(cluster, tmp_path)
    save_job(cluster, *COORDINATORS)
    await_workers_bookmark(cluster)
    cluster.kill(*COORDINATORS)
    put_all_in(cluster, tmp_path)
    await_refusal(cluster)
    with subprocess.Popen([RINGCHECK, "up", "--dir", cluster.dir], stderr=subprocess.PIPE, text=True) as up:
        note = next(line for line in up.stderr if "ringcheck restore" in line)
        assert note.startswith("Still waiting")
        obey(cluster, note)
        assert "delete it to get a new one" in up.stderr.read()


def test_a_move_is_not_held_up_by_a_start_that_saved_nothing_nor_by_nonsense(start_cluster, tmp_path):
    cluster = start_cluster(1)
    job = save_job(cluster, *COORDINATORS)
    cluster.jobs("wait", job["job"])
    back_up_all(cluster, tmp_path)
    await_workers_bookmark(cluster)
    cluster.down()
    put_all_in(cluster, tmp_path)
    cluster.up()
    bookmark = bookmark_of(cluster)
    first, restored, number, rest = bookmark.split(".", 3)
    for nonsense in "x", "9" * 3000, f"{first}.{restored}.{int(number) + 9}.{rest}", "-1.-1.-1.-1.0":
        assert bookmark_of(cluster, nonsense) == bookmark
    assert cluster.jobs("status", job["job"])[0]["key"] == job["key"]


@pytest.mark.parametrize("how", ["as it was", "signed afresh", "to a path that it had before"])
def test_a_command_is_a_witness_though_its_cluster_file_has_moved(start_cluster, tmp_path, how):
    cluster = start_cluster(0)
    moved = tmp_path / "cluster.json"
    # Each `up` signs the authority's certificate afresh.
    shutil.copy(cluster.file, moved)
    if how == "to a path that it had before":
        assert cluster.run("status", "--cluster", moved, token=cluster.admin_token()).returncode == 0
    back_up_all(cluster, tmp_path)
    assert cluster.run("token", "ada", "--revoke").returncode == 0
    cluster.kill(*COORDINATORS)
    put_all_in(cluster, tmp_path)
    cluster.await_ready()
    if how != "signed afresh":
        shutil.copy(cluster.file, moved)
    is_same = json.loads(moved.read_text())["authority"] == json.loads(cluster.file.read_text())["authority"]
    assert is_same == (how != "signed afresh")
    assert WENT_BACK in cluster.run("status", "--cluster", moved, token=cluster.admin_token()).stderr


def test_a_copy_that_took_a_turn_on_the_same_ports_does_not_shut_its_original(start_cluster, tmp_path):
    cluster = start_cluster(0)
    assert cluster.run("status").returncode == 0
    cluster.down()
    shutil.copytree(cluster.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("sockets"))
    copy = LocalCluster(tmp_path / "copy", cluster.port)
    try:
        copy.up()
        assert copy.run("token", "ada", "--revoke").returncode == 0
        assert copy.run("status").returncode == 0
    finally:
        copy.down()
    cluster.up()
    assert cluster.run("token", "bob", "--revoke").returncode == 0
