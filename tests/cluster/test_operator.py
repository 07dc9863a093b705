"""Nothing that was saved is lost to `rejoin`, `restore` or a backup, if the operator tells the truth."""
import hashlib
import json
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from etcd_member import await_writes
from known_bugs import expect, known_bug
from local_cluster import COORDINATORS, RINGCHECK, eventually
from test_gate import assert_everyone_has, copy_while_running, obey, refusal, renew_token, save_job

NO_COMMAND = "bring back or replace each one that is unreachable"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(0)


def folder(cluster, index):
    return cluster.dir / f"coordinator-{index}"


def back_up(cluster, index, target):
    shutil.copytree(folder(cluster, index), target, ignore=shutil.ignore_patterns("*.tmp", "sockets"))


def put_in(cluster, index, source=None):
    """Replaces a folder with `source`, or empties it."""
    shutil.rmtree(folder(cluster, index), ignore_errors=True)
    if source:
        source.rename(folder(cluster, index))


def start(cluster, *indices):
    for index in indices:
        cluster.start_coordinator(index)


def etcd_after(path, command):
    """An etcd program that runs a shell command before each start."""
    path.write_text(f'#!/bin/sh\n[ "$1" = --version ] || {command}\nexec etcd "$@"\n')
    path.chmod(0o755)
    return path


def assert_cannot_rejoin(cluster, index, reason):
    refusal(cluster, index, NO_COMMAND)
    done = cluster.run("rejoin", "--dir", folder(cluster, index))
    assert done.returncode == 2 and reason in done.stderr
    assert cluster.etcd_pids(index) == []


def await_restore(cluster):
    eventually(lambda: all(cluster.api(index, "/api/v1/jobs")[0] == 401 for index in COORDINATORS))
    renew_token(cluster)


@pytest.mark.parametrize("sign", ["high-water", "tally", "word"])
def test_a_backup_without_its_log_founds_no_new_cluster(cluster, sign):
    save_job(cluster, 1, 0, 2)
    cluster.down()
    put_in(cluster, 0)
    put_in(cluster, 2)
    (log,) = folder(cluster, 1).glob("etcd/member/wal/*.wal")
    log.write_bytes(b"")
    if sign != "high-water":
        (folder(cluster, 1) / "etcd" / "high-water").unlink()
    if sign != "tally":
        shutil.rmtree(folder(cluster, 1) / "etcd" / "tally")
    if sign == "word":
        log.parent.rename(log.parent.with_name("away"))
        assert "holds a job store" in cluster.run("found", "--dir", folder(cluster, 1)).stderr
        log.parent.with_name("away").rename(log.parent)
        assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    start(cluster, *COORDINATORS)
    count = "" if sign == "high-water" else "all three "  # With its mark, it may be offered for a restore.
    assert not serves_unless(cluster, 0, count + "disks are damaged or empty")
    assert (folder(cluster, 1) / "etcd" / "member" / "snap" / "db").exists()


@pytest.mark.parametrize("has_database", [True, False])
def test_a_backup_whose_log_is_cut_short_is_not_restored(cluster, has_database):
    """It has no mark, as when the copying broke off."""
    save_job(cluster, 1, 0, 2)
    data = folder(cluster, 1) / "etcd"
    await_writes(cluster, 1)
    assert b"blob/" in (data / "member" / "snap" / "db").read_bytes()
    cluster.down()
    put_in(cluster, 0)
    put_in(cluster, 2)
    (log,) = data.glob("member/wal/*.wal")
    os.truncate(log, log.read_bytes().index(b"blob/"))
    (data / "high-water").unlink()
    if not has_database:
        shutil.rmtree(data / "member" / "snap")
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    (cluster.dir / "credentials" / "token").unlink()
    assert cluster.run("credentials", "--dir", cluster.dir).returncode == 0
    start(cluster, *COORDINATORS)
    assert not serves_unless(cluster, 0, "all three disks are damaged or empty")


def test_the_restore_that_such_a_refusal_names_may_come_between_two_starts(cluster):
    """`up` stops its nodes if they refuse."""
    save_job(cluster, 1, 0, 2)
    cluster.down()
    put_in(cluster, 0)
    put_in(cluster, 2)
    data = folder(cluster, 1) / "etcd"
    (data / "high-water").unlink()
    shutil.rmtree(data / "member" / "snap")
    assert cluster.run("restore", "--dir", folder(cluster, 1)).returncode == 0
    for _ in range(2):  # The word that came before the warning does not strike later.
        start(cluster, *COORDINATORS)
        message = refusal(cluster, 0, "no telling how many of its last jobs are gone")
        cluster.kill(*COORDINATORS)
    obey(cluster, message)
    start(cluster, *COORDINATORS)
    await_restore(cluster)


@pytest.mark.parametrize("has_mark", [True, False])
def test_the_operator_is_told_of_a_backup_that_lacks_only_its_mark(cluster, has_mark):
    job = save_job(cluster, 1, 0, 2)
    cluster.down()
    put_in(cluster, 0)
    put_in(cluster, 2)
    if not has_mark:
        (folder(cluster, 1) / "etcd" / "high-water").unlink()
    start(cluster, *COORDINATORS)
    said = [refusal(cluster, 0, "ringcheck restore")]
    said.append(cluster.run("restore", "--dir", folder(cluster, 1)).stderr)
    assert ["may lack its last jobs" in " ".join(text.split()) for text in said] == [not has_mark] * 2
    await_restore(cluster)
    assert_everyone_has(cluster, job)


def test_a_backup_is_not_vouched_for_by_a_peer_that_missed_a_rejoin(cluster, tmp_path):
    cluster.stop(2)
    back_up(cluster, 2, tmp_path / "backup")
    cluster.signal("coordinator-0", signal.SIGSTOP)
    try:
        start(cluster, 2)
        obey(cluster, refusal(cluster, 2, "ringcheck rejoin"))
        job = save_job(cluster, 1, 2)
        cluster.kill(1, 2)
    finally:
        cluster.signal("coordinator-0", signal.SIGCONT)
    put_in(cluster, 2, tmp_path / "backup")
    start(cluster, 2)
    refusal(cluster, 2, NO_COMMAND)
    cluster.up()
    assert_everyone_has(cluster, job)


def test_no_rejoin_while_a_silent_peer_holds_the_proof(cluster):
    cluster.kill(1)
    job = save_job(cluster, 0, 2)
    cluster.stop(2)
    cluster.signal("coordinator-0", signal.SIGSTOP)
    try:
        start(cluster, 1, 2)
        assert_cannot_rejoin(cluster, 2, "coordinator 0 holds the proof")
    finally:
        cluster.signal("coordinator-0", signal.SIGCONT)
    assert_everyone_has(cluster, job)


def test_no_rejoin_beside_a_backup_that_has_not_caught_up(cluster, tmp_path):
    cluster.kill(1)
    save_job(cluster, 0, 2)
    cluster.stop(2)
    back_up(cluster, 2, tmp_path / "backup")
    start(cluster, 2)
    job = save_job(cluster, 0, 2)
    cluster.kill(2)
    put_in(cluster, 2, tmp_path / "backup")
    held = etcd_after(tmp_path / "etcd", f"until [ -e {tmp_path}/go ]; do sleep 0.1; done")
    cluster.start_coordinator(2, "--etcd", held)
    start(cluster, 1)
    eventually(lambda: cluster.call(1, "/cluster")["coordinators"][2]["state"] == "catching up")
    cluster.kill(0)
    (tmp_path / "go").touch()
    assert_cannot_rejoin(cluster, 1, "a disk that has not caught up")
    cluster.up()
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("restored", [False, True])
def test_no_rejoin_for_a_machine_that_was_replaced_and_is_back(cluster, tmp_path, restored):
    save_job(cluster, *COORDINATORS)
    cluster.kill(1)
    folder(cluster, 1).rename(tmp_path / "mended")
    if restored:
        cluster.kill(2)
        put_in(cluster, 2)
        start(cluster, 1, 2)
        obey(cluster, refusal(cluster, 1, "ringcheck restore"))
        await_restore(cluster)
    cluster.up()
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(1, 2)
    put_in(cluster, 1, tmp_path / "mended")
    start(cluster, 1)
    assert_cannot_rejoin(cluster, 1, "another disk may have run in its place")
    if restored:  # With the third disk lost too, only the restored one is worth restoring from.
        put_in(cluster, 2)
        start(cluster, 2)
        message = refusal(cluster, 1, "ringcheck restore")
        assert str(folder(cluster, 1)) not in message
        obey(cluster, message)
        await_restore(cluster)
    cluster.up()
    assert_everyone_has(cluster, job)


def test_after_a_power_cut_two_may_rejoin_in_any_order(cluster):
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(*COORDINATORS)
    for index in (2, 1):
        start(cluster, index)
        assert cluster.run("rejoin", "--dir", folder(cluster, index)).returncode == 0
    assert int(save_job(cluster, 1, 2)["job"]) == int(job["job"]) + 1


def test_a_disk_that_takes_no_writes_is_left_out_of_a_cold_round(cluster):
    cluster.kill(2)
    job = save_job(cluster, 0, 1)  # So that 0 is one of the best two.
    cluster.kill(0, 1)
    script = 'mount --bind -o ro "$1/etcd" "$1/etcd" && exec "$0" coordinator --index 0 --dir "$@"'
    cluster.spawn(["unshare", "--map-root-user", "--mount", "sh", "-c", script,
                   RINGCHECK, folder(cluster, 0), "--cluster", cluster.file])
    start(cluster, 1, 2)
    cluster.await_ready(1, 2)
    assert cluster.call(2, f"/jobs/{job['job']}")["key"] == job["key"]


def test_a_log_that_may_not_be_read_stops_only_its_own_coordinator(cluster, tmp_path):
    job = save_job(cluster, 2, 0, 1)
    cluster.kill(2)
    save_job(cluster, 0, 1)  # So that the others hold all that it has vouched for.
    cluster.kill(0, 1)
    (wal,) = (folder(cluster, 2) / "etcd").glob("member/wal/*.wal")
    wal.chmod(0)
    command = ["unshare", "--user", RINGCHECK, "coordinator", "--index=2", "--dir", folder(cluster, 2)]
    with open(tmp_path / "log", "w") as log:  # In that namespace even root is held to a file's mode.
        cluster.spawn([*command, "--cluster", cluster.file], stderr=log)
    start(cluster, 0, 1)
    cluster.await_ready(0, 1)
    assert f"cannot read {wal.parent}" in (tmp_path / "log").read_text()
    wal.chmod(0o600)
    assert_everyone_has(cluster, job)
    assert not (folder(cluster, 2) / "etcd.damaged").exists()


def test_a_backup_of_the_word_to_restore_is_no_word(cluster, tmp_path):
    cluster.kill(*COORDINATORS)
    mask = os.umask(0o077)
    try:
        assert cluster.run("restore", "--dir", folder(cluster, 0)).returncode == 0
    finally:
        os.umask(mask)
    assert (folder(cluster, 0) / "restore").stat().st_mode & 0o777 == 0o644  # For any user.
    back_up(cluster, 0, tmp_path / "backup")
    put_in(cluster, 0, tmp_path / "backup")
    put_in(cluster, 1)
    put_in(cluster, 2)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)


def test_a_restore_that_waited_voids_what_was_made_meanwhile(cluster):
    cluster.stop(0)
    (folder(cluster, 0) / "home").unlink()  # So it knows no cluster to ask.
    subprocess.run([RINGCHECK, "restore", "--dir", folder(cluster, 0)], check=True)
    ada = cluster.run("token", "ada").stdout.strip()
    lost = save_job(cluster, 1, 2)
    cluster.call(1, "/revoke", {"user": "ada"})
    cluster.kill(1, 2)
    put_in(cluster, 1)
    put_in(cluster, 2)
    renew_token(cluster)  # It is made before the restore takes effect, and must work after it.
    assert [cluster.api(index, "/api/v1/jobs", token=ada)[0] for index in COORDINATORS] == [401] * 3
    assert int(save_job(cluster, *COORDINATORS)["job"]) > int(lost["job"])


def test_a_restore_beside_two_that_work_never_takes_effect(cluster):
    job = save_job(cluster, *COORDINATORS)
    cluster.stop(0)
    cluster.await_ready(1, 2)
    assert "has no effect" in cluster.run("restore", "--dir", folder(cluster, 0)).stdout
    cluster.kill(1, 2)
    start(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)


def test_nor_does_one_that_is_given_no_cluster_or_no_good_token(cluster, tmp_path):
    job = save_job(cluster, *COORDINATORS)
    cluster.stop(0)
    cluster.await_ready(1, 2)
    restore = "restore", "--dir", folder(cluster, 0)
    assert "has no effect" in subprocess.check_output([RINGCHECK, *restore], text=True)
    assert "has no effect" in cluster.run(*restore, token="void").stdout
    of_another = {**os.environ, "RINGCHECK_CLUSTER": str(tmp_path / "another.json")}
    assert "has no effect" in subprocess.check_output([RINGCHECK, *restore], text=True, env=of_another)
    without_keys = shutil.copy(cluster.file, tmp_path)
    for token in "void", None:
        assert cluster.run(*restore, "--cluster", without_keys, token=token).returncode == 2
    assert not (folder(cluster, 0) / "restore").exists()
    start(cluster, 0)
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("ahead_s", [0, 3600])
def test_a_restore_takes_effect_once_though_the_other_two_rejoin_first(cluster, ahead_s):
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(*COORDINATORS)
    assert cluster.run("restore", "--dir", folder(cluster, 0)).returncode == 0
    word = folder(cluster, 0) / "restore"
    time_ms, birthmark = word.read_text().split()
    word.write_text(f"{int(time_ms) + 1000 * ahead_s} {birthmark}\n")
    for index in 1, 2:
        start(cluster, index)
        assert cluster.run("rejoin", "--dir", folder(cluster, index)).returncode == 0
    cluster.await_ready(1, 2)
    start(cluster, 0)
    await_restore(cluster)
    eventually(lambda: not word.exists())
    cluster.kill(*COORDINATORS)
    start(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)


def test_a_restore_takes_effect_on_a_coordinator_that_runs_alone(cluster):
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(1, 2)
    assert cluster.run("restore", "--dir", folder(cluster, 0)).returncode == 0
    start(cluster, 1)
    assert cluster.run("rejoin", "--dir", folder(cluster, 1)).returncode == 0
    eventually(lambda: cluster.api(1, "/api/v1/jobs")[0] == 401)
    renew_token(cluster)
    assert_everyone_has(cluster, job)


def test_a_restore_waits_for_a_store_that_is_slow_to_open(cluster, tmp_path):
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(*COORDINATORS)
    put_in(cluster, 1)
    put_in(cluster, 2)
    cluster.start_coordinator(0, "--etcd", etcd_after(tmp_path / "etcd", "sleep 9"))
    start(cluster, 1, 2)
    obey(cluster, refusal(cluster, 0, "ringcheck restore"))
    await_restore(cluster)
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("second", ["empty", "old"])
def test_two_disks_that_went_back_need_a_restore(cluster, tmp_path, second):
    cluster.kill(2)
    kept = save_job(cluster, 0, 1)
    for index in (0, 1):
        cluster.stop(index)
        back_up(cluster, index, tmp_path / str(index))
        start(cluster, index)
        cluster.await_ready(0, 1)
    ada = cluster.run("token", "ada").stdout.strip()
    lost = save_job(cluster, 0, 1)
    cluster.call(0, "/revoke", {"user": "ada"})
    cluster.kill(0, 1)
    put_in(cluster, 0, tmp_path / "0")
    put_in(cluster, 1, tmp_path / "1" if second == "old" else None)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 2, "put back from a copy"))
    await_restore(cluster)
    assert_everyone_has(cluster, kept)
    assert cluster.api(0, "/api/v1/jobs", token=ada)[0] == 401
    assert int(save_job(cluster, *COORDINATORS)["job"]) > int(lost["job"])


def notes_in(file):
    return json.loads(file.read_text().splitlines()[1])


@pytest.mark.parametrize("second", ["empty", "image"])
def test_images_that_the_third_disk_has_outlived_need_a_restore(cluster, tmp_path, second):
    for index in (0, 1):  # The cluster goes on with a copy, so the original is what an image would be.
        cluster.stop(index)
        folder(cluster, index).rename(tmp_path / str(index))
        shutil.copytree(tmp_path / str(index), folder(cluster, index),
                        ignore=shutil.ignore_patterns("sockets"))
        cluster.up()
    kept = save_job(cluster, *COORDINATORS)
    ada = cluster.run("token", "ada").stdout.strip()
    passed = notes_in(folder(cluster, 0) / "etcd" / "high-water")["raft_index"]
    seen = folder(cluster, 2) / "seen"
    eventually(lambda: seen.exists() and seen.stat().st_size > 0)
    eventually(lambda: all(member["index"] >= passed for member in notes_in(seen)))
    cluster.kill(2)
    cluster.await_ready(0, 1)
    cluster.call(0, "/revoke", {"user": "ada"})
    cluster.kill(0, 1)
    put_in(cluster, 0, tmp_path / "0")
    put_in(cluster, 1, tmp_path / "1" if second == "image" else None)
    start(cluster, *COORDINATORS)
    obey(cluster, refusal(cluster, 2, "put back from a copy or an image"))
    await_restore(cluster)
    assert_everyone_has(cluster, kept)
    assert cluster.api(0, "/api/v1/jobs", token=ada)[0] == 401


def change_mark(coordinators_folder, change):
    file = coordinators_folder / "etcd" / "high-water"
    text = json.dumps(change(notes_in(file)))
    file.write_text(f"{hashlib.sha256(text.encode()).hexdigest()[:32]}\n{text}\n")


def erase_notes(coordinators_folder):
    """As in a folder of 0.3.0."""
    notes = {"birthmark", "standing"}
    change_mark(coordinators_folder, lambda mark: {key: mark[key] for key in mark.keys() - notes})


def test_three_disks_without_notes_need_no_restore(cluster):
    job = save_job(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)
    cluster.kill(*COORDINATORS)
    for index in COORDINATORS:
        erase_notes(folder(cluster, index))
    start(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)


def test_three_folders_can_be_moved_when_one_has_no_notes(cluster, tmp_path):
    job = save_job(cluster, *COORDINATORS)
    cluster.down()
    erase_notes(folder(cluster, 2))
    shutil.rmtree(folder(cluster, 2) / "etcd" / "tally")
    for index in COORDINATORS:
        back_up(cluster, index, tmp_path / "moved")
        put_in(cluster, index, tmp_path / "moved")
    start(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("backup", ["of 0.3.0", "written in place", "taken while it ran"])
def test_a_backup_that_bears_no_sign_of_a_copy_needs_a_restore(cluster, tmp_path, backup):
    save_job(cluster, *COORDINATORS)
    cluster.kill(2)
    if backup == "taken while it ran":
        copy_while_running(cluster, 0, tmp_path / "0" / "etcd")
    else:
        cluster.stop(0)
        back_up(cluster, 0, tmp_path / "0")
        start(cluster, 0)
    cluster.await_ready(0, 1)
    save_job(cluster, 0, 1)
    cluster.kill(0, 1)
    if backup == "of 0.3.0":
        erase_notes(tmp_path / "0")
        put_in(cluster, 0, tmp_path / "0")
    else:
        subprocess.run(["cp", "-r", f"{tmp_path}/0/.", folder(cluster, 0)], check=True)
    put_in(cluster, 1)
    start(cluster, *COORDINATORS)
    refusal(cluster, 2, "put back from a copy")


def test_two_folders_whose_modes_were_changed_need_no_restore(cluster):
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(*COORDINATORS)
    subprocess.run(["chmod", "-R", "o-rwx", folder(cluster, 0), folder(cluster, 1)], check=True)
    start(cluster, *COORDINATORS)
    assert_everyone_has(cluster, job)


def test_a_copy_of_the_whole_cluster_starts_and_uses_no_id_again(cluster, tmp_path):
    kept = save_job(cluster, *COORDINATORS)
    cluster.down()
    for index in COORDINATORS:
        back_up(cluster, index, tmp_path / str(index))
    ids = []
    for copied in (False, True):
        for index in COORDINATORS if copied else ():
            put_in(cluster, index, tmp_path / str(index))
        cluster.up()
        assert_everyone_has(cluster, kept)
        ids.append(int(save_job(cluster, *COORDINATORS)["job"]))
        cluster.down()
    assert ids[0] < ids[1]


def test_a_restore_on_disks_that_look_sound_voids_the_tokens_once(cluster):
    """They may be three images."""
    kept = save_job(cluster, *COORDINATORS)
    cluster.kill(*COORDINATORS)
    assert cluster.run("restore", "--dir", folder(cluster, 2)).returncode == 0
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    cluster.down()
    cluster.up()
    assert_everyone_has(cluster, kept)


def test_a_restore_on_three_copies_voids_the_tokens_and_a_needless_one_says_so(cluster, tmp_path):
    kept = save_job(cluster, *COORDINATORS)
    ada = cluster.run("token", "ada").stdout.strip()
    cluster.kill(*COORDINATORS)
    for index in COORDINATORS:
        back_up(cluster, index, tmp_path / str(index))
        put_in(cluster, index, tmp_path / str(index))
    with ThreadPoolExecutor(3) as pool:  # Any of them may have the longest log.
        done = pool.map(lambda index: cluster.run("restore", "--dir", folder(cluster, index)), COORDINATORS)
    assert [one.returncode for one in done] == [0] * 3
    start(cluster, *COORDINATORS)
    await_restore(cluster)
    assert_everyone_has(cluster, kept)
    assert cluster.api(0, "/api/v1/jobs", token=ada)[0] == 401
    eventually(lambda: "has no effect" in cluster.run("restore", "--dir", folder(cluster, 0)).stdout)
    assert_everyone_has(cluster, kept)


@known_bug("store-new-images-that-no-disk-has-outlived")
def test_a_revocation_outlasts_all_three_disks_and_every_witness(cluster, tmp_path):
    cluster.down()
    for index in COORDINATORS:
        back_up(cluster, index, tmp_path / str(index))
    cluster.up()
    ada = cluster.run("token", "ada").stdout.strip()
    cluster.call(0, "/revoke", {"user": "ada"})
    cluster.down()
    for index in COORDINATORS:
        put_in(cluster, index, tmp_path / str(index))
    cluster.up()
    expect(cluster.api(0, "/api/v1/jobs", token=ada)[0], right=401, known=200)


def serves_unless(cluster, index, words):
    """True once this coordinator lists its jobs, and False once it refuses with these words."""
    def outcome():
        status, answer = cluster.api(index, "/api/v1/jobs")
        return status if status == 200 or words in str(answer) else None
    return eventually(outcome) == 200


@known_bug("cluster-10-two-coordinators-wait-for-an-operator")
def test_two_that_crash_at_the_same_moment_need_no_operator_though_one_stays_away(cluster):
    cluster.kill(0, 1)
    start(cluster, 1)
    expect(serves_unless(cluster, 1, "ringcheck rejoin"), right=True, known=False)
