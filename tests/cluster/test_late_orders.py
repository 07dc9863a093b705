"""Revocations and drains, with coordinators that are paused or have no majority."""
import http.client
import json
import signal
import threading
import time

from local_cluster import COORDINATORS, eventually, litmus_job

PORT = 27900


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
    """Once a scheduler has heard from it."""
    def settled():
        states = [worker["state"] for worker in cluster.api(index, "/api/v1/workers")[1].get("workers", [])]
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


def test_a_drain_that_was_refused_never_takes_effect(start_cluster):
    """Only some pauses fall between the sync and the scheduler's answer, so there are several."""
    cluster = start_cluster(1)
    for draining in (True, False) * 3:
        order(cluster, 0, "/drain", {"workers": ["worker-0"], "draining": not draining})
        leader = cluster.await_ready()
        other = (leader + 1) % 3
        worker_state(cluster, other)  # It leaves a link open, on which the order can be sent.
        cluster.signal(f"coordinator-{leader}", signal.SIGSTOP)
        waking = threading.Timer(1.3, cluster.signal, [f"coordinator-{leader}", signal.SIGCONT])
        waking.start()
        status, _ = cluster.api(other, "/api/v1/drain", {"workers": ["worker-0"], "draining": draining})
        waking.join()
        time.sleep(0.5)
        assert status in (200, 503, 504)
        if status == 503:
            assert worker_state(cluster, other).startswith("drain") != draining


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
