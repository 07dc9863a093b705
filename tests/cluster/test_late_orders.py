"""Revocations and drains, with coordinators that are paused or have no majority."""
import contextlib
import http.client
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from local_cluster import COORDINATORS, eventually, litmus_job


def token_of(cluster, *arguments):
    return cluster.run("token", *arguments).stdout.strip()


def send(cluster, index, route, body):
    connection = http.client.HTTPConnection("127.0.0.1", cluster.address(index)["api_port"], timeout=90)
    connection.request("POST", "/api/v1" + route, json.dumps(body),
                       {"Authorization": f"Bearer {cluster.admin_token()}"})
    return connection


def order(cluster, index, route, body):
    eventually(lambda: cluster.api(index, "/api/v1" + route, body)[0] == 200)


def worker_state(cluster, index):
    """Of worker-0, once a scheduler has heard from it."""
    def settled():
        workers = cluster.api(index, "/api/v1/workers")[1].get("workers", [])
        states = [worker["state"] for worker in workers if worker["name"] == "worker-0"]
        return [state for state in states if state in ("idle", "draining", "drained")]
    return eventually(settled)[0]


def test_orders_that_were_given_up_overturn_no_later_ones(start_cluster):
    cluster = start_cluster(1)
    leader = cluster.await_ready()
    paused = (leader + 1) % 3
    cluster.signal(f"coordinator-{paused}", signal.SIGSTOP)
    undo, revocation = {"workers": ["worker-0"], "draining": False}, {"user": "ada"}
    given_up = [send(cluster, paused, "/drain", undo), send(cluster, paused, "/revoke", revocation)]
    for connection in given_up:
        connection.sock.shutdown(1)  # What is left of the connection tells when the request has been handled.
    order(cluster, leader, "/revoke", revocation)
    order(cluster, leader, "/drain", {"workers": ["worker-0"]})
    token = token_of(cluster, "ada")
    cluster.signal(f"coordinator-{paused}", signal.SIGCONT)
    assert [connection.getresponse().status for connection in given_up] == [503, 503]
    assert cluster.call(leader, "/cluster", token=token)["user"] == "ada"
    assert worker_state(cluster, leader) in ("draining", "drained")


def test_orders_that_a_proxy_passes_on_late_overturn_no_later_ones(start_cluster):
    cluster = start_cluster(1)
    orders = []

    def record(path, body, headers):
        orders.append((path, body, None, headers))
        return True

    with cluster.proxy(record) as options:
        for command in (["drain", "worker-0", "--undo"], ["token", "ada", "--revoke"]):
            assert cluster.run(*command, *options).returncode == 0
    order(cluster, 1, "/drain", {"workers": ["worker-0"]})
    token = token_of(cluster, "ada")
    for late in orders:
        eventually(lambda: cluster.exchange(0, *late)[0].status in (200, 412))
    assert cluster.call(0, "/cluster", token=token)["user"] == "ada"
    assert worker_state(cluster, 0) in ("draining", "drained")
    assert cluster.run("drain", "worker-0", "--undo").returncode == 0
    assert worker_state(cluster, 0) == "idle"
    for path, body, *_ in orders:
        assert cluster.exchange(0, path, body, headers={"As-Of": "nan"})[0].status == 400


def test_a_late_copy_of_a_revocation_or_of_its_undoing_is_refused(start_cluster):
    cluster = start_cluster(1)
    copies = []

    def record(path, body, headers):
        if path == "/api/v1/revoke":
            copies.append((path, body, None, headers))
        return True

    def names_after(late):
        assert cluster.exchange(1, *late)[0].status == 412
        return cluster.call(0, "/workers")["revoked"]["names"]

    with cluster.proxy(record) as options:
        for flags in [], ["--undo"]:
            assert cluster.run("revoke", "worker-0", *flags, *options).returncode == 0
    assert names_after(copies[0]) == []
    order(cluster, 2, "/revoke", {"workers": ["worker-0"]})
    assert names_after(copies[-1]) == ["worker-0"]

    never_sent = (*copies[-1][:3], {"As-Of": str(cluster.call(0, "/cluster")["time"])})
    assert cluster.run("revoke", "worker-0").returncode == 0  # It changes nothing, and still comes later.
    assert names_after(never_sent) == ["worker-0"]


def test_orders_for_workers_go_by_the_last_one_and_not_by_a_clock(start_cluster):
    cluster = start_cluster(1)
    sent = []

    def record(path, _, headers):
        if path == "/api/v1/revoke":
            sent.append(float(headers["As-Of"]))
        return True

    with cluster.proxy(record) as options:
        for flags in [], ["--undo"], []:
            last = cluster.call(0, "/workers")["last_order"]
            assert cluster.run("revoke", "worker-0", *flags, *options).returncode == 0
            assert sent[-1] == last < cluster.call(0, "/workers")["last_order"]


def test_a_worker_can_be_revoked_again_before_it_is_back(start_cluster):
    cluster = start_cluster(1)
    assert cluster.run("revoke", "worker-0").returncode == 0
    cluster.kill("worker-0")
    assert cluster.run("revoke", "worker-0", "--undo").returncode == 0
    eventually(lambda: cluster.call(0, "/workers")["workers"] == [])
    assert cluster.run("revoke", "worker-0").returncode == 0


def test_an_order_whose_as_of_is_ahead_of_the_clock_is_saved_once(start_cluster):
    cluster = start_cluster(1)
    now = cluster.call(0, "/cluster")["time"]

    def undo(ahead_s):
        return cluster.exchange(0, "/api/v1/revoke", {"workers": ["worker-0"], "undo": True},
                                headers={"As-Of": str(now + ahead_s)})[0].status

    assert cluster.run("revoke", "worker-0").returncode == 0
    assert undo(7 * 86400) == 400
    assert undo(3600) == 200
    assert cluster.run("revoke", "worker-0").returncode == 0
    assert undo(3600) == 412
    assert cluster.call(0, "/workers")["revoked"]["names"] == ["worker-0"]


def test_a_wait_for_a_drain_ends_if_the_worker_is_revoked(start_cluster):
    cluster = start_cluster(1)
    order(cluster, 0, "/drain", {"workers": ["worker-0"]})
    order(cluster, 0, "/revoke", {"workers": ["worker-0"]})
    eventually(lambda: [worker["state"] for worker in cluster.call(0, "/workers")["workers"]] == ["revoked"])
    assert cluster.run("drain", "worker-0", "--wait").returncode == 0


def test_a_write_that_is_saved_gets_its_answer_though_the_token_has_just_expired(start_cluster):
    cluster = start_cluster(0)

    def last_status(token):
        while (status := cluster.api(0, "/api/v1/jobs", {"jobs": [litmus_job()]}, token)[0]) == 200:
            pass
        return status

    with ThreadPoolExecutor(8) as pool:
        for _ in range(3):
            assert set(pool.map(last_status, [token_of(cluster, "ada", "--expires", "1s")] * 8)) == {401}


def test_a_drain_that_was_refused_never_takes_effect(start_cluster, tmp_path):
    """The scheduler alone stands still, since it logs the loss of a worker to a pipe that is full."""
    cluster = start_cluster(2)
    cluster.kill(*COORDINATORS)
    with contextlib.ExitStack() as stack:
        logs = []
        for index in COORDINATORS:
            os.mkfifo(tmp_path / str(index))
            logs.append(os.open(tmp_path / str(index), os.O_RDWR | os.O_NONBLOCK))
            stack.callback(os.close, logs[-1])
            cluster.start_coordinator(index, log_path=tmp_path / str(index))

        def drain_is_refused():
            """It need not be, if another scheduler takes over first."""
            cluster.up()
            leader = cluster.await_ready()
            other = (leader + 1) % 3
            order(cluster, other, "/drain", {"workers": ["worker-0"], "draining": False})
            with contextlib.suppress(BlockingIOError):
                while os.write(logs[leader], b"\n"):
                    pass
            cluster.kill("worker-1")
            eventually(lambda: cluster.api(other, "/api/v1/workers")[0] == 503)
            status, _ = cluster.api(other, "/api/v1/drain", {"workers": ["worker-0"]})
            os.read(logs[leader], 1 << 20)
            assert status in (200, 503, 504)
            return status == 503

        eventually(drain_is_refused, 300)
        assert [worker_state(cluster, index) for index in COORDINATORS] == ["idle"] * 3


def test_a_coordinator_that_starts_alone_remembers_revocations_and_tells_little(start_cluster):
    cluster = start_cluster(0)
    revoked, valid = token_of(cluster, "leaver"), token_of(cluster, "wall", "--read-only")
    cluster.call(1, "/revoke", {"user": "leaver"})
    eventually((cluster.dir / "coordinator-0" / "revocations").exists)
    cluster.kill(*COORDINATORS)
    cluster.start_coordinator(0)
    for path in ("/api/v1/cluster", "/metrics"):
        assert [cluster.exchange(0, path, token=token)[0].status for token in (revoked, valid)] == [401, 200]
    assert "; " in cluster.call(0, "/cluster")["problem"]
    for problem in (cluster.call(0, "/cluster", token=valid)["problem"],
                    cluster.api(0, "/api/v1/jobs", token=valid)[1]["error"]["message"]):
        assert problem.startswith("no majority") and "; " not in problem


def test_metrics_show_no_workers_without_a_majority(start_cluster):
    cluster = start_cluster(1)
    leader = cluster.await_ready()
    assert b"ringcheck_workers{" in cluster.exchange(leader, "/metrics")[1]
    cluster.kill(*(index for index in COORDINATORS if index != leader))
    text = cluster.exchange(leader, "/metrics")[1].decode()
    assert "ringcheck_ready 0" in text and "ringcheck_scheduling 0" in text
    assert "ringcheck_workers{" not in text and "ringcheck_jobs{" not in text


def test_a_cancel_compiles_nothing(start_cluster):
    cluster = start_cluster(0)
    (job,) = cluster.submit(0, litmus_job())
    cluster.call(0, "/cancel", {"jobs": [job["job"]]})
    (ended,) = cluster.jobs("wait", job["job"])
    assert (ended["reason"], ended["bounds"], ended["params"]) == ("cancelled by admin", None, job["params"])
    assert "Cancelled by admin." in cluster.run("status", job["job"]).stdout
