"""A disk that cannot be used, but holds jobs that no other does, is named to the operator and kept."""
import random
import re
import shutil

import pytest
from local_cluster import COORDINATORS, eventually, litmus_job
from test_bookmarks import await_refusal, back_up_all, bookmark_of
from test_damage import damage_value, database, log_of
from test_forks import await_words, put_back, serve_on_old_disks, set_later_disks_aside
from test_gate import (assert_everyone_has, copy_while_running, flip_a_bit_in_the_log, obey, overwrite,
                       refusal, save_job, wreck_the_database)
from test_lost_entries import key_of
from test_operator import await_restore, folder, put_in, serves_unless, start
from worker_support import workers

# In etcd's log, reads name keys too, at any time. Only a write has a zstd frame behind its key.
WRITTEN = rb"(?:/0000)?\x12(?s:..?)\x28\xb5\x2f\xfd"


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


def test_old_disks_that_gave_way_to_a_wrecked_one_give_back_what_it_lacks(start_cluster, tmp_path):
    """Only a start of etcd shows this damage. The log begins at a snapshot, so it cannot mend that."""
    cluster = start_cluster(0)
    restore_from_a_rebuilt_disk(cluster)
    shutil.rmtree(folder(cluster, 1) / "etcd.given-up")
    save_job(cluster, *COORDINATORS)
    earlier = cluster.call(0, "/jobs")["jobs"]
    later = set_later_disks_aside(cluster, tmp_path)
    put_back(cluster, tmp_path, 1)
    database(cluster, 1).write_bytes(b"\xff" * database(cluster, 1).stat().st_size)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 1, f"restore --dir {folder(cluster, 1)}"))
    await_restore(cluster)
    for job in *earlier, later:
        assert_everyone_has(cluster, job)
    assert len(given_up(cluster, 1)) == 1


def test_a_store_that_gave_way_can_be_put_back_by_hand_once_all_three_are_lost(start_cluster, tmp_path):
    cluster = start_cluster(0)
    first = save_job(cluster, *COORDINATORS)
    assert_everyone_has(cluster, first)
    later = set_later_disks_aside(cluster, tmp_path)
    put_back(cluster, tmp_path, 0, 1)
    start(cluster, *COORDINATORS)
    assert serves_unless(cluster, 0, "ringcheck restore")
    assert_everyone_has(cluster, later)
    cluster.kill(*COORDINATORS)
    for index in COORDINATORS:
        shutil.rmtree(folder(cluster, index) / "etcd" / "member")
    start(cluster, *COORDINATORS)
    refusal(cluster, 0, "is in etcd.damaged, and can be renamed to etcd")
    cluster.kill(*COORDINATORS)
    shutil.rmtree(folder(cluster, 2) / "etcd")
    (folder(cluster, 2) / "etcd.damaged").rename(folder(cluster, 2) / "etcd")
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, f"restore --dir {folder(cluster, 2)}"))
    await_restore(cluster)
    assert_everyone_has(cluster, first)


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


def test_the_only_backup_is_restored_from_its_whole_log_if_its_database_is_wrecked(start_cluster):
    cluster = start_cluster(0)
    job = save_job(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)
    keep_only_disk_1(cluster)
    wreck_the_database(folder(cluster, 1) / "etcd")
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    assert_everyone_has(cluster, job)


def test_so_it_is_if_its_log_is_damaged_too(start_cluster):
    cluster = start_cluster(0)
    job = save_job(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)
    keep_only_disk_1(cluster)
    wreck_the_database(folder(cluster, 1) / "etcd")
    blank_the_logs_first_sector(folder(cluster, 1) / "etcd")
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    assert_everyone_has(cluster, job)


def test_so_is_a_wrecked_database_with_nothing_else_once_the_operator_has_been_told(start_cluster):
    """It has enough texts for a tree of three levels."""
    cluster = start_cluster(1)
    assert cluster.run("drain", "worker-0").returncode == 0
    notes = [random.Random(seed).randbytes(12000).hex() for seed in range(200)]
    jobs = cluster.submit(0, *(litmus_job(note=note) for note in notes))
    save_in_the_database(cluster, 1)
    keep_only_disk_1(cluster)
    data = folder(cluster, 1) / "etcd"
    overwrite(database(cluster, 1), 0, bytes(8192))
    lose_the_log(data)
    (data / "high-water").unlink()
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "no telling how many of its last jobs are gone"))
    await_restore(cluster)
    cluster.kill(*COORDINATORS)
    cluster.up()
    for index, (job, note) in enumerate(zip(jobs, notes)):
        assert note in str(cluster.call(index % 3, f"/jobs/{job['job']}/variant"))
    eventually(lambda: workers(cluster)["worker-0"]["state"] == "drained")


def test_a_bare_store_is_refused_under_another_index(start_cluster):
    cluster = start_cluster(0)
    save_in_the_database(cluster, 1)
    keep_only_disk_1(cluster)
    folder(cluster, 0).mkdir()
    (folder(cluster, 1) / "etcd").rename(folder(cluster, 0) / "etcd")
    done = cluster.run("coordinator", "--index", 0, "--dir", folder(cluster, 0))
    assert done.returncode == 2 and "is the job store of coordinator 1" in done.stderr


class LateJobs:
    """Jobs that only the logs of the `disks` have, once those have stopped, and not their databases."""

    def __init__(self, cluster, backups, disks):
        self.cluster, self.backups, self.disks, self.jobs = cluster, backups, disks, {}
        for index in disks:
            save_in_the_database(cluster, index)
        back_up_all(cluster, backups)
        cluster.await_ready()

    def submit(self, note, *running):
        """Gives its text's key and its entry's."""
        (self.jobs[note],) = self.cluster.submit(running[0], litmus_job(note=note))
        for index in running:
            self.cluster.call(index, f"/jobs/{self.jobs[note]['job']}")
        entries = self.log(running[0]).read_bytes()
        return [re.findall(key + WRITTEN, entries)[-1] for key in (rb"(blob/\w+)", rb"(log/\d+)")]

    def log(self, index):
        (log,) = folder(self.cluster, index).glob("etcd/member/wal/*.wal")
        return log

    def stop(self, *running):
        self.cluster.kill(*running)
        for index in COORDINATORS:
            if index in self.disks:
                shutil.copy(self.backups / f"{index}/etcd/member/snap/db", database(self.cluster, index))
            else:
                put_in(self.cluster, index)

    def damage(self, index, key):
        write = re.search(key + WRITTEN, self.log(index).read_bytes())
        overwrite(self.log(index), write.start(), b"x")

    def refusal(self):
        start(self.cluster, *COORDINATORS)
        return refusal(self.cluster, 0, "ringcheck restore")

    def assert_a_restore_keeps_them(self):
        obey(self.cluster, self.refusal())
        await_restore(self.cluster)
        for note, job in self.jobs.items():
            assert_everyone_has(self.cluster, job)
            assert note in str(self.cluster.call(1, f"/jobs/{job['job']}/variant"))


def test_of_two_damaged_logs_the_one_that_still_has_the_last_job_gives_it(start_cluster, tmp_path):
    cluster = start_cluster(0)
    late = LateJobs(cluster, tmp_path, (0, 2))
    text, _ = late.submit("a new text", *COORDINATORS)
    cluster.kill(2)
    cluster.await_ready(0, 1)
    await_the_database(cluster, 0)  # So 2 cannot be ahead by chance.
    late.stop(0, 1)
    late.damage(0, text)
    blank_the_logs_first_sector(folder(cluster, 2) / "etcd")
    late.assert_a_restore_keeps_them()


def test_a_restore_takes_each_late_job_from_a_log_in_which_it_is_sound(start_cluster, tmp_path):
    late = LateJobs(start_cluster(0), tmp_path, (0, 2))
    texts = [late.submit(note, *COORDINATORS)[0] for note in ("one text", "another text")]
    late.stop(*COORDINATORS)
    for index, text in zip((0, 2), texts):
        late.damage(index, text)
    late.assert_a_restore_keeps_them()


@pytest.mark.parametrize("part", [0, 1], ids=["text", "entry"])
def test_a_disk_that_lagged_does_not_win_the_rebuild(start_cluster, tmp_path, part):
    """That part of the first job is sound only in the log that lacks the second job."""
    cluster = start_cluster(0)
    late = LateJobs(cluster, tmp_path, (0, 2))
    keys = late.submit("one text", *COORDINATORS)
    cluster.kill(0)
    cluster.await_ready(1, 2)
    late.submit("another text", 2)
    late.stop(1, 2)
    blank_the_logs_first_sector(folder(cluster, 0) / "etcd")
    late.damage(2, keys[part])
    late.assert_a_restore_keeps_them()


def test_nor_does_it_if_the_entries_that_it_lacks_are_sound_only_by_turns(start_cluster, tmp_path):
    cluster = start_cluster(0)
    late = LateJobs(cluster, tmp_path, COORDINATORS)
    text, _ = late.submit("on all three", *COORDINATORS)
    cluster.kill(0)
    cluster.await_ready(1, 2)
    entries = [late.submit(f"late text {number}", 1, 2)[1] for number in range(5)]
    late.stop(1, 2)
    blank_the_logs_first_sector(folder(cluster, 0) / "etcd")
    for index in 1, 2:
        for key in text, *entries[index - 1:4:2]:
            late.damage(index, key)
    late.assert_a_restore_keeps_them()


def test_an_entry_that_is_damaged_in_every_log_costs_no_job_beside_it(start_cluster, tmp_path):
    """Only the disk that lagged has the two before it."""
    cluster = start_cluster(0)
    late = LateJobs(cluster, tmp_path, COORDINATORS)
    early = [late.submit(f"early text {number}", *COORDINATORS)[1] for number in range(2)]
    cluster.kill(0)
    cluster.await_ready(1, 2)
    _, lost = late.submit("lost text", 1, 2)
    late.submit("late text", 1, 2)
    late.stop(1, 2)
    blank_the_logs_first_sector(folder(cluster, 0) / "etcd")
    last_early = int(early[-1][4:])
    for index in 1, 2:
        for key in {*early, key_of(last_early + 1), lost}:
            late.damage(index, key)
    del late.jobs["lost text"]
    late.assert_a_restore_keeps_them()


def test_an_entry_is_kept_if_only_an_unproven_one_on_another_disk_names_it(start_cluster, tmp_path):
    cluster = start_cluster(0)
    late = LateJobs(cluster, tmp_path, COORDINATORS)
    cluster.kill(0)
    cluster.await_ready(1, 2)
    before, named, unproven, lost, _ = (late.submit(f"text {number}", 1, 2)[1] for number in range(5))
    late.stop(1, 2)
    blank_the_logs_first_sector(folder(cluster, 0) / "etcd")
    for index, keys in (1, (before, unproven, lost)), (2, (named, lost)):
        for key in keys:
            late.damage(index, key)
    late.jobs = {note: late.jobs[note] for note in ("text 0", "text 1", "text 4")}
    late.assert_a_restore_keeps_them()


@pytest.mark.parametrize("wrecked", [(), (0,), (0, 1)])
def test_a_damaged_disk_that_went_further_is_restored_before_one_that_seems_sound(start_cluster, tmp_path,
                                                                                  wrecked):
    cluster = start_cluster(0)
    late = LateJobs(cluster, tmp_path, COORDINATORS)
    cluster.kill(0)
    cluster.await_ready(1, 2)
    for number in range(2):
        late.submit(f"late text {number}", 1, 2)
    late.stop(1, 2)
    for index in wrecked:
        wreck_the_database(folder(cluster, index) / "etcd")
    for index in 1, 2:
        blank_the_logs_first_sector(folder(cluster, index) / "etcd")
    late.assert_a_restore_keeps_them()


def test_so_is_one_that_has_lost_the_ids_of_the_members(start_cluster):
    cluster = start_cluster(0)
    save_job(cluster, *COORDINATORS)
    cluster.kill(2)
    cluster.await_ready(0, 1)
    job = save_job(cluster, 0, 1)
    cluster.kill(0, 1)
    put_in(cluster, 1)
    data = folder(cluster, 0) / "etcd"
    for path in database(cluster, 0), *data.glob("member/wal/*.wal"):
        for member in re.finditer(rb'{"id":', path.read_bytes()):
            overwrite(path, member.start(), b"x")
    blank_the_logs_first_sector(data)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, f"restore --dir {folder(cluster, 0)}"))
    await_restore(cluster)
    assert_everyone_has(cluster, job)
    cluster.kill(*COORDINATORS)
    cluster.up()
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("has_a_hole", [False, True])
def test_a_rebuild_keeps_the_jobs_of_a_lagging_disk_behind_a_stop_of_all(start_cluster, tmp_path, has_a_hole):
    """The damaged disk has kept its mark, and nothing since before that stop."""
    cluster = start_cluster(0)
    late = LateJobs(cluster, tmp_path, (0, 2))
    entries = [late.submit(f"text {number}", *COORDINATORS)[1] for number in range(3)]
    await_the_database(cluster, 0)
    cluster.stop(0)
    if has_a_hole:
        late.damage(0, entries[0])
        damage_value(cluster, entries[0], 0)
        del late.jobs["text 0"]
    cluster.await_ready(1, 2)
    save_job(cluster, 1, 2)
    cluster.kill(1, 2)
    put_in(cluster, 1)
    shutil.copy(tmp_path / "2/etcd/member/snap/db", database(cluster, 2))
    lose_the_log(folder(cluster, 2) / "etcd")
    late.assert_a_restore_keeps_them()


def test_a_long_gap_is_given_up_at_once(start_cluster, tmp_path):
    cluster = start_cluster(0)
    job = save_in_the_database(cluster, 1)
    back_up_all(cluster, tmp_path)
    for number in range(70):
        cluster.call(1, "/revoke", {"user": f"user-{number}"})
    keep_only_disk_1(cluster)
    shutil.copy(tmp_path / "1/etcd/member/snap/db", database(cluster, 1))
    lose_the_log(folder(cluster, 1) / "etcd")
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)
    assert_everyone_has(cluster, job)
    said = "".join(log_of(cluster, index) for index in COORDINATORS)
    stretches = re.findall(r"no disk has a sound copy of log/(\d+) to log/(\d+)", said)
    assert max(int(last) - int(first) for first, last in stretches) >= 69


def keep_only_disk_1(cluster):
    cluster.kill(*COORDINATORS)
    put_in(cluster, 0)
    put_in(cluster, 2)


def restore_from_a_rebuilt_disk(cluster):
    """Unlike a young store, a rebuilt one has a snapshot."""
    save_in_the_database(cluster, 1)
    keep_only_disk_1(cluster)
    blank_the_logs_first_sector(folder(cluster, 1) / "etcd")
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)


def leave_only_a_rebuilt_disk(cluster):
    """Gives its etcd's folder."""
    restore_from_a_rebuilt_disk(cluster)
    save_in_the_database(cluster, 1)
    keep_only_disk_1(cluster)
    return folder(cluster, 1) / "etcd"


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
