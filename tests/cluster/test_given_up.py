"""A disk that cannot be used, but holds jobs that no other does, is named to the operator and kept."""
import re
import shutil

import pytest
from known_bugs import expect, known_bug
from local_cluster import COORDINATORS, eventually, litmus_job
from test_bookmarks import await_refusal, back_up_all, bookmark_of
from test_damage import database
from test_forks import await_words, put_back, serve_on_old_disks, set_later_disks_aside
from test_gate import (assert_everyone_has, copy_while_running, flip_a_bit_in_the_log, obey, overwrite,
                       refusal, save_job, wreck_the_database)
from test_lost_entries import key_of
from test_operator import await_restore, folder, put_in, serves_unless, start

PORT = 24400


def given_up(cluster, index):
    return sorted(folder(cluster, index).glob("etcd.given-up/*"))


def shows_given_up(cluster, index):
    return "etcd.given-up may hold jobs" in str(cluster.call(index, "/cluster")["troubles"])


def lose_the_log(data):
    shutil.rmtree(data / "member" / "wal")


@pytest.mark.parametrize("harm,stopped", [(flip_a_bit_in_the_log, COORDINATORS), (lose_the_log, (1,))])
def test_a_damaged_later_disk_is_named_before_it_is_given_up_and_is_kept(start_cluster, tmp_path, harm,
                                                                         stopped):
    cluster = start_cluster(0)
    serve_on_old_disks(cluster, tmp_path)
    cluster.kill(*stopped)
    put_back(cluster, tmp_path, 1)
    harm(folder(cluster, 1) / "etcd")
    saved = database(cluster, 1).read_bytes()
    start(cluster, *stopped)
    obey(cluster, await_words(cluster, "Coordinator 1 has saved what a restore would give up"))
    await_restore(cluster)

    cluster.kill(1)  # Damage that costs nothing is not kept, and replaces nothing that is.
    harm(folder(cluster, 1) / "etcd")
    cluster.up()
    assert [len(given_up(cluster, index)) for index in COORDINATORS] == [0, 1, 0]
    assert (given_up(cluster, 1)[0] / "member/snap/db").read_bytes() == saved
    eventually(lambda: shows_given_up(cluster, 1))


@pytest.mark.parametrize("later", [(1,), (1, 2)])
def test_a_disk_from_before_a_restore_is_kept_and_can_be_restored(start_cluster, tmp_path, later):
    cluster = start_cluster(0)
    job = set_later_disks_aside(cluster, tmp_path)
    start(cluster, *COORDINATORS)
    obey(cluster, await_refusal(cluster))
    await_restore(cluster)
    cluster.kill(*(later if len(later) == 1 else COORDINATORS))
    put_back(cluster, tmp_path, *later)
    if len(later) == 2:
        start(cluster, *COORDINATORS)
        message = refusal(cluster, 0, "ringcheck restore")
        assert "Coordinator 1 has saved" in message and "Coordinator 2 has saved" in message
        obey(cluster, message)
        await_restore(cluster)
    cluster.up()
    eventually(lambda: all(shows_given_up(cluster, index) for index in later))

    (tmp_path / "kept").mkdir()
    given_up(cluster, 1)[0].rename(tmp_path / "kept" / "etcd")
    eventually(lambda: not shows_given_up(cluster, 1))
    cluster.kill(*COORDINATORS)
    for index in COORDINATORS:
        put_in(cluster, index, tmp_path / "kept" if index == 1 else None)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)
    assert_everyone_has(cluster, job)


def test_old_disks_that_gave_way_to_a_wrecked_one_can_be_put_back(start_cluster, tmp_path):
    """Only a start of etcd shows this damage."""
    cluster = start_cluster(0)
    first = save_job(cluster, *COORDINATORS)
    set_later_disks_aside(cluster, tmp_path)
    put_back(cluster, tmp_path, 1)
    wreck_the_database(folder(cluster, 1) / "etcd")
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 1, f"restore --dir {folder(cluster, 1)}"))
    assert "etcd.damaged" in refusal(cluster, 1, "all three disks are damaged or empty")
    cluster.kill(*COORDINATORS)
    shutil.rmtree(folder(cluster, 2) / "etcd", ignore_errors=True)
    (folder(cluster, 2) / "etcd.damaged").rename(folder(cluster, 2) / "etcd")
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 1, "Coordinator 1 has saved"))
    await_restore(cluster)
    assert_everyone_has(cluster, first)
    assert len(given_up(cluster, 1)) == 1


@pytest.mark.parametrize("is_damaged", [True, False])
def test_a_job_that_a_disk_got_in_its_last_moment_is_named_and_kept(start_cluster, tmp_path, is_damaged):
    """Two coordinators confirm it. A power cut leaves it only in the Raft log of the third."""
    cluster = start_cluster(0)
    save_job(cluster, *COORDINATORS)
    back_up_all(cluster, tmp_path / "old")
    cluster.await_ready()
    cluster.call(1, "/jobs")
    copy_while_running(cluster, 1, tmp_path / "synced")
    job = save_job(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)
    cluster.kill(*COORDINATORS)
    data = folder(cluster, 1) / "etcd"
    for name in "high-water", "member/snap/db":
        (data / name).write_bytes((tmp_path / "synced" / name).read_bytes())
    shutil.rmtree(data / "tally")
    (log,) = data.glob("member/wal/*.wal")
    if is_damaged:
        overwrite(log, log.read_bytes().index(b"log/"), b"x")
    entries = log.read_bytes()
    put_in(cluster, 0, tmp_path / "old" / "0")
    put_in(cluster, 2)
    if not is_damaged:  # It turns up after the restore.
        folder(cluster, 1).rename(tmp_path / "1")
    start(cluster, *COORDINATORS)
    message = refusal(cluster, 0, "ringcheck restore")
    assert ("Coordinator 1 has saved what a restore would give up" in message) == is_damaged
    obey(cluster, message)
    await_restore(cluster)
    if not is_damaged:
        cluster.kill(1)
        put_back(cluster, tmp_path, 1)
        cluster.up()
    kept = given_up(cluster, 1)
    assert len(kept) == 1 and (kept[0] / "member/wal" / log.name).read_bytes() == entries


def blank_the_logs_first_sector(data):
    overwrite(min(data.glob("member/wal/*.wal")), 0, bytes(512))


def await_the_database(cluster, index):
    key = key_of(int(bookmark_of(cluster).split(".")[2]))
    eventually(lambda: key in database(cluster, index).read_bytes())


def save_in_the_database(cluster, index):
    """A write to that file is whole once a later one has begun."""
    jobs = []
    for _ in range(2):
        jobs.append(save_job(cluster, *COORDINATORS))
        await_the_database(cluster, index)
    return jobs[0]


def files_of(data):
    return {path.relative_to(data): hash(path.read_bytes()) for path in data.glob("member/*/*")}


def test_a_restore_keeps_the_jobs_of_three_disks_with_damaged_logs(start_cluster):
    cluster = start_cluster(0)
    jobs = [save_in_the_database(cluster, 1)]
    cluster.kill(0)
    jobs.append(save_job(cluster, 1, 2))
    cluster.kill(1, 2)
    for index in COORDINATORS:
        blank_the_logs_first_sector(folder(cluster, index) / "etcd")
    damaged = files_of(folder(cluster, 1) / "etcd")
    start(cluster, *COORDINATORS)
    message = refusal(cluster, 0, f"restore --dir {folder(cluster, 1)}")
    assert files_of(folder(cluster, 1) / "etcd") == damaged
    obey(cluster, message)
    await_restore(cluster)
    assert [files_of(data) for data in given_up(cluster, 1)] == [damaged]
    jobs.append(save_job(cluster, *COORDINATORS))
    cluster.kill(*COORDINATORS)
    cluster.up()
    for job in jobs:
        assert_everyone_has(cluster, job)


@pytest.mark.parametrize("harm", [blank_the_logs_first_sector, lose_the_log])
def test_the_only_backup_is_restored_as_far_as_its_database_and_its_damaged_log_go(start_cluster, tmp_path,
                                                                                   harm):
    """The second job is only in the log."""
    cluster = start_cluster(0)
    first = save_in_the_database(cluster, 1)
    back_up_all(cluster, tmp_path)
    second = save_job(cluster, *COORDINATORS)
    assert_everyone_has(cluster, second)
    cluster.kill(*COORDINATORS)
    data = folder(cluster, 1) / "etcd"
    shutil.copy(tmp_path / "1/etcd/member/snap/db", database(cluster, 1))
    harm(data)
    put_in(cluster, 0)
    put_in(cluster, 2)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)
    cluster.kill(2)  # A sound disk from before is of the same cluster, and is refilled.
    put_in(cluster, 2, tmp_path / "2")
    cluster.up()
    assert_everyone_has(cluster, first)
    if harm is lose_the_log:
        eventually(lambda: "log/" in str(cluster.call(1, "/cluster")["troubles"]))
    else:
        assert_everyone_has(cluster, second)


@known_bug("050-new-damaged-logs-lose-the-store")
def test_the_only_backup_is_restored_from_its_whole_log_if_its_database_is_wrecked(start_cluster):
    cluster = start_cluster(0)
    save_job(cluster, *COORDINATORS)
    cluster.kill(*COORDINATORS)
    wreck_the_database(folder(cluster, 1) / "etcd")
    put_in(cluster, 0)
    put_in(cluster, 2)
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    expect(serves_unless(cluster, 0, "all three disks are damaged"), right=True, known=False)


def test_of_two_damaged_logs_the_refusal_names_the_one_that_still_has_the_last_job(start_cluster, tmp_path):
    cluster = start_cluster(0)
    save_in_the_database(cluster, 0)
    save_in_the_database(cluster, 2)
    back_up_all(cluster, tmp_path)
    cluster.await_ready()
    (job,) = cluster.submit(0, litmus_job(note="a new text"))
    assert_everyone_has(cluster, job)
    cluster.kill(2)
    cluster.await_ready(0, 1)
    await_the_database(cluster, 0)  # So 2 cannot be ahead by chance.
    cluster.kill(0, 1)
    put_in(cluster, 1)
    for index in 0, 2:
        shutil.copy(tmp_path / f"{index}/etcd/member/snap/db", database(cluster, index))
    (log,) = folder(cluster, 0).glob("etcd/member/wal/*.wal")
    overwrite(log, log.read_bytes().rindex(b"blob/"), b"x")
    blank_the_logs_first_sector(folder(cluster, 2) / "etcd")
    start(cluster, *COORDINATORS)
    message = refusal(cluster, 0, "ringcheck restore")
    named = [index for index in COORDINATORS if f"restore --dir {folder(cluster, index)}" in message]
    assert named == [2]


def test_a_restore_takes_each_late_job_from_a_log_in_which_it_is_sound(start_cluster, tmp_path):
    cluster = start_cluster(0)
    save_in_the_database(cluster, 0)
    save_in_the_database(cluster, 2)
    back_up_all(cluster, tmp_path)
    cluster.await_ready()
    jobs = {note: cluster.submit(0, litmus_job(note=note))[0] for note in ("one text", "another text")}
    for job in jobs.values():
        assert_everyone_has(cluster, job)
    cluster.kill(*COORDINATORS)
    put_in(cluster, 1)
    for index, lost in (0, -2), (2, -1):
        shutil.copy(tmp_path / f"{index}/etcd/member/snap/db", database(cluster, index))
        (log,) = folder(cluster, index).glob("etcd/member/wal/*.wal")
        texts = list(dict.fromkeys(re.findall(rb"blob/\w+", log.read_bytes())))
        overwrite(log, log.read_bytes().rindex(texts[lost]), b"x")
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)
    for note, job in jobs.items():
        assert_everyone_has(cluster, job)
        assert note in str(cluster.call(1, f"/jobs/{job['job']}/variant"))


@pytest.mark.parametrize("key", [b"blob/", b"log/"])
def test_a_disk_that_lagged_does_not_win_the_rebuild(start_cluster, tmp_path, key):
    """The first job's text or entry is sound only in the log that lacks the second job."""
    cluster = start_cluster(0)
    save_in_the_database(cluster, 0)
    save_in_the_database(cluster, 2)
    back_up_all(cluster, tmp_path)
    cluster.await_ready()
    jobs = {"one text": cluster.submit(0, litmus_job(note="one text"))[0]}
    assert_everyone_has(cluster, jobs["one text"])
    cluster.kill(0)
    cluster.await_ready(1, 2)
    jobs["another text"] = cluster.submit(2, litmus_job(note="another text"))[0]
    cluster.call(2, "/jobs")
    cluster.kill(1, 2)
    put_in(cluster, 1)
    for index in 0, 2:
        shutil.copy(tmp_path / f"{index}/etcd/member/snap/db", database(cluster, index))
    blank_the_logs_first_sector(folder(cluster, 0) / "etcd")
    (log,) = folder(cluster, 2).glob("etcd/member/wal/*.wal")
    entries = log.read_bytes()
    text = list(dict.fromkeys(re.findall(rb"blob/\w+", entries)))[-2]
    at = entries.index(key, entries.rindex(text))
    overwrite(log, entries.rindex(entries[at:at + len(key_of(0))]), b"x")  # The write follows its condition.
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)
    for note, job in jobs.items():
        assert_everyone_has(cluster, job)
        assert note in str(cluster.call(1, f"/jobs/{job['job']}/variant"))


def leave_only_a_rebuilt_disk(cluster):
    """Unlike a young store, a rebuilt one has a snapshot. Gives its etcd's folder."""
    def stop_and_empty_the_others():
        save_in_the_database(cluster, 1)
        cluster.kill(*COORDINATORS)
        put_in(cluster, 0)
        put_in(cluster, 2)

    data = folder(cluster, 1) / "etcd"
    stop_and_empty_the_others()
    blank_the_logs_first_sector(data)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)
    stop_and_empty_the_others()
    return data


def assert_it_is_restored(cluster):
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    assert len(cluster.call(0, "/jobs")["jobs"]) == 4


def test_the_only_backup_is_restored_though_its_snapshot_is_damaged(start_cluster):
    cluster = start_cluster(0)
    data = leave_only_a_rebuilt_disk(cluster)
    (snapshot,) = data.glob("member/snap/*.snap")
    overwrite(snapshot, 60, b"\0")
    assert cluster.run("restore", "--dir", data.parent).returncode == 0
    assert_it_is_restored(cluster)


def test_a_rebuild_goes_on_after_a_kill_between_its_renames(start_cluster):
    cluster = start_cluster(0)
    data = leave_only_a_rebuilt_disk(cluster)
    assert cluster.run("restore", "--dir", data.parent).returncode == 0
    data.rename(data.with_name("etcd.rebuilt"))
    assert_it_is_restored(cluster)
