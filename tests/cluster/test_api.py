"""The HTTP API and the job store. The cluster has no workers, so a job ends only when it is cancelled."""
import base64
import os
import random
import re
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import COORDINATORS, eventually, litmus_job


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(0)


def refusal(cluster, route, body=None, token=None):
    status, answer = cluster.api(0, "/api/v1" + route, body, token)
    return status, answer["error"]["code"]


def total(cluster, query=""):
    return cluster.call(1, "/jobs?" + query)["total"]


def token_of(cluster, *arguments):
    return cluster.run("token", *arguments).stdout.strip()


def test_any_coordinator_knows_a_job_as_soon_as_it_is_acknowledged(cluster):
    for turn in range(30):
        (job,) = cluster.submit(turn % 3, litmus_job(note=turn))
        assert cluster.call((turn + 1) % 3, f"/jobs/{job['job']}")["key"] == job["key"]
        assert cluster.call((turn + 2) % 3, "/jobs?limit=1")["jobs"][0]["job"] == job["job"]


def test_racing_submissions_of_a_key_make_one_job(cluster):
    def submit(turn):
        key = f"race {turn // 6}"
        return key, cluster.submit(turn % 3, litmus_job(key=key), user="racer")[0]["job"]

    with ThreadPoolExecutor(12) as pool:
        pairs = set(pool.map(submit, range(120)))
    assert len(pairs) == len({job for _, job in pairs}) == total(cluster, "user=racer") == 20


def test_a_key_belongs_to_one_content_and_one_user(cluster):
    (first,) = cluster.submit(0, litmus_job(key="k"), user="ada")
    assert cluster.submit(1, litmus_job(key="k"), user="bob")[0]["job"] != first["job"]
    before = total(cluster)
    for other in (litmus_job(key="k", note="edited"), litmus_job(key="k", max_states=5),
                  *({**litmus_job(key="k"), name: value} for name, value in
                    [("tags", {"expect": "violation"}), ("file", "other.ring"), ("error", "no")])):
        request = {"user": "ada", "jobs": [litmus_job(), other]}
        assert refusal(cluster, "/jobs", request) == (409, "key_conflict")
    resumed = {**litmus_job(key="k"), "file": f"elsewhere/{first['file']}"}
    assert cluster.submit(2, resumed, user="ada")[0]["job"] == first["job"]
    assert total(cluster) == before


def test_one_bad_variant_refuses_the_whole_request(cluster):
    before = total(cluster)
    bad = {"variant": {"files": [{"name": "bad.ring", "text": "\nnonsense"}], "defines": {}}}
    status, answer = cluster.api(2, "/api/v1/jobs", {"jobs": [litmus_job(), bad]})
    assert (status, answer["error"]["index"]) == (400, 1)
    assert answer["error"]["message"].startswith("bad.ring:2:1: error:")
    assert total(cluster) == before


def test_only_a_sweep_skips_what_a_require_excludes(cluster):
    text = 'param N = 1; require N > 0, "no"; fabric { } host h { mem x: 0..1; } process p on h { x = N; }'

    def job(name, value):
        return {"variant": {"files": [{"name": name, "text": text}], "defines": {"N": value}}}

    before = total(cluster)
    jobs = [job("a.ring", "0"), job("a.ring", "1")]
    for request, index in (({"jobs": jobs}, 0), ({"sweep": True, "jobs": [*jobs, job("b.ring", "0")]}, 2)):
        status, answer = cluster.api(0, "/api/v1/jobs", request)
        assert (status, answer["error"]["code"], answer["error"]["index"]) == (400, "bad_variant", index)
    assert total(cluster) == before
    answer = cluster.call(0, "/jobs", {"sweep": True, "jobs": jobs})
    assert ([saved["params"] for saved in answer["jobs"]], answer["skipped"]) == ([{"N": 1}], [0])


def test_texts_larger_than_an_etcd_request_come_back_whole(cluster):
    noise = random.Random(1)
    jobs = [litmus_job(note=base64.b64encode(noise.randbytes(740_000)).decode()) for _ in range(4)]
    for sent, saved in zip(jobs, cluster.submit(0, *jobs)):
        assert cluster.call(1, f"/jobs/{saved['job']}/variant") == sent["variant"]


def test_filters_pages_and_counts(cluster):
    jobs = cluster.submit(0, *(litmus_job(file=f"é {i}.ring", tags={"odd": str(i % 2)}) for i in range(25)),
                          user="pager")
    ids = [job["job"] for job in jobs]
    cluster.call(1, "/cancel", {"jobs": ids[:5]})
    for job in ids[:5]:
        cluster.call(1, "/wait", {"jobs": [job], "timeout_s": 60})

    listed, query = [], "/jobs?user=pager&limit=10"
    page = cluster.call(2, query)
    while listed.extend(job["job"] for job in page["jobs"]) or page["next"]:
        page = cluster.call(2, f"{query}&before={page['next']}")
    assert listed == ids[::-1]

    moment, night = jobs[0]["submitted_at"], jobs[0]["night"]
    expected = {"verdict=incomplete": 5, "state=queued": 20, "state=unfinished&tag=odd:1": 10,
                "file=%C3%A9+2": 6, f"since={moment}": 25, f"until={moment}": 0, f"night={night}": 25,
                "night=latest": 25, "night=1999-01-01": 0}
    assert {query: total(cluster, "user=pager&" + query) for query in expected} == expected
    summary = cluster.call(0, "/summary?user=pager")
    assert (summary["users"]["pager"]["queued"], summary["incomplete"]) == (20, 5)
    assert summary["first_submitted_at"] == moment <= summary["last_finished_at"]
    assert summary["nights"] == [{"night": night, "jobs": 25}]


def test_a_wait_ends_with_the_first_job_and_its_result_never_changes(cluster):
    first, second = (job["job"] for job in cluster.submit(0, litmus_job(), litmus_job()))
    request = {"jobs": [first, second], "finished_only": True}
    assert cluster.call(1, "/wait", {**request, "timeout_s": 0.1})["jobs"] == []
    with ThreadPoolExecutor(40) as pool:
        waits = [pool.submit(cluster.call, 1, "/wait", {**request, "timeout_s": 60}) for _ in range(40)]
        cluster.call(2, "/cancel", {"jobs": [second]})
    (ended,) = waits[0].result()["jobs"]
    assert (ended["job"], ended["verdict"], ended["reason"]) == (second, "incomplete", "cancelled by admin")
    assert all(wait.result()["jobs"] == [ended] for wait in waits)
    for index in COORDINATORS:
        assert cluster.call(index, "/cancel", {"jobs": [second]})["jobs"] == [ended]


def test_a_user_acts_only_for_themselves(cluster):
    ada, bob = token_of(cluster, "ada"), token_of(cluster, "bob")
    (job,) = cluster.submit(0, litmus_job(), token=ada, login="root")
    assert job["user"] == "ada"
    assert refusal(cluster, "/jobs", {"user": "ada", "jobs": [litmus_job()]}, bob) == (403, "forbidden")
    assert refusal(cluster, "/cancel", {"jobs": [job["job"]]}, bob) == (403, "forbidden")
    assert refusal(cluster, "/cancel", {"jobs": [job["job"]], "user": "bob"}) == (403, "forbidden")
    assert refusal(cluster, "/drain", {"workers": ["w"]}, bob) == (403, "forbidden")
    assert refusal(cluster, "/revoke", {"user": "ada"}, bob) == (403, "forbidden")
    assert cluster.call(1, f"/jobs/{job['job']}", token=bob)["state"] == "queued"
    assert cluster.run("cancel", job["job"], token=ada).returncode == 0
    assert cluster.jobs("wait", job["job"])[0]["reason"] == "cancelled by ada"


def test_data_needs_a_valid_token(cluster):
    old = token_of(cluster, "eve")
    assert cluster.run("token", "eve", "--revoke").returncode == 0
    for token in ("", "nonsense", old, token_of(cluster, "eve").replace(".user.", ".admin.")):
        for path in ("/api/v1/jobs", "/api/v1/cluster", "/api/v1/jobs/1/variant", "/metrics"):
            assert cluster.api(0, path, token=token)[0] == 401
    assert cluster.call(0, "/cluster", token=token_of(cluster, "eve"))["user"] == "eve"
    assert cluster.run("status", token=token_of(cluster, "eve") + "\r\n").returncode == 0


def test_a_read_only_token_changes_nothing(cluster):
    (job,) = cluster.submit(0, litmus_job(), user="rita")
    reader = token_of(cluster, "rita", "--read-only")
    for route, body in {"/jobs": {"jobs": [litmus_job()]}, "/cancel": {"jobs": [job["job"]]},
                        "/drain": {"workers": ["w"]}, "/revoke": {"user": "rita"}}.items():
        assert refusal(cluster, route, body, reader) == (403, "forbidden")
    assert cluster.call(1, "/wait", {"jobs": [job["job"]]}, reader)["jobs"][0]["state"] == "queued"
    assert cluster.exchange(2, "/metrics", token=reader)[0].status == 200
    assert "read-only" in cluster.run("cancel", job["job"], token=reader).stderr
    assert cluster.api(0, "/api/v1/jobs", token=reader.replace(".reader.", ".user."))[0] == 401


def test_a_token_expires(cluster):
    lasting = cluster.call(0, "/cluster", token=token_of(cluster, "tim", "--expires", "2d"))
    assert lasting["expires_at"] - time.time() == pytest.approx(2 * 86_400, abs=600)
    brief = token_of(cluster, "tim", "--expires", "1s")
    eventually(lambda: "this token expired at" in cluster.run("status", token=brief).stderr)
    claims, _, signature = brief.rsplit(".", 2)
    for forged in (f"{claims}.0.{signature}", f"{claims}.{signature}"):
        assert cluster.api(0, "/api/v1/jobs", token=forged)[0] == 401
    for lifetime in ("30", "0d", "-1h", "soon"):
        assert cluster.run("token", "tim", f"--expires={lifetime}").returncode == 2


def test_a_revocation_holds_on_a_coordinator_that_missed_it(start_cluster):
    cluster = start_cluster(0, port_offset=20)
    token = token_of(cluster, "eve")
    (job,) = cluster.submit(2, litmus_job(), token=token)
    cluster.call(2, "/cancel", {"jobs": [job["job"]]})
    paths = [f"/api/v1/jobs/{job['job']}", f"/api/v1/jobs/{job['job']}/variant", "/api/v1/workers"]

    def send(number, *indices):
        for index in indices:
            for pid in (cluster.nodes()[f"coordinator-{index}"]["pid"], *cluster.etcd_pids(index)):
                os.kill(pid, number)

    send(signal.SIGSTOP, 2)
    eventually(lambda: cluster.api(0, "/api/v1/revoke", {"user": "eve"})[0] == 200)
    send(signal.SIGSTOP, 0, 1)
    send(signal.SIGCONT, 2)
    with ThreadPoolExecutor(3) as pool:
        assert set(pool.map(lambda path: cluster.api(2, path, token=token)[0], paths)) <= {401, 503}
    send(signal.SIGCONT, 0, 1)
    eventually(lambda: cluster.api(2, paths[0], token=token)[0] != 503)
    assert [cluster.api(2, path, token=token)[0] for path in paths] == [401] * 3


@pytest.mark.parametrize("route,body,status", [
    ("/jobs", b"{", 400), ("/jobs", b"[]", 400), ("/jobs", b'{"jobs": ["\xff"]}', 400),
    ("/jobs", b"[" * 100_000, 413), ("/jobs", b"[" + b"0," * 600_000 + b"0]", 413),
    ("/jobs", {"jobs": []}, 400), ("/jobs", {"jobs": [7]}, 400), ("/jobs", {"jobs": [{}] * 1001}, 413),
    ("/jobs", {"jobs": [{"variant": 7}]}, 400), ("/jobs", {"jobs": [{"variant": {"files": []}}]}, 400),
    ("/jobs", {"jobs": [litmus_job(max_state=5)]}, 400),
    ("/jobs", {"jobs": [litmus_job(max_states=-1)]}, 400),
    ("/jobs", {"jobs": [litmus_job(tags=[1])]}, 400),
    ("/jobs", {"jobs": [litmus_job()], "user": "a\x1b"}, 400),
    ("/wait", {"jobs": [1]}, 400), ("/wait", {"jobs": ["99999"], "timeout_s": 60}, 404),
    ("/cancel", {"jobs": ["0"]}, 404), ("/drain", {"workers": ["nobody"]}, 404),
    ("/jobs?limit=0", None, 400), ("/jobs?colour=red", None, 400), ("/jobs?user=%zz", None, 400),
    ("/jobs/-1", None, 404), ("/jobs/99999999999999999999999", None, 404), ("/nothing", None, 404),
], ids=lambda value: str(value)[:24])
def test_a_bad_request_is_refused(cluster, route, body, status):
    assert refusal(cluster, route, body)[0] == status


def test_bad_and_idle_connections_cost_only_themselves(cluster):
    address = cluster.address(0)
    idle = [socket.create_connection(("127.0.0.1", address[port]))
            for port in ("api_port", "peer_port") for _ in range(100)]
    huge = f"POST /api/v1/jobs HTTP/1.1\r\nContent-Length: {1 << 40}\r\n\r\n".encode()
    for port, sent, start in [("api_port", b"\0" * 64, b"HTTP/1.1 400"), ("api_port", huge, b"HTTP/1.1 413"),
                              ("api_port", b"GET /" + b"a" * 20_000, b"HTTP/1.1 413")]:
        with socket.create_connection(("127.0.0.1", address[port]), timeout=30) as connection:
            connection.sendall(sent)
            assert connection.recv(100).startswith(start)
    assert cluster.submit(0, litmus_job())[0]["state"] == "queued"
    for connection in idle:
        connection.close()


def test_pages_and_metrics(cluster):
    response, _ = cluster.exchange(0, "/../credentials/token", token="")
    assert response.status == 404
    assert response.headers["Content-Security-Policy"].startswith("default-src 'none'; script-src 'self';")
    text = cluster.exchange(1, "/metrics")[1].decode()
    samples = dict(line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    assert all(re.fullmatch(r'ringcheck_\w+(\{\w+="[a-z_ ]+"\})?', name) for name in samples)
    assert int(samples["ringcheck_jobs_submitted_total"]) == total(cluster)
    assert samples['ringcheck_coordinators{state="ready"}'] == "3"
