"""A worker stays revoked, and its `safe`s void, though the job log loses the entry that says so."""
import random
import re
import shutil

import pytest
from local_cluster import COORDINATORS, RINGCHECK, eventually
from test_bookmarks import another_build, await_workers_bookmark, back_up_all, bookmark_of, start_worker
from test_founding import found, lose_all_disks
from test_lost_entries import await_databases, lose
from test_operator import folder, put_in, start
from test_revoking import finished, job, revoke, ring_job, state_of


def await_new_token(cluster):
    """Unlike `await_restore`, it starts no worker."""
    eventually(lambda: all(cluster.api(index, "/api/v1/jobs")[0] == 401 for index in COORDINATORS))
    (cluster.dir / "credentials" / "token").unlink()
    cluster.up("--workers", 0)


def assert_still_void(cluster, first):
    for one in first, *cluster.submit(0, ring_job(1)):
        assert job(cluster, one["job"])["verdict"] is None
    assert job(cluster, first["job"])["voided_by"] == "worker-0"


@pytest.mark.parametrize("witness", ["the command", "the worker", "another build", "another disk", "nobody"])
def test_a_restore_from_an_old_disk_forgets_no_revocation_that_anyone_knows(start_cluster, tmp_path, witness):
    cluster = start_cluster(1)
    first = finished(cluster, *cluster.submit(0, ring_job(1)))
    back_up_all(cluster, tmp_path)
    eventually(lambda: state_of(cluster, "worker-0") == "idle")
    copy = folder(cluster, 0) / "revocations"
    before = copy.read_bytes() if copy.exists() else b""
    revoke(cluster, "worker-0")
    await_workers_bookmark(cluster)
    eventually((cluster.dir / "worker-0" / "ringcheck-bookmark.revoked").exists)
    eventually(lambda: copy.exists() and copy.read_bytes() != before)
    cluster.down()
    put_in(cluster, 1, tmp_path / "1")
    put_in(cluster, 2)
    shutil.rmtree(folder(cluster, 0) / ("etcd" if witness == "another disk" else ""))
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    await_new_token(cluster)
    if witness == "nobody":
        assert cluster.submit(0, ring_job(1))[0]["verdict"] is None
        return
    if witness == "the command":
        assert cluster.jobs("status", first["job"])[0]["verdict"] is None
    elif witness == "the worker":
        start_worker(cluster)
    elif witness == "another build":
        other = another_build(cluster, tmp_path)
        start_worker(cluster, other)
        other.unlink()
    if witness in ("the worker", "another build"):
        eventually(lambda: job(cluster, first["job"])["verdict"] is None)
    assert_still_void(cluster, first)


@pytest.mark.parametrize("witness", ["the command", "a worker"])
def test_a_witness_knows_every_revocation_however_many(start_cluster, tmp_path, witness):
    """These names are more than a header can hold."""
    cluster = start_cluster(1)
    back_up_all(cluster, tmp_path)
    names = [random.Random(seed).randbytes(50).hex() for seed in range(32)]
    for number, name in enumerate(names):
        cluster.spawn([
            RINGCHECK, "worker", "--cluster", cluster.file, "--dir", tmp_path / f"w{number}", "--port", "0",
            "--memory", "256M", "--name", name])
        eventually(lambda name=name: state_of(cluster, name))
        revoke(cluster, name)
        cluster.children[-1].kill()
    revoked = cluster.call(0, "/workers")["revoked"]
    if witness == "a worker":
        kept = cluster.dir / "worker-0" / "ringcheck-bookmark.revoked"
        eventually(lambda: kept.exists() and bookmark_of(cluster).split(".")[-2] in kept.read_text())
    cluster.kill("worker-0", *COORDINATORS)
    for index in COORDINATORS:
        put_in(cluster, index, tmp_path / "1" if index == 1 else None)
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    await_new_token(cluster)
    assert cluster.call(0, "/workers")["revoked"]["names"] == []
    if witness == "the command":
        assert cluster.run("status").returncode == 0
    else:
        start_worker(cluster)
        eventually(lambda: cluster.call(0, "/workers")["revoked"]["names"])
    assert cluster.call(0, "/workers")["revoked"] == revoked


def test_nor_does_a_restore_under_a_new_key_and_at_new_addresses(start_cluster, tmp_path):
    cluster = start_cluster(1)
    first = finished(cluster, *cluster.submit(0, ring_job(1)))
    back_up_all(cluster, tmp_path)
    revoke(cluster, "worker-0")
    cluster.down()
    for index in COORDINATORS:
        put_in(cluster, index, tmp_path / "1" if index == 1 else None)
    for name in "coordinator.key", "token":
        (cluster.dir / "credentials" / name).unlink()
    cluster.port += 20
    hosts = ",".join(f"127.0.0.1:{cluster.port + 3 * index}" for index in COORDINATORS)
    assert cluster.run("credentials", "--dir", cluster.dir, "--coordinators", hosts).returncode == 0
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    await_new_token(cluster)
    assert cluster.jobs("status", first["job"])[0]["verdict"] is None
    assert_still_void(cluster, first)


def revoke_and_found_under_a_new_key(cluster):
    revoke(cluster, "worker-0")
    lose_all_disks(cluster)
    for name in "coordinator.key", "token":
        (cluster.dir / "credentials" / name).unlink()
    hosts = ",".join(f"127.0.0.1:{cluster.port + 3 * index}" for index in COORDINATORS)
    assert cluster.run("credentials", "--dir", cluster.dir, "--coordinators", hosts).returncode == 0
    start(cluster, *COORDINATORS)
    found(cluster, 0)
    await_new_token(cluster)


def test_nor_does_a_founding_under_a_new_key(start_cluster):
    cluster = start_cluster(1)
    (worker,) = cluster.call(0, "/workers")["workers"]
    revoke_and_found_under_a_new_key(cluster)
    assert cluster.run("status").returncode == 0  # The administrator shows the list of revoked workers.
    # The list may be another cluster's, where the name means another worker.
    assert cluster.call(0, "/workers")["revoked"] == {"names": [], "ids": [worker["id"]]}


def test_nor_does_a_founding_on_the_word_of_new_keys_if_a_users_token_comes_first(start_cluster, tmp_path):
    cluster = start_cluster(1)
    (worker,) = cluster.call(0, "/workers")["workers"]
    revoke(cluster, "worker-0")
    lose_all_disks(cluster)
    assert cluster.run("credentials", "--dir", tmp_path, "--coordinators", "a,b,c").returncode == 0
    shutil.rmtree(cluster.dir / "credentials")
    (tmp_path / "credentials").rename(cluster.dir / "credentials")
    assert cluster.run("credentials", "--dir", cluster.dir).returncode == 0
    start(cluster, *COORDINATORS)
    cluster.await_ready()
    assert cluster.run("status", token=cluster.run("token", "ada").stdout.strip()).returncode == 0
    assert any(worker["id"] in str(cluster.call(index, "/cluster")["troubles"]) for index in COORDINATORS)
    assert cluster.run("status").returncode == 0
    assert cluster.call(0, "/workers")["revoked"]["ids"] == [worker["id"]]


def test_a_worker_that_a_strange_list_names_is_a_trouble_until_any_coordinator_revokes_it(start_cluster):
    def accused():
        return [(index, worker) for index in COORDINATORS for worker in
                re.findall(r"\((\w+)\) may have been revoked", str(cluster.call(index, "/cluster")))]
    cluster = start_cluster(1)
    revoke_and_found_under_a_new_key(cluster)
    assert cluster.run("status", token=cluster.run("token", "ada").stdout.strip()).returncode == 0
    index, worker = eventually(accused)[0]
    assert cluster.call(0, "/workers")["revoked"] == {"names": [], "ids": []}
    eventually((folder(cluster, index) / "accused").exists)
    cluster.kill(*COORDINATORS)
    cluster.up("--workers", 0)
    eventually(lambda: (index, worker) in accused())
    cluster.await_ready()
    cluster.call((index + 1) % 3, "/revoke", {"workers": [worker]})
    assert cluster.call(0, "/workers")["revoked"]["ids"] == [worker]
    eventually(lambda: not accused())


def test_nor_does_the_loss_of_its_entry(start_cluster):
    cluster = start_cluster(1)
    first = finished(cluster, *cluster.submit(0, ring_job(1)))
    cluster.call(0, "/revoke", {"workers": ["worker-0"]})
    number = int(bookmark_of(cluster).split(".")[2])
    await_databases(cluster, number)
    eventually((folder(cluster, 0) / "revocations").exists)
    cluster.down()
    shutil.rmtree(cluster.dir / "worker-0")
    lose(cluster, number, *COORDINATORS)
    start(cluster, *COORDINATORS)
    await_new_token(cluster)
    assert_still_void(cluster, first)
