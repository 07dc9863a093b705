"""Empty disks found a cluster only when that is asked for, and then no earlier token works."""
import shutil

import pytest
from local_cluster import COORDINATORS, eventually, litmus_job
from test_gate import assert_everyone_has, obey, refusal, save_job
from test_operator import await_restore, etcd_after, folder, put_in, start


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(0)


def lose_all_disks(cluster):
    cluster.down()
    for index in COORDINATORS:
        put_in(cluster, index)


def found(cluster, index):
    done = cluster.run("found", "--dir", folder(cluster, index))
    assert done.returncode == 0, done.stderr


def has_log(cluster, index):
    return any(b"member2" in log.read_bytes() for log in folder(cluster, index).glob("etcd/member/wal/*.wal"))


def test_each_loss_of_all_disks_needs_a_word_which_voids_tokens_and_uses_no_id_again(cluster):
    ids = [save_job(cluster, *COORDINATORS)["job"]]
    assert ids == ["1"]
    for _ in range(2):
        ada = cluster.run("token", "ada").stdout.strip()
        assert cluster.run("status").returncode == 0  # Its bookmark does not hold up the next cluster.
        lose_all_disks(cluster)
        start(cluster, *COORDINATORS)
        obey(cluster, refusal(cluster, 1, "they hold no job store"))
        await_restore(cluster)
        assert [cluster.api(index, "/api/v1/jobs", token=ada)[0] for index in COORDINATORS] == [401] * 3
        assert cluster.exchange(0, "/", token="")[0].status == 200  # The dashboard needs none.
        assert cluster.jobs("status") == []
        ids.append(save_job(cluster, *COORDINATORS)["job"])
        assert int(ids[-1]) > int(ids[-2])


def test_up_names_the_step_at_once(cluster):
    lose_all_disks(cluster)
    done = cluster.run("up", "--dir", cluster.dir)
    assert done.returncode == 2
    obey(cluster, done.stderr)
    (cluster.dir / "credentials" / "token").unlink()
    cluster.up()
    assert_everyone_has(cluster, save_job(cluster, *COORDINATORS))


def test_a_copy_of_new_keys_founds_nothing(cluster, tmp_path):
    """As when a machine's files are put back by the tool that installed them."""
    lose_all_disks(cluster)
    assert cluster.run("credentials", "--dir", tmp_path, "--coordinators", "a,b,c").returncode == 0
    shutil.copy2(tmp_path / "credentials" / "unused", cluster.dir / "credentials")
    start(cluster, *COORDINATORS)
    refusal(cluster, 0, "they hold no job store")


def test_a_word_beside_a_store_does_nothing_and_does_not_last(cluster):
    job = save_job(cluster, *COORDINATORS)
    done = cluster.run("found", "--dir", folder(cluster, 0))
    assert done.returncode == 2 and "holds a job store" in done.stderr
    done = cluster.run("found", "--dir", cluster.dir / "misspelt" / "coordinator-0")
    assert done.returncode == 2 and "Cannot make the folder" in done.stderr
    cluster.down()
    put_in(cluster, 2)
    found(cluster, 2)
    cluster.up()
    assert_everyone_has(cluster, job)
    cluster.down()
    for index in COORDINATORS:
        shutil.rmtree(folder(cluster, index) / "etcd")
    start(cluster, *COORDINATORS)
    refusal(cluster, 0, "they hold no job store")


def test_a_first_start_that_is_cut_short_is_repeated(cluster, tmp_path):
    """The word is spent, but only one etcd has written its log when the coordinators crash."""
    lose_all_disks(cluster)
    found(cluster, 2)
    (cluster.dir / "credentials" / "token").unlink()
    assert cluster.run("credentials", "--dir", cluster.dir).returncode == 0
    held = etcd_after(tmp_path / "etcd", f"{{ touch {tmp_path}/held.$$; exec sleep 600; }}")
    for index in COORDINATORS:
        cluster.start_coordinator(index, "--etcd", held if index else "etcd")
    eventually(lambda: list(tmp_path.glob("held.*")) and has_log(cluster, 0))
    assert not (folder(cluster, 2) / "found").exists()
    cluster.kill(*COORDINATORS)
    start(cluster, *COORDINATORS)
    assert_everyone_has(cluster, save_job(cluster, *COORDINATORS))


def test_the_word_is_not_spent_before_its_disk_has_noted_the_round(cluster, tmp_path):
    lose_all_disks(cluster)
    found(cluster, 2)
    data = folder(cluster, 2) / "etcd"
    data.symlink_to(tmp_path / "not mounted")
    start(cluster, *COORDINATORS)
    refusal(cluster, 0, f"{cluster.port + 6}) cannot start its etcd")
    cluster.kill(2)
    assert (folder(cluster, 2) / "found").exists()
    data.unlink()
    start(cluster, 2)
    await_restore(cluster)


def test_a_disk_that_saw_no_leader_founds_no_second_cluster(cluster, tmp_path):
    """Coordinator 0 crashes in the first start, before the others' etcds have begun."""
    lose_all_disks(cluster)
    found(cluster, 1)
    (cluster.dir / "credentials" / "token").unlink()
    assert cluster.run("credentials", "--dir", cluster.dir).returncode == 0
    held = etcd_after(tmp_path / "etcd",
                      f"(touch {tmp_path}/held.$$; until [ -e {tmp_path}/go ]; do sleep 0.05; done)")
    for index in COORDINATORS:
        cluster.start_coordinator(index, "--etcd", held if index else "etcd")
    eventually(lambda: len(list(tmp_path.glob("held.*"))) >= 2 and has_log(cluster, 0))
    cluster.kill(0)
    (tmp_path / "go").touch()
    request = {"jobs": [litmus_job(key="first")]}
    eventually(lambda: cluster.api(1, "/api/v1/jobs", request)[0] == 200)  # They wait a while for the third.
    (first,) = cluster.call(1, "/jobs", request)["jobs"]
    cluster.kill(1, 2)
    for index in 1, 2:
        put_in(cluster, index)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "they hold no job store"))
    await_restore(cluster)
    assert int(save_job(cluster, *COORDINATORS)["job"]) > int(first["job"])
