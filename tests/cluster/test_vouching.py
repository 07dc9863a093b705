"""Two coordinators that run serve with no operator, since workers vouch for them, and lose nothing by it."""
import json
import os
import shutil
import signal
import time

import pytest
from known_bugs import expect, known_bug
from local_cluster import COORDINATORS, RINGCHECK, eventually, is_alive
from ports import first_port_of
from test_bookmarks import start_worker
from test_gate import assert_everyone_has, obey, refusal, save_job
from test_operator import await_restore, back_up, folder, notes_in, put_in, serves_unless, start

PORT = first_port_of(__file__)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def tether(cluster, index):
    file = folder(cluster, index) / "etcd" / "tether"
    return notes_in(file)["tether"] if file.exists() and file.stat().st_size > 0 else {"number": 0}


def go_on_with(cluster, *pair):
    """Gives a job that only they hold."""
    def is_tied(index, partner):
        return tether(cluster, index).get("partner") == partner and not tether(cluster, index)["unproven"]
    eventually(lambda: is_tied(*pair) and is_tied(*reversed(pair)))
    return save_job(cluster, *pair)


def stop_at_once(cluster, *indices):
    for index in indices:
        cluster.signal(f"coordinator-{index}", signal.SIGTERM)
    eventually(lambda: not any(is_alive(cluster.nodes()[f"coordinator-{index}"]["pid"]) for index in indices))


def assert_they_serve(cluster, job, *pair):
    later = save_job(cluster, *pair)
    assert [cluster.call(index, f"/jobs/{job['job']}")["key"] for index in pair] == [job["key"]] * 2
    return later


def assert_stays_out(cluster, index):
    time.sleep(5)  # Workers would have started it after 3 s.
    assert cluster.etcd_pids(index) == []


def test_two_restart_in_every_way_while_the_third_is_away(cluster):
    cluster.kill(0)
    for stopped, killed in ((), (1,)), ((1, 2), ()), ((1,), (2,)), ((), (1, 2)):
        job = go_on_with(cluster, 1, 2)
        stop_at_once(cluster, *stopped)
        cluster.kill(*killed)
        start(cluster, *stopped, *killed)
        job = assert_they_serve(cluster, job, 1, 2)
    put_in(cluster, 0)
    start(cluster, 0)
    assert_everyone_has(cluster, job)


@pytest.mark.parametrize("stopped", [(0, 1), COORDINATORS])
def test_of_those_that_were_stopped_at_once_one_may_stay_away(cluster, stopped):
    job = save_job(cluster, *COORDINATORS)
    time.sleep(1)  # The worker dials each coordinator twice a second.
    stop_at_once(cluster, *stopped)
    start(cluster, *stopped[1:])
    assert_they_serve(cluster, job, 1, 2)


def test_one_whose_etcd_hangs_is_as_absent_as_a_dead_one(cluster):
    """It hangs just after its start, when the watch may not yet have asked it."""
    cluster.kill(2)
    start(cluster, 2)
    eventually(lambda: cluster.api(2, "/api/v1/jobs")[0] == 200)
    (hung,) = cluster.etcd_pids(2)
    os.kill(hung, signal.SIGSTOP)
    job = go_on_with(cluster, 0, 1)
    cluster.kill(1)
    start(cluster, 1)
    job = assert_they_serve(cluster, job, 0, 1)
    os.kill(hung, signal.SIGCONT)
    assert_everyone_has(cluster, job)


def test_the_one_that_crashed_first_needs_the_operators_word(cluster):
    """It looks like an image that stands in for a later disk."""
    cluster.kill(1)
    job = go_on_with(cluster, 0, 2)
    cluster.kill(0)
    start(cluster, 1)
    assert_stays_out(cluster, 1)
    obey(cluster, refusal(cluster, 1, "ringcheck rejoin"))
    assert_they_serve(cluster, job, 1, 2)


@known_bug("cluster-10-two-coordinators-wait-for-an-operator")
def test_the_one_that_crashed_first_may_be_the_one_that_returns(cluster):
    cluster.kill(1)
    go_on_with(cluster, 0, 2)
    cluster.kill(0)
    start(cluster, 1)
    expect(serves_unless(cluster, 1, "ringcheck rejoin"), right=True, known=False)


@pytest.mark.parametrize("worker", ["runs", "restarts", "is gone"])
def test_the_third_returns_as_another_goes(cluster, worker):
    cluster.signal("coordinator-0", signal.SIGSTOP)
    job = go_on_with(cluster, 1, 2)
    cluster.kill(2, *["worker-0"] * (worker != "runs"))
    cluster.signal("coordinator-0", signal.SIGCONT)
    if worker == "restarts":
        start_worker(cluster)
    elif worker == "is gone":
        obey(cluster, refusal(cluster, 1, "no worker is merely paused or cut off"))
    assert_they_serve(cluster, job, 0, 1)


def test_three_need_no_operator_though_the_partner_and_the_panel_are_lost(cluster):
    cluster.signal("coordinator-0", signal.SIGSTOP)
    job = go_on_with(cluster, 1, 2)
    cluster.kill(2, "worker-0")
    put_in(cluster, 2)
    start(cluster, 2)
    cluster.signal("coordinator-0", signal.SIGCONT)
    assert_everyone_has(cluster, job)


def test_an_image_that_only_the_worker_can_expose_stays_out(cluster, tmp_path):
    """Its partner sleeps through all that happens after the image."""
    cluster.signal("coordinator-0", signal.SIGSTOP)
    go_on_with(cluster, 1, 2)
    cluster.signal("coordinator-2", signal.SIGSTOP)
    eventually(lambda: not cluster.call(1, "/cluster")["ready"])
    data = folder(cluster, 1) / "etcd"
    shutil.copytree(data, tmp_path / "image", ignore=shutil.ignore_patterns("*.tmp", "tally"))
    cluster.signal("coordinator-0", signal.SIGCONT)
    job = go_on_with(cluster, 0, 1)
    cluster.kill(0, 1)
    shutil.rmtree(data / "tally")  # With that gone, and the same files, nothing shows a copy.
    shutil.copytree(tmp_path / "image", data, dirs_exist_ok=True)
    start(cluster, 1)
    cluster.signal("coordinator-2", signal.SIGCONT)
    refusal(cluster, 1, "ringcheck rejoin")
    assert_stays_out(cluster, 1)
    start(cluster, 0)
    assert_everyone_has(cluster, job)


def test_a_disk_stays_out_once_an_older_image_has_served_in_its_place(cluster, tmp_path):
    """Coordinator 0 sleeps through the image's time."""
    data = folder(cluster, 1) / "etcd"

    def put_back(name):
        shutil.rmtree(data / "tally")
        (data / "tether").unlink()
        (data / "high-water").unlink()
        (data / "high-water").hardlink_to(tmp_path / "mark")  # A start makes it anew, which shows a copy.
        shutil.copytree(tmp_path / name, data, dirs_exist_ok=True)

    save_job(cluster, *COORDINATORS)
    time.sleep(1)  # The worker dials each coordinator twice a second.
    stop_at_once(cluster, 1)
    (tmp_path / "mark").hardlink_to(data / "high-water")
    for name, lacks in ("disk", ()), ("image", ("tether",)):
        shutil.copytree(data, tmp_path / name, ignore=shutil.ignore_patterns("*.tmp", "tally", *lacks))
    job = go_on_with(cluster, 0, 2)
    cluster.signal("coordinator-0", signal.SIGSTOP)
    put_back("image")
    start(cluster, 1)
    assert_stays_out(cluster, 1)
    obey(cluster, refusal(cluster, 1, "ringcheck rejoin"))  # Wrongly, since it is a backup.
    job = assert_they_serve(cluster, job, 1, 2)
    time.sleep(1.5)  # The worker hears from each coordinator once a second.
    cluster.kill(1, 2)
    put_back("disk")
    start(cluster, 1)
    cluster.signal("coordinator-0", signal.SIGCONT)
    assert_stays_out(cluster, 1)
    start(cluster, 2)
    assert_everyone_has(cluster, job)


def test_one_that_is_tied_leaves_no_proof_with_the_third(cluster):
    """An image of it could meanwhile have served with its partner."""
    cluster.signal("coordinator-0", signal.SIGSTOP)
    job = go_on_with(cluster, 1, 2)
    cluster.kill(2, "worker-0")
    cluster.signal("coordinator-0", signal.SIGCONT)
    refusal(cluster, 1, "no worker is merely paused or cut off")
    stop_at_once(cluster, 1)
    start(cluster, 1)
    assert_stays_out(cluster, 1)
    start(cluster, 2)
    assert_everyone_has(cluster, job)


def test_a_copy_stays_out(cluster, tmp_path):
    cluster.kill(0)
    go_on_with(cluster, 1, 2)
    cluster.kill(1)
    back_up(cluster, 1, tmp_path / "copy")
    put_in(cluster, 1, tmp_path / "copy")
    start(cluster, 1)
    assert_stays_out(cluster, 1)


def test_a_worker_that_was_out_of_everyones_reach_deposes_nobody(cluster, tmp_path):
    """When the cut heals, its link to the scheduler is the last to come back."""
    leader = cluster.await_ready()
    token = cluster.call(leader, "/cluster")["token"]
    cluster.kill("worker-0")
    listing = json.loads(cluster.file.read_text())
    file = cluster.dir / "cut.json"

    def let_it_reach(*indices):
        for index, address in enumerate(listing["coordinators"]):
            address["worker_port"] = cluster.address(index)["worker_port"] if index in indices else PORT + 19
        file.with_suffix(".draft").write_text(json.dumps(listing))
        file.with_suffix(".draft").replace(file)

    let_it_reach()
    cluster.spawn([RINGCHECK, "worker", "--cluster", file, "--dir", tmp_path / "w",
                   "--port", "0", "--memory", "256M"])
    time.sleep(8)
    let_it_reach(*set(COORDINATORS) - {leader})
    time.sleep(4)
    let_it_reach(*COORDINATORS)
    eventually(lambda: cluster.call(leader, "/cluster")["workers"] == 1)
    assert cluster.call(leader, "/cluster")["token"] == token


def test_a_restore_on_a_stopped_cluster_takes_effect_though_the_other_two_start_first(cluster):
    cluster.kill(0)
    job = go_on_with(cluster, 1, 2)
    cluster.kill(1, 2)
    assert cluster.run("restore", "--dir", folder(cluster, 0)).returncode == 0
    start(cluster, 1, 2)
    cluster.await_ready(1, 2)
    start(cluster, 0)
    await_restore(cluster)
    assert_everyone_has(cluster, job)
