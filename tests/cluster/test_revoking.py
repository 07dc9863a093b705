"""Results name their workers, a revoked worker's `safe`s are void, and a void token learns nothing."""
import contextlib
import json
import os
import re
import shutil
import signal
import tempfile
import time

import pytest
from local_cluster import COORDINATORS, RINGCHECK, eventually, lanes, litmus_job
from test_sick_workers import start_worker, workers

RING = """param N = 1;
fabric { }
host a { mem x: 0..1; }
host b { mem y: 0..1; }
qp q: a <-> b { }
process p on a { write(q, b.y, 1); poll(q); assert(N % 2 == 1, "N is even"); }
"""


def ring_job(n, **options):
    return {"variant": {"files": [{"name": "t.ring", "text": RING}], "defines": {"N": str(n)}}, **options}


def job(cluster, number):
    return cluster.call(0, f"/jobs/{number}")


def finished(cluster, submitted):
    return eventually(lambda: (now := job(cluster, submitted["job"]))["state"] == "finished" and now)


def names(result):
    return [worker["name"] for worker in result["searched_by"]]


def state_of(cluster, name):
    return workers(cluster).get(name, {}).get("state")


def revoke(cluster, *arguments):
    done = cluster.run("revoke", *arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout


def counters(cluster):
    text = cluster.exchange(0, "/metrics")[1].decode()
    found = re.findall(r"^ringcheck_((?:elections|jobs_\w+|states)_total\S*) (\d+)$", text, re.MULTILINE)
    return {name: int(value) for name, value in found}


def test_its_safes_are_void_until_another_worker_has_run_them(start_cluster, tmp_path):
    """It is the only worker at first, so a verdict can only be its own."""
    cluster = start_cluster(1)
    (tmp_path / "t.ring").write_text(RING)
    (tmp_path / "night.json").write_text(json.dumps({"name": "rings", "jobs": [{"file": "t.ring"}]}))
    first, broken = (finished(cluster, one) for one in cluster.submit(0, ring_job(1), ring_job(2)))
    reused = finished(cluster, *cluster.submit(0, ring_job(1)))
    assert cluster.run("nightly", tmp_path / "night.json", "--wait").returncode == 0
    own = {"name": "worker-0", "id": workers(cluster)["worker-0"]["id"]}
    assert reused["reused_from"] == first["job"]
    assert first["searched_by"] == broken["searched_by"] == reused["searched_by"] == [own]

    counted = counters(cluster)
    assert counted['jobs_finished_total{verdict="safe"}'] == 3 and counted["states_total"] > 0
    assert "3 jobs lost a `safe`" in revoke(cluster, "worker-0")
    assert all(now >= counted[name] for name, now in counters(cluster).items())
    later = cluster.submit(0, ring_job(1), ring_job(3))
    eventually(lambda: state_of(cluster, "worker-0") == "revoked")
    for index in COORDINATORS:
        for one in first, reused, *later:
            now = cluster.call(index, f"/jobs/{one['job']}")
            assert (now["state"], now["verdict"]) == ("queued", None)
    assert job(cluster, first["job"])["voided_by"] == "worker-0"
    assert job(cluster, broken["job"]) == broken
    assert cluster.run("report", tmp_path / "night.json").returncode != 0

    cluster.down()
    for index in COORDINATORS:
        cluster.start_coordinator(index)
    cluster.await_ready()
    start_worker(cluster, "sound")
    assert counted["elections_total"] <= counters(cluster)["elections_total"] < 100
    everything = cluster.call(0, "/jobs")["jobs"]
    assert len(everything) == 6  # The night's job is among them.
    for one in everything:
        if one["job"] == broken["job"]:
            continue
        assert (finished(cluster, one)["verdict"], names(job(cluster, one["job"]))) == ("safe", ["sound"])
    assert job(cluster, reused["job"])["reused_from"] == first["job"]
    assert cluster.run("report", tmp_path / "night.json").returncode == 0


def test_revoking_a_users_tokens_leaves_a_worker_of_that_name_alone(lone_worker):
    first = finished(lone_worker, *lone_worker.submit(0, ring_job(1)))
    assert lone_worker.run("token", "worker-0", "--revoke").returncode == 0
    assert lone_worker.call(0, "/workers")["revoked"] == {"names": [], "ids": []}
    assert job(lone_worker, first["job"]) == first


def test_it_comes_back_only_when_the_operator_says_so(start_cluster):
    cluster = start_cluster(0)
    seen = []

    def listed():
        return {(one["name"], one["id"]): one["state"] for one in cluster.call(0, "/workers")["workers"]}

    def comes_as(name, folder="own", hears_it=False):
        flags = ["--cluster", cluster.file, "--port", "0", "--name", name, "--dir", cluster.dir / folder]
        cluster.spawn([RINGCHECK, "worker", *flags])
        new = eventually(lambda: {who: state for who, state in listed().items() if who not in seen})
        seen.extend(new)
        if hears_it:
            eventually(lambda: (cluster.dir / folder / "ringcheck-worker-secret").stat().st_size > 32)
        cluster.children[-1].kill()
        cluster.children[-1].wait()
        return list(new.values())

    assert comes_as("first") == ["idle"]
    revoke(cluster, "first")
    assert comes_as("renamed", hears_it=True) == ["revoked"]
    shutil.copytree(cluster.dir / "own", cluster.dir / "copy")  # As in a move to another file system.
    assert comes_as("moved", "copy") == ["revoked"]
    shutil.rmtree(cluster.dir / "own")
    assert comes_as("first") == ["revoked"]
    revoke(cluster, "--undo", "first")
    shutil.rmtree(cluster.dir / "own")
    assert comes_as("first") == ["idle"]
    assert cluster.call(0, "/workers")["revoked"] == {"names": [], "ids": [seen[0][1]]}


@pytest.fixture
def elsewhere(tmp_path):
    """A folder on another file system."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        if os.stat(folder).st_dev == tmp_path.stat().st_dev:
            pytest.skip("it needs two file systems")
        yield folder


@contextlib.contextmanager
def worker_in(cluster, name, folder):
    """Gives its first row in /workers."""
    flags = ["--cluster", cluster.file, "--port", "0", "--name", name, "--dir", folder, "--disk", "1G"]
    process = cluster.spawn([RINGCHECK, "worker", *flags])
    try:
        yield eventually(lambda: workers(cluster).get(name))
    finally:
        process.kill()
        process.wait()


def test_one_that_was_revoked_while_it_was_down_stays_out_on_another_file_system(start_cluster, elsewhere):
    cluster = start_cluster(0)
    with worker_in(cluster, "first", cluster.dir / "own") as first:
        assert first["state"] == "idle"
    revoke(cluster, "first")
    with worker_in(cluster, "copy", shutil.copytree(cluster.dir / "own", f"{elsewhere}/copy")) as copy:
        assert copy["state"] == "idle"
    folder = shutil.move(cluster.dir / "own", elsewhere)
    with worker_in(cluster, "moved", folder) as moved:
        assert moved["state"] == "revoked"
        eventually(lambda: os.path.getsize(f"{folder}/ringcheck-worker-secret") > 32)
    with worker_in(cluster, "late-copy", shutil.copytree(folder, f"{elsewhere}/late")) as late_copy:
        assert late_copy["state"] == "revoked"


def test_a_running_worker_is_revoked_with_its_former_id(start_cluster, elsewhere):
    cluster = start_cluster(0)
    with worker_in(cluster, "first", cluster.dir / "own") as first:
        pass
    with worker_in(cluster, "moved", shutil.move(cluster.dir / "own", elsewhere)) as moved:
        result = finished(cluster, *cluster.submit(0, ring_job(1)))
        assert names(result) == ["moved"]
        assert "1 job lost a `safe`" in revoke(cluster, "first")
        eventually(lambda: state_of(cluster, "moved") == "revoked")
    assert job(cluster, result["job"])["voided_by"] == "moved"
    assert set(cluster.call(0, "/workers")["revoked"]["ids"]) == {first["id"], moved["id"]}


def test_so_is_one_that_is_no_longer_registered(start_cluster, elsewhere):
    cluster = start_cluster(0)
    with worker_in(cluster, "w", cluster.dir / "own") as first:
        pass
    with worker_in(cluster, "w", shutil.move(cluster.dir / "own", elsewhere)):
        eventually(lambda: workers(cluster)["w"]["id"] != first["id"])
        result = finished(cluster, *cluster.submit(0, ring_job(1)))
    later = result["searched_by"][0]["id"]
    with worker_in(cluster, "w", cluster.dir / "another"):  # It takes that one's place in the list.
        eventually(lambda: workers(cluster)["w"]["id"] != later)
    assert "1 job lost a `safe`" in revoke(cluster, first["id"])
    assert set(cluster.call(0, "/workers")["revoked"]["ids"]) == {first["id"], later}


def test_so_is_one_that_is_away_under_each_later_id_and_no_earlier_one(start_cluster, elsewhere):
    cluster = start_cluster(0)
    places = [cluster.dir / "0", f"{elsewhere}/1", cluster.dir / "2", f"{elsewhere}/3"]
    ids = []
    for number, place in enumerate(places):
        if number > 0:
            shutil.move(places[number - 1], place)
        with worker_in(cluster, "w", place):
            ids.append(eventually(lambda: (now := workers(cluster)["w"]["id"]) not in ids and now))
            finished(cluster, *cluster.submit(0, ring_job(2 * number + 1)))
    assert cluster.run("drain", "w").returncode == 0  # It waits until the list of workers is saved.
    cluster.down()
    for index in COORDINATORS:
        cluster.start_coordinator(index)
    cluster.await_ready()
    assert "3 jobs lost a `safe`" in revoke(cluster, ids[1])
    assert cluster.call(0, "/workers")["revoked"] == {"names": [], "ids": sorted(ids[1:])}


def test_a_job_under_way_begins_again_without_a_worker_that_has_left_it(start_cluster):
    cluster = start_cluster(3)
    (submitted,) = cluster.jobs("submit", *lanes(6, 16), "--workers", 2)
    eventually(lambda: job(cluster, submitted["job"])["depth"] > 5)
    left, stays = (name for name, worker in workers(cluster).items() if worker["jobs"])
    cluster.signal(stays, signal.SIGSTOP)
    revoke(cluster, workers(cluster)[left]["id"])
    cluster.signal(stays, signal.SIGCONT)
    result = eventually(lambda: (now := job(cluster, submitted["job"]))["verdict"] and now, timeout_s=300)
    assert (result["verdict"], result["states"]) == ("safe", 16**6)
    assert set(names(result)) == {"worker-0", "worker-1", "worker-2"} - {left}
    assert "voided_by" not in result


@pytest.mark.parametrize("body, status", [
    ({"workers": ["nobody"]}, 404), ({"workers": [""]}, 404), ({"workers": ["worker-0", "nobody"]}, 404),
    ({"workers": "worker-0"}, 400), ({"workers": ["worker-0"], "user": "ada"}, 400),
    ({"workers": ["worker-0"], "undo": 1}, 400)])
def test_a_bad_order_revokes_nobody(lone_worker, body, status):
    assert lone_worker.api(0, "/api/v1/revoke", body)[0] == status
    assert lone_worker.call(0, "/workers")["revoked"] == {"names": [], "ids": []}


def test_only_an_administrator_revokes(lone_worker):
    token = lone_worker.run("token", "ada").stdout.strip()
    assert lone_worker.api(0, "/api/v1/revoke", {"workers": ["worker-0"]}, token)[0] == 403
    assert finished(lone_worker, *lone_worker.submit(0, litmus_job()))["verdict"] == "violation"


@pytest.fixture(scope="module")
def lone_worker(start_shared_cluster):
    return start_shared_cluster(1, port_offset=40)


def test_a_coordinator_that_missed_a_revocation_tells_its_token_nothing(start_cluster):
    cluster = start_cluster(0)
    token = cluster.run("token", "ada").stdout.strip()
    cluster.kill(2)
    cluster.await_ready(0, 1)
    assert cluster.run("token", "ada", "--revoke").returncode == 0
    cluster.stop(0)
    cluster.stop(1)

    def answers():
        response, metrics = cluster.exchange(2, "/metrics", token=token)
        return *cluster.api(2, "/api/v1/cluster", token=token), response.status, metrics.decode()

    def is_told_only_of_health():
        status, view, metrics_status, metrics = answers()
        shown = {line.split()[0].split("{")[0] for line in metrics.splitlines() if line[0] != "#"}
        assert metrics_status == 401 or shown == {
            "ringcheck_ready", "ringcheck_scheduling", "ringcheck_coordinators", "ringcheck_troubles"}
        kept_back = ("leader", "token", "workers", "worker_states", "store_bytes", "store_quota_bytes")
        assert status == 401 or (view["ready"], {view[key] for key in kept_back}) == (False, {None})
        return status == 200

    cluster.start_coordinator(2)
    assert is_told_only_of_health()
    for index in 0, 1:
        cluster.start_coordinator(index)
    eventually(lambda: not is_told_only_of_health())


def test_a_coordinator_that_cannot_start_its_store_asks_the_others_about_a_token(start_cluster, tmp_path):
    cluster = start_cluster(0)
    token = cluster.run("token", "ada").stdout.strip()
    cluster.stop(2)
    cluster.await_ready(0, 1)
    assert cluster.run("token", "ada", "--revoke").returncode == 0
    etcd = tmp_path / "etcd"
    etcd.write_text('#!/bin/sh\n[ "$1" = --version ] && exec etcd --version\nexit 1\n')
    etcd.chmod(0o755)
    cluster.start_coordinator(2, "--etcd", etcd)
    eventually(lambda: cluster.call(2, "/cluster")["coordinators"][0]["state"] == "ready")
    assert cluster.call(2, "/cluster")["ready"] is False
    for path in "/api/v1/cluster", "/metrics":
        assert cluster.exchange(2, path, token=token)[0].status == 401


def test_a_night_with_assumptions_runs_again_whole_across_an_election(start_cluster, tmp_path):
    """The same command again must not pass on what is void, and no job may keep the worker's name."""
    cluster = start_cluster(1)
    (tmp_path / "t.ring").write_text(RING)
    (tmp_path / "night.json").write_text(json.dumps({"name": "rings", "jobs": [{"file": "t.ring"}]}))
    assert cluster.run("submit", tmp_path / "t.ring", "--assumptions", "--wait").returncode == 0
    assert cluster.run("submit", tmp_path / "t.ring", "--assumptions", "--wait").returncode == 0
    assert cluster.run("nightly", tmp_path / "night.json", "--wait").returncode == 0

    def jobs():
        return [job(cluster, one["job"]) for one in cluster.call(0, "/jobs?limit=1000")["jobs"]]

    before = jobs()
    assert len(before) > 3
    revoke(cluster, "worker-0")
    scheduler = cluster.call(0, "/cluster")["leader"]
    cluster.kill(scheduler)
    cluster.start_coordinator(scheduler)
    cluster.await_ready()
    assert cluster.run("nightly", tmp_path / "night.json").returncode == 0
    assert cluster.run("report", tmp_path / "night.json").returncode != 0
    assert "safe" not in {one["verdict"] for one in jobs()}
    start_worker(cluster, "sound")
    eventually(lambda: all(one["verdict"] for one in jobs()))
    after = {one["job"]: one for one in jobs()}
    assert [after[one["job"]]["verdict"] for one in before] == [one["verdict"] for one in before]
    assert {tuple(names(one)) for one in after.values() if one["verdict"] == "safe"} == {("sound",)}
    assert cluster.run("report", tmp_path / "night.json").returncode == 0


def test_a_voided_job_that_had_reused_a_result_keeps_its_finish_by(start_cluster):
    cluster = start_cluster(1)
    first = finished(cluster, *cluster.submit(0, ring_job(1)))
    deadline = int(time.time()) + 10
    [reused] = cluster.submit(0, ring_job(1, finish_by=deadline))
    source = finished(cluster, reused)["reused_from"]
    revoke(cluster, "worker-0")
    if time.time() >= deadline:
        pytest.skip("a revocation this late lifts the limit")
    assert source == first["job"]
    assert finished(cluster, reused)["cause"] == "finish_by"
    assert job(cluster, source)["state"] == "queued"
