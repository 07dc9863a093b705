"""What coordinators do when some of them are away, and what `up` and `down` do."""
import base64
import contextlib
import os
import random
import re
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import COORDINATORS, LocalCluster, eventually, is_alive, litmus_job
from ports import first_port_of

PORT = first_port_of(__file__)


def others(index):
    return [other for other in COORDINATORS if other != index]


def ended(cluster, index, job):
    cluster.call(index, "/cancel", {"jobs": [job["job"]]})
    return cluster.call(index, "/wait", {"jobs": [job["job"]], "timeout_s": 60})["jobs"][0]


def test_without_a_majority_a_refusal_is_final_and_names_the_missing(start_cluster):
    cluster = start_cluster(0)
    queued, cancelled = cluster.submit(0, litmus_job(), litmus_job())
    result = ended(cluster, 0, cancelled)
    cluster.kill(1, 2)
    status, answer = cluster.api(0, "/api/v1/jobs", {"jobs": [litmus_job(key="refused")]})
    assert status == 503
    eventually(lambda: re.search("coordinator 1.*coordinator 2", str(cluster.call(0, "/cluster")["problem"])))
    assert cluster.api(0, f"/api/v1/jobs/{cancelled['job']}")[0] == 503  # The token may have been revoked.
    assert cluster.api(0, f"/api/v1/jobs/{queued['job']}")[0] == 503
    assert cluster.api(0, "/api/v1/jobs/3")[0] == 503
    cluster.up()
    assert [cluster.call(index, "/jobs")["total"] for index in COORDINATORS] == [2, 2, 2]
    assert cluster.call(0, f"/jobs/{cancelled['job']}") == result


def test_a_paused_scheduler_is_replaced_and_then_shows_nothing_stale(start_cluster):
    cluster = start_cluster(0)
    old = cluster.await_ready()
    (job,) = cluster.submit(old, litmus_job())
    cluster.signal(f"coordinator-{old}", signal.SIGSTOP)
    new = cluster.await_ready(*others(old))
    result = ended(cluster, new, job)
    (later,) = cluster.submit(new, litmus_job())
    assert result["state"] == "finished"
    with ThreadPoolExecutor() as pool:
        asks = [pool.submit(cluster.api, old, f"/api/v1/jobs/{one['job']}") for one in (job, later)]
        cluster.signal(f"coordinator-{old}", signal.SIGCONT)
    assert asks[0].result()[0] == 503 or asks[0].result()[1] == result
    assert asks[1].result()[0] in (200, 503)
    cluster.await_ready()
    assert cluster.call(old, "/cluster")["token"] > 1


def test_each_answer_under_faults_tells_the_truth(start_cluster):
    """Acknowledged means saved once, refused means never saved, and unknown is settled by the same key."""
    cluster = start_cluster(0)
    fates, done = {}, []

    def client(index):
        while not done:
            key = f"{index} {len(fates)} {random.random()}"
            fates[key] = cluster.api(index, "/api/v1/jobs", {"jobs": [litmus_job(key=key)]})
            if fates[key][0] == 0:
                eventually(lambda: done or cluster.api(index, "/api/v1/cluster")[0])

    def make_progress():
        count = len(fates)
        eventually(lambda: sum(status == 200 for status, _ in list(fates.values())[count:]) > 20)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(client, index) for index in COORDINATORS]
        try:
            for victims in ([0], [1, 2], [2], [0, 1, 2]):
                make_progress()
                cluster.kill(*victims)
                shutil.rmtree(cluster.dir / f"coordinator-{victims[0]}")
                cluster.up()
        finally:
            done.append(True)
    assert [client.result() for client in clients] == [None] * 3

    saved, page = [], {"next": 10**15}
    while page["next"]:
        page = cluster.call(0, f"/jobs?limit=1000&before={page['next']}")
        saved += [(job["key"], job["job"]) for job in page["jobs"]]
    ids = dict(saved)
    assert len(ids) == len(saved)
    for key, (status, answer) in fates.items():
        if status == 200:
            assert ids[key] == answer["jobs"][0]["job"]
        elif status == 503:
            assert key not in ids
        else:
            assert status == 0 or (status, answer["error"]["keys"]) == (504, [key])
            (job,) = cluster.submit(1, litmus_job(key=key))
            assert ids.get(key, job["job"]) == job["job"]


@pytest.mark.parametrize("quota", ["64M", "8M"])
def test_a_full_store_refuses_jobs_and_still_saves_results(start_cluster, quota):
    """The small store fills within a second."""
    cluster = start_cluster(0)
    cluster.kill(0)
    cluster.start_coordinator(0, "--store-quota", quota)
    cluster.await_ready()
    noise = random.Random(2)
    (job,) = cluster.submit(0, litmus_job())

    def is_full():
        big = litmus_job(note=base64.b64encode(noise.randbytes(740_000)).decode())
        status, answer = cluster.api(0, "/api/v1/jobs", {"jobs": [big]})
        assert status in (200, 507), answer
        return status == 507

    eventually(is_full, 120)
    assert ended(cluster, 0, job)["state"] == "finished"
    cluster.kill(0)
    cluster.up()
    assert not is_full()


def listening_ports(pid):
    inodes = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        try:
            inodes.add(os.readlink(descriptor))
        except FileNotFoundError:
            pass
    rows = [line.split() for table in ("tcp", "tcp6")
            for line in Path(f"/proc/{pid}/net/{table}").read_text().splitlines()[1:]]
    return {row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in inodes}


def test_only_loopback_is_open_and_a_peer_needs_the_key(start_cluster):
    cluster = start_cluster(0)
    assert listening_ports(cluster.etcd_pids(0)[0]) == set()
    pid = cluster.nodes()["coordinator-0"]["pid"]
    assert listening_ports(pid) == {f"0100007F:{PORT + i:04X}" for i in range(3)}
    private = [*(cluster.dir / "credentials").iterdir(), cluster.dir / "coordinator-0" / "sockets"]
    assert [path.stat().st_mode & 0o77 for path in private] == [0] * 4

    token = cluster.admin_token()

    def third_is_unreachable():
        return cluster.call(0, "/cluster", token=token)["coordinators"][2]["state"] == "unreachable"

    cluster.kill(2)
    eventually(third_is_unreachable)
    stranger = cluster.dir / "stranger"
    addresses = ",".join(f"127.0.0.1:{PORT + 3 * index}" for index in COORDINATORS)
    assert cluster.run("credentials", "--dir", stranger, "--coordinators", addresses).returncode == 0
    (cluster.dir / "credentials").rename(cluster.dir / "true credentials")
    (stranger / "credentials").rename(cluster.dir / "credentials")
    cluster.start_coordinator(2)
    status, answer = cluster.api(2, "/api/v1/jobs")
    assert status == 503 and answer["error"]["message"].count("is unreachable") == 2
    for _ in range(20):  # Each side calls the other about as often.
        assert third_is_unreachable() and cluster.etcd_pids(2) == []
        time.sleep(0.05)


def test_up_restarts_only_what_is_missing_and_down_leaves_nothing(start_cluster):
    cluster = start_cluster(2)
    before = cluster.nodes()
    assert [node["role"] for node in before.values()] == ["coordinator"] * 3 + ["worker"] * 2
    for name in ("coordinator-1", "worker-0"):
        cluster.signal(name, signal.SIGKILL)
    cluster.up("--workers", 3)
    after = cluster.nodes()
    started = {name for name in after if after[name] != before.get(name)}
    assert started == {"coordinator-1", "worker-0", "worker-2"}

    pids = [node["pid"] for node in after.values()] + [cluster.etcd_pids(index)[0] for index in COORDINATORS]
    cluster.signal("coordinator-0", signal.SIGSTOP)
    cluster.down()
    assert not any(map(is_alive, pids))


def test_a_failed_up_says_why_and_leaves_nothing(tmp_path):
    cluster = LocalCluster(tmp_path, PORT)
    with socket.create_server(("127.0.0.1", PORT + 3)):
        done = cluster.run("up", "--dir", tmp_path, "--workers", 0, "--port", PORT)
    assert done.returncode == 2 and f"Port {PORT + 3} of coordinator-1 is in use" in done.stderr
    assert not cluster.file.exists() or not any(is_alive(node["pid"]) for node in cluster.nodes().values())
    done = cluster.run("up", "--dir", tmp_path, "--workers", 0, "--port", PORT, "--etcd", "/nowhere")
    assert done.returncode == 4 and "etcd-server" in done.stderr
    assert not any(is_alive(node["pid"]) for node in cluster.nodes().values())


def test_an_identical_job_reuses_its_result_also_after_a_restart(start_cluster):
    cluster = start_cluster(1)
    (job,) = cluster.submit(0, litmus_job(), user="ada")
    (first,) = cluster.jobs("wait", job["job"])
    assert (first["verdict"], first["reused_from"]) == ("violation", None)
    trace = cluster.exchange(1, f"/api/v1/jobs/{job['job']}/trace")[1]
    cluster.down()
    cluster.up()

    same, *different = cluster.submit(2, litmus_job(), litmus_job(reuse=False),
                                      litmus_job(max_states=10**6), litmus_job(note="edited"), user="bob")
    assert (same["user"], same["reused_from"], same["digest"]) == ("bob", job["job"], first["digest"])
    assert cluster.exchange(0, f"/api/v1/jobs/{same['job']}/trace")[1] == trace
    assert [one["reused_from"] for one in different] == [None] * 3
    response, page = cluster.exchange(1, f"/api/v1/jobs/{same['job']}/trace.html")
    assert b"<html" in page
    assert response.headers["Content-Security-Policy"].startswith("sandbox allow-scripts;")
    levels = cluster.call(1, f"/jobs/{job['job']}/progress")["levels"]
    assert sum(width for _, width in levels) == first["states"]


def test_a_cancel_that_was_saved_is_never_called_refused(start_cluster):
    """Its coordinator's etcd dies while some cancels are between their save and their answer."""
    cluster = start_cluster(0, port_offset=60)
    refused = []
    for _ in range(4):
        cluster.await_ready()
        jobs = [job["job"] for job in cluster.submit(1, *[litmus_job()] * 200)]
        with ThreadPoolExecutor(16) as pool:
            calls = [pool.submit(cluster.api, 1, "/api/v1/cancel", {"jobs": [job]}) for job in jobs]
            calls[20].result()
            while not all(call.done() for call in calls):  # Left alone, it is back before anyone is refused.
                with contextlib.suppress(OSError):
                    for etcd in cluster.etcd_pids(1):
                        os.kill(etcd, signal.SIGKILL)
                time.sleep(0.005)
        refused += [job for job, call in zip(jobs, calls) if call.result()[0] == 503]
    cluster.await_ready()
    (last,) = cluster.submit(0, litmus_job())
    cluster.call(0, "/cancel", {"jobs": [last["job"]]})
    assert refused
    assert {job["state"] for job in cluster.call(0, "/wait", {"jobs": refused})["jobs"]} == {"queued"}
