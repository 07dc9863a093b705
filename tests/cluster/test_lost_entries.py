"""An entry of the job log that is damaged in all three databases costs at most what it held."""
import re
import signal

import pytest
from local_cluster import COORDINATORS, eventually, litmus_job
from test_damage import damage_etcds_log, damage_value, database, flip, log_of
from test_gate import overwrite, renew_token, save_job
from test_operator import await_restore, folder, put_in, start


def key_of(number):
    return b"log/%012d" % number


def await_databases(cluster, number):
    """An entry that is only in etcd's log would come back sound."""
    for index in COORDINATORS:
        eventually(lambda: key_of(number) in database(cluster, index).read_bytes())


def lose(cluster, number, *indices):
    damage_value(cluster, key_of(number), *indices)
    damage_etcds_log(cluster, key_of(number), *indices)


@pytest.fixture
def cluster(start_cluster):
    """Entry 1 is a tenure, entries 2 to 6 hold the jobs 1 to 5, and entry 7 revokes Ada's token."""
    cluster = start_cluster(0)
    for _ in range(5):
        save_job(cluster, *COORDINATORS)
    cluster.ada = cluster.run("token", "ada").stdout.strip()
    cluster.call(0, "/revoke", {"user": "ada"})
    await_databases(cluster, 7)
    return cluster


def assert_serves(cluster, *jobs):
    cluster.await_ready()
    for index in COORDINATORS:
        assert sorted(int(job["job"]) for job in cluster.call(index, "/jobs")["jobs"]) == list(jobs)
        assert cluster.api(index, "/api/v1/jobs", token=cluster.ada)[0] == 401


def test_an_entry_that_one_log_of_etcd_still_holds_is_not_lost(cluster):
    cluster.down()
    damage_value(cluster, key_of(3), *COORDINATORS)
    damage_etcds_log(cluster, key_of(3), 0, 1)
    cluster.up()
    assert_serves(cluster, 1, 2, 3, 4, 5)


@pytest.mark.parametrize("numbers,jobs",
                         [([3], [1, 3, 4, 5]), ([1, 2, 4], [2, 4, 5]), ([6, 7], [1, 2, 3, 4])])
def test_the_other_jobs_are_served_and_no_token_or_id_comes_back(cluster, numbers, jobs):
    cluster.down()
    for number in numbers:
        lose(cluster, number, *COORDINATORS)
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    assert_serves(cluster, *jobs)
    troubles = cluster.call(1, "/cluster")["troubles"]
    assert sorted(int(re.match(r"log/(\d+) was lost", line)[1]) for line in troubles) == numbers
    new = int(save_job(cluster, *COORDINATORS)["job"])
    cluster.down()
    cluster.up()  # With the same token.
    assert_serves(cluster, *jobs, new)
    assert new > 5


def test_nothing_is_given_up_while_a_disk_is_away(cluster):
    cluster.kill(2)
    cluster.await_ready(0, 1)
    cluster.stop(1)
    lose(cluster, 3, 1)
    cluster.signal("coordinator-0", signal.SIGSTOP)
    lose(cluster, 3, 0)
    cluster.signal("coordinator-0", signal.SIGCONT)
    start(cluster, 1)
    eventually(lambda: "cannot be read" in log_of(cluster, 1))
    cluster.up()
    assert_serves(cluster, 1, 2, 3, 4, 5)


def test_coordinators_that_had_read_it_start_afresh(cluster):
    for index in COORDINATORS:
        damage_etcds_log(cluster, key_of(3), index)
        cluster.signal(f"coordinator-{index}", signal.SIGSTOP)  # Or one would mend another.
    damage_value(cluster, key_of(3), *COORDINATORS)
    for index in COORDINATORS:
        cluster.signal(f"coordinator-{index}", signal.SIGCONT)
    cluster.stop(2)
    start(cluster, 2)
    await_restore(cluster)
    assert_serves(cluster, 1, 3, 4, 5)


@pytest.mark.parametrize("has_mark, entry, byte", [
    (True, 3, 0), (False, 3, 0), (False, 8, 0),  # It is no key of the log any more.
    (False, 3, 10), (True, 3, 15)])  # Far on, and in another's place.
def test_a_backup_in_which_a_key_is_damaged_is_restored_whole(cluster, has_mark, entry, byte):
    save_job(cluster, *COORDINATORS)
    await_databases(cluster, 8)
    key = key_of(entry)
    cluster.down()
    damage_etcds_log(cluster, key, 1)
    content = database(cluster, 1).read_bytes()
    flip(database(cluster, 1), [found.start() + byte for found in re.finditer(key, content)], 0)
    if not has_mark:
        (folder(cluster, 1) / "etcd" / "high-water").unlink()
    for index in 0, 2:
        put_in(cluster, index)
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    assert_serves(cluster, 1, 2, 3, 4, 5, 6)


@pytest.mark.parametrize("strays, lost", [([5], []), ([4, 5], []), ([4], [4, 5])])
def test_an_entry_whose_damaged_key_lies_ahead_does_not_keep_that_place(cluster, strays, lost):
    cluster.down()
    if lost:  # Nothing then names the stray.
        for number in lost:
            damage_etcds_log(cluster, key_of(number), 1)
        damage_value(cluster, key_of(lost[-1]), 1)
    data = folder(cluster, 1) / "etcd"
    (log,) = data.glob("member/wal/*.wal")
    overwrite(log, 0, bytes(64))  # Or the others would be refilled from that.
    content = database(cluster, 1).read_bytes()
    for number in strays:
        flip(database(cluster, 1), [found.end() - 2 for found in re.finditer(key_of(number), content)], 0)
    for index in 0, 2:
        put_in(cluster, index)
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    assert_serves(cluster, *(job for job in range(1, 6) if job + 1 not in lost))
    for _ in range(8):  # Past entry 15.
        save_job(cluster, *COORDINATORS)
    assert str(cluster.call(1, "/cluster")["troubles"]).count("was lost") == len(lost)


def test_a_job_whose_result_is_lost_runs_again_and_one_that_reused_it_stands(start_cluster):
    cluster = start_cluster(1)
    (first,) = cluster.submit(0, litmus_job())
    (first,) = cluster.call(0, "/wait", {"jobs": [first["job"]], "timeout_s": 60})["jobs"]
    (second,) = cluster.submit(0, litmus_job())
    assert second["reused_from"] == first["job"]
    bookmark = cluster.exchange(0, "/api/v1/jobs")[0].headers["Bookmark"]
    last = int(bookmark.split(".")[2])
    await_databases(cluster, last)
    cluster.down()
    lose(cluster, last - 1, *COORDINATORS)
    start(cluster, *COORDINATORS)
    eventually(lambda: cluster.api(0, "/api/v1/jobs")[0] == 401)
    renew_token(cluster)
    jobs = cluster.jobs("wait", first["job"], second["job"])
    assert [job["verdict"] for job in jobs] == [first["verdict"]] * 2
    assert jobs[0]["finished_at"] != first["finished_at"]
