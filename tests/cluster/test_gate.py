"""No acknowledged job is lost when a coordinator comes back with an old, empty or damaged disk."""
import itertools
import json
import os
import re
import shutil
import signal
import struct
import time

import pytest
from etcd_member import await_writes
from local_cluster import COORDINATORS, eventually, is_alive, litmus_job
from ports import first_port_of

PORT = first_port_of(__file__)


@pytest.fixture(scope="module")
def shared(start_shared_cluster):
    return start_shared_cluster(0)


@pytest.fixture
def cluster(shared):
    shared.up()
    return shared


def data(cluster, index):
    return cluster.dir / f"coordinator-{index}" / "etcd"


def copy_while_running(cluster, index, target):
    def copy_unless_renamed(source, copy):
        try:
            shutil.copy2(source, copy)
        except FileNotFoundError:
            if os.path.basename(os.path.dirname(source)) != "tally":
                raise

    (etcd,) = cluster.etcd_pids(index)
    os.kill(etcd, signal.SIGSTOP)
    shutil.copytree(data(cluster, index), target, ignore=shutil.ignore_patterns("*.tmp"),
                    copy_function=copy_unless_renamed)
    os.kill(etcd, signal.SIGCONT)


def save_job(cluster, *indices):
    cluster.await_ready(*indices)
    return cluster.submit(indices[0], litmus_job())[0]


def assert_everyone_has(cluster, job):
    cluster.await_ready()
    for index in COORDINATORS:
        assert cluster.call(index, f"/jobs/{job['job']}")["key"] == job["key"]


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("turn,roles", list(enumerate(itertools.permutations(COORDINATORS))))
def test_a_job_survives_on_one_disk(cluster, tmp_path, turn, roles, disk):
    """A and B save a job that C misses. B forgets it. Plain Raft now lets B and C outvote A."""
    a, b, c = roles
    if disk == "old":
        copy_while_running(cluster, b, tmp_path / "old")
    cluster.kill(c)
    job = save_job(cluster, a, b)
    cluster.kill(a, b)
    shutil.rmtree(data(cluster, b))
    if disk == "old":
        shutil.move(tmp_path / "old", data(cluster, b))

    cluster.start_coordinator(b)
    cluster.start_coordinator(c)
    for index, body in ((b, {"jobs": [litmus_job()]}), (c, None)):
        status, answer = cluster.api(index, "/api/v1/jobs", body)
        assert status == 503
        assert f"coordinator {a} (127.0.0.1:{PORT + 3 * a}) is unreachable" in answer["error"]["message"]
        assert cluster.etcd_pids(index) == []

    cluster.start_coordinator(a)
    if turn > 0:  # The coordinator that runs the gate crashes somewhere in the middle.
        time.sleep(0.03 * turn * turn)
        cluster.kill(0)
        cluster.start_coordinator(0)
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("index", COORDINATORS)
def test_an_old_disk_rejoins_a_running_pair(cluster, tmp_path, index):
    """The leader remembers a longer log of this member's, which makes a plain etcd panic."""
    others = [other for other in COORDINATORS if other != index]
    etcds = [cluster.etcd_pids(other) for other in others]
    copy_while_running(cluster, index, tmp_path / "old")
    job = save_job(cluster, index, *others)
    cluster.kill(index)
    cluster.await_ready(*others)
    shutil.rmtree(data(cluster, index))
    shutil.move(tmp_path / "old", data(cluster, index))
    cluster.start_coordinator(index)
    status, answer = cluster.api(index, f"/api/v1/jobs/{job['job']}")
    assert status == 503 or answer["key"] == job["key"]
    assert_everyone_has(cluster, job)
    assert [cluster.etcd_pids(other) for other in others] == etcds
    assert not (data(cluster, index).parent / "etcd.damaged").exists()


def refusal(cluster, index, words):
    """Waits until this coordinator refuses a job with these words; gives the message."""
    def message():
        status, answer = cluster.api(index, "/api/v1/jobs", {"jobs": [litmus_job()]})
        assert status == 503, answer
        return words in answer["error"]["message"] and answer["error"]["message"]
    return eventually(message)


def obey(cluster, message):
    """Runs the one command that a refusal names."""
    (command,) = re.findall("`ringcheck (.*?)`", message)
    done = cluster.run(*command.split())
    assert done.returncode == 0, done.stderr


def renew_token(cluster):
    (cluster.dir / "credentials" / "token").unlink()
    cluster.up()


def test_a_restore_needs_the_operators_word_and_reuses_no_id_or_token(start_cluster, tmp_path):
    cluster = start_cluster(0, port_offset=20)
    ada = cluster.run("token", "ada").stdout.strip()
    ids = [save_job(cluster, 2, 0, 1)["job"]]
    cluster.stop(2)
    shutil.copytree(data(cluster, 2), tmp_path / "backup")
    for _ in range(2):  # The second time, from a backup that is older than the first restore.
        ids += [save_job(cluster, 0, 1)["job"] for _ in range(3)]
        cluster.call(0, "/revoke", {"user": "ada"})
        cluster.kill(0, 1)
        shutil.rmtree(tmp_path / "lost", ignore_errors=True)
        shutil.move(data(cluster, 0), tmp_path / "lost")
        for index in (1, 2):
            shutil.rmtree(data(cluster, index))
        shutil.copytree(tmp_path / "backup", data(cluster, 2))
        for index in COORDINATORS:
            cluster.start_coordinator(index)
        obey(cluster, refusal(cluster, 1, "two disks are damaged or empty"))
        eventually(lambda: all(cluster.api(index, "/api/v1/jobs")[0] == 401 for index in COORDINATORS))
        renew_token(cluster)
        assert [cluster.api(index, "/api/v1/jobs", token=ada)[0] for index in COORDINATORS] == [401] * 3
        job = save_job(cluster, 0, 1, 2)
        assert int(job["job"]) > max(map(int, ids))
        assert [cluster.api(1, f"/api/v1/jobs/{one}")[0] for one in ids] == [200] + [404] * (len(ids) - 1)
        ids.append(job["job"])

        cluster.kill(*COORDINATORS)  # A lost disk turns up again, with a longer log from before the restore.
        shutil.rmtree(data(cluster, 0))
        shutil.move(tmp_path / "lost", data(cluster, 0))
        cluster.up()
        assert_everyone_has(cluster, job)
        cluster.kill(2)


def kill_etcd(cluster, index):
    (etcd,) = cluster.etcd_pids(index)
    os.kill(etcd, signal.SIGKILL)
    eventually(lambda: not is_alive(etcd))


@pytest.mark.parametrize("dead", COORDINATORS)
def test_with_one_dead_the_others_may_restart_cleanly_or_lose_their_etcd(cluster, dead):
    pair = [index for index in COORDINATORS if index != dead]
    cluster.kill(dead)
    jobs = [save_job(cluster, *pair)]
    for index in pair:
        cluster.stop(index)
        cluster.start_coordinator(index)
        jobs.append(save_job(cluster, *pair))
        kill_etcd(cluster, index)
        eventually(lambda: cluster.api(index, "/api/v1/summary")[0] == 200)
        jobs.append(save_job(cluster, *pair))

    cluster.kill(pair[0])
    cluster.start_coordinator(pair[0])
    obey(cluster, refusal(cluster, pair[1], "ringcheck rejoin"))
    jobs.append(save_job(cluster, *pair))
    cluster.up()
    for job in jobs:
        assert_everyone_has(cluster, job)


@pytest.mark.parametrize("swap", ["after a crash", "after a clean stop", "under its etcd"])
def test_the_backup_of_a_clean_stop_proves_nothing(cluster, tmp_path, swap):
    """0 and 1 save a job that 2 misses. 0 dies, and 1 returns as it was at an earlier clean stop."""
    cluster.stop(1)
    shutil.copytree(data(cluster, 1), tmp_path / "backup")
    cluster.up()
    paused = [cluster.nodes()["coordinator-2"]["pid"], *cluster.etcd_pids(2)]
    for pid in paused:
        os.kill(pid, signal.SIGSTOP)
    try:
        job = save_job(cluster, 0, 1)
        cluster.kill(0)
    finally:
        os.kill(paused[1], signal.SIGKILL)  # With it go the entries that wait in its sockets.
        os.kill(paused[0], signal.SIGCONT)
    eventually(lambda: cluster.call(1, "/cluster")["coordinators"][2]["state"] != "unreachable")

    if swap != "under its etcd":
        (cluster.kill if swap == "after a crash" else cluster.stop)(1)
    shutil.move(data(cluster, 1), tmp_path / "current")
    shutil.move(tmp_path / "backup", data(cluster, 1))
    if swap == "under its etcd":
        kill_etcd(cluster, 1)
    else:
        cluster.start_coordinator(1)
    time.sleep(1.5)
    refusal(cluster, 2, f"coordinator 1 (127.0.0.1:{PORT + 3}) waits at the start gate")
    assert cluster.etcd_pids(1) == []
    cluster.up()
    assert_everyone_has(cluster, job)


def test_an_etcd_that_does_not_start_costs_no_data_and_no_majority(cluster, tmp_path):
    """Nor does it count as a second lost disk, which would shut the gate."""
    program, starts = tmp_path / "etcd", tmp_path / "starts"
    program.write_text(f"#!/bin/sh\necho >> {starts}\nexit 1\n")
    program.chmod(0o755)
    aside = data(cluster, 0).with_name("etcd.damaged")
    shutil.rmtree(aside, ignore_errors=True)
    job = save_job(cluster, 1, 0, 2)
    cluster.kill(0)
    cluster.start_coordinator(0, "--etcd", program)
    eventually(lambda: starts.exists() and len(starts.read_text()) > 8)
    cluster.kill(1, 2)
    shutil.rmtree(data(cluster, 2))
    # An empty member also fails if it starts before its partner listens, and must get another try.
    fails_once = tmp_path / "fails-once"
    fails_once.write_text(f'#!/bin/sh\n[ "$1" != --version ] && mkdir {tmp_path}/failed && exit 1\n'
                          'exec etcd "$@"\n')
    fails_once.chmod(0o755)
    cluster.start_coordinator(1)
    cluster.start_coordinator(2, "--etcd", fails_once)
    cluster.await_ready(1, 2)
    program.unlink()
    program.symlink_to(shutil.which("etcd"))
    assert_everyone_has(cluster, job)
    assert not aside.exists()


def test_stores_that_took_no_writes_for_a_while_serve_again(cluster, tmp_path):
    """Each etcd fails on its own data and works on an empty folder, as if its log were read-only."""
    program, fault = tmp_path / "etcd", tmp_path / "fault"
    program.write_text(f'#!/bin/sh\ncase "$1" in --name=*) [ -e {fault} ] && exit 1;; esac\nexec etcd "$@"\n')
    program.chmod(0o755)
    fault.touch()
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(*COORDINATORS)
    for index in COORDINATORS:
        cluster.start_coordinator(index, "--etcd", program)
    eventually(lambda: "damaged or empty" in cluster.call(0, "/cluster")["problem"])
    fault.unlink()
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("version", ["3.5.16", "3.4.21", "3.4.3"])
def test_an_etcd_whose_log_the_gate_cannot_trust_never_sees_the_data(cluster, tmp_path, version):
    program, ran = tmp_path / "etcd", tmp_path / "ran"
    newer = f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: {version}" && exit\ntouch {ran}\n'
    program.write_text(newer)
    program.chmod(0o755)
    job = save_job(cluster, 1, 0, 2)
    cluster.kill(0)
    done = cluster.run("coordinator", "--index", 0, "--dir", data(cluster, 0).parent, "--etcd", program)
    assert done.returncode == 2 and f"is etcd {version}" in done.stderr

    # The program is upgraded under a running coordinator, and then put back.
    working = '#!/bin/sh\nexec etcd "$@"\n'
    program.write_text(working)
    cluster.start_coordinator(0, "--etcd", program)
    cluster.await_ready()
    program.write_text(newer)
    os.kill(cluster.etcd_pids(0)[0], signal.SIGKILL)
    eventually(lambda: f"is etcd {version}" in (cluster.dir / "logs" / "coordinator-0.log").read_text())
    program.write_text(working)
    assert_everyone_has(cluster, job)
    assert not ran.exists()


def log_frames(path):
    """The offset and size of each record of an etcd log file."""
    content, frames, offset = path.read_bytes(), [], 0
    while header := int.from_bytes(content[offset:offset + 8], "little"):
        size = (header & (1 << 56) - 1) + (header >> 56 & 7)
        frames.append((offset + 8, size))
        offset += 8 + size
    return frames


def overwrite(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def tear_the_log(folder):
    path = max(folder.glob("member/wal/*.wal"))
    offset, size = log_frames(path)[-1]
    overwrite(path, offset + size, struct.pack("<Q", 4096) + b"\x08\x02\x10\x01\x1a\xf0\x1fand no more")


def flip_a_bit_in_the_log(folder):
    path = max(folder.glob("member/wal/*.wal"))
    offset, size = max(log_frames(path), key=lambda frame: frame[1])
    overwrite(path, offset + size // 2, bytes([path.read_bytes()[offset + size // 2] ^ 1]))


def wreck_the_database(folder):
    overwrite(folder / "member" / "snap" / "db", 0, b"\xff" * 16384)


@pytest.mark.parametrize("harm,set_aside",
                         [(tear_the_log, False), (flip_a_bit_in_the_log, True), (wreck_the_database, True)])
def test_a_damaged_disk_in_a_full_restart(cluster, harm, set_aside):
    aside = data(cluster, 0).parent / "etcd.damaged"
    cluster.kill(2)
    job = save_job(cluster, 0, 1)
    cluster.kill(1)
    time.sleep(0.6)  # If it leads, 0 now gets the longest log, so the gate wants it.
    cluster.kill(0)
    harm(data(cluster, 0))
    cluster.up()
    assert_everyone_has(cluster, job)
    assert aside.exists() == set_aside
    shutil.rmtree(aside, ignore_errors=True)


@pytest.mark.parametrize("prefix", [b"log/0", b"blob/"])
def test_values_that_went_bad_in_the_database_are_repaired(cluster, prefix):
    """etcd has no checksums there, so it starts and serves them."""
    cluster.await_ready()
    job = cluster.submit(1, litmus_job(note=prefix.decode()))[0]
    cluster.call(1, "/cancel", {"jobs": [job["job"]]})
    routes = [f"/api/v1/jobs/{job['job']}{part}" for part in ("", "/variant")]
    eventually(lambda: cluster.api(1, routes[0])[1]["state"] == "finished")
    before = [cluster.api(1, route) for route in routes]
    database = data(cluster, 1) / "member" / "snap" / "db"
    await_writes(cluster, 1)
    cluster.kill(1)
    content = database.read_bytes()
    frames = list(re.finditer(re.escape(prefix) + rb"[0-9a-f/]+.{1,24}?\x28\xb5\x2f\xfd", content, re.DOTALL))
    assert frames
    for frame in frames:
        overwrite(database, frame.end() + 20, bytes([content[frame.end() + 20] ^ 4]))
    cluster.start_coordinator(1)
    cluster.await_ready()
    assert [cluster.api(1, route) for route in routes] == before
    assert any(prefix.decode() in log.read_text() for log in (cluster.dir / "logs").glob("coordinator-*"))


def test_the_gate_stays_shut_if_the_only_copy_may_be_damaged(cluster, tmp_path):
    cluster.kill(2)
    job = save_job(cluster, 0, 1)
    cluster.kill(0, 1)
    shutil.move(data(cluster, 1), tmp_path / "whole")
    shutil.move(data(cluster, 0), data(cluster, 0).with_name("gone"))
    shutil.copytree(tmp_path / "whole", data(cluster, 1))
    flip_a_bit_in_the_log(data(cluster, 1))
    for index in COORDINATORS:
        cluster.start_coordinator(index)
    eventually(lambda: "damaged" in cluster.call(2, "/cluster")["problem"])
    assert [cluster.etcd_pids(index) for index in COORDINATORS] == [[], [], []]

    cluster.kill(1)
    shutil.rmtree(data(cluster, 1))
    shutil.rmtree(data(cluster, 0).with_name("gone"))
    shutil.move(tmp_path / "whole", data(cluster, 1))
    cluster.start_coordinator(1)
    assert_everyone_has(cluster, job)


def test_etcd_is_started_again_through_the_gate(cluster):
    job = save_job(cluster, *COORDINATORS)
    (etcd,) = cluster.etcd_pids(1)
    os.kill(etcd, signal.SIGKILL)
    eventually(lambda: not is_alive(etcd) and cluster.etcd_pids(1) not in ([], [etcd]))
    eventually(lambda: cluster.api(1, "/api/v1/summary")[0] == 200)
    assert_everyone_has(cluster, job)


def test_an_empty_replacement_at_a_new_address_ends_the_wait(start_cluster):
    cluster = start_cluster(0, port_offset=20)
    job = save_job(cluster, *COORDINATORS)
    cluster.kill(0, 1)
    shutil.rmtree(cluster.dir / "coordinator-0")
    cluster.start_coordinator(1)
    assert "coordinator 0" in cluster.call(1, "/cluster")["problem"]

    nodes = json.loads(cluster.file.read_text())["nodes"]
    addresses = f"localhost:{PORT + 40},127.0.0.1:{PORT + 23},127.0.0.1:{PORT + 26}"
    copy = cluster.dir / "copy"
    shutil.copytree(cluster.dir / "credentials", copy / "credentials")
    assert cluster.run("credentials", "--dir", copy, "--coordinators", addresses).returncode == 0
    assert (copy / "credentials" / "token").read_text().strip() == cluster.admin_token()
    cluster.write_listing({**json.loads((copy / "cluster.json").read_text()), "nodes": nodes})
    cluster.start_coordinator(0)
    assert_everyone_has(cluster, job)


def test_a_folder_of_another_cluster_or_coordinator_is_refused(cluster, start_cluster):
    other = start_cluster(0, port_offset=20)
    other.kill(1, 2)
    done = other.run("coordinator", "--index", 1, "--dir", other.dir / "coordinator-2")
    assert done.returncode == 2 and "is the folder of coordinator 2" in done.stderr

    shutil.rmtree(data(other, 2))
    copy_while_running(cluster, 2, data(other, 2))
    other.start_coordinator(1)
    other.start_coordinator(2)
    eventually(lambda: "different clusters" in (other.call(1, "/cluster")["problem"] or ""))
    assert other.etcd_pids(2) == []
