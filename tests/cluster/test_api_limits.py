"""What one connection or one user can make a coordinator hold and do."""
import contextlib
import ctypes
import http.client
import json
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import COORDINATORS, eventually, is_alive, litmus_job
from zones import EARLY_ZONE, LATE_ZONE

DEEP = "param N = 3; fabric { } host a { } stream s: N; process p on a { for (n in 1..N) { deliver(s, n); } }"
LATE_BUG = """param N = 3;
fabric { }
host tx { }
host rx { mem slot[64]: 0..1; }
qp link: tx <-> rx { placement = word; }
process p on tx {
  for (n in 1..N) { write(link, rx.slot[0], {1 for i in 0..63}); flush(link); poll(link); poll(link); }
  assert(false);
}
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(1, "--worker-memory", "2G")


def job_of(text, **defines):
    return {"variant": {"files": [{"name": "v.ring", "text": text}], "defines": defines}}


def finished(cluster, job):
    (saved,) = cluster.submit(0, job)
    request = {"jobs": [saved["job"]], "timeout_s": 60, "finished_only": True}
    return eventually(lambda: cluster.call(0, "/wait", request)["jobs"], 300)[0]


def token_of(cluster, user):
    return cluster.run("token", user).stdout.strip()


def begin(cluster, token, route, body=None, **headers):
    """Sends a request to coordinator 0, and leaves the answer unread."""
    connection = http.client.HTTPConnection("127.0.0.1", cluster.address(0)["api_port"], timeout=90)
    connection.request("GET" if body is None else "POST", "/api/v1" + route, body and json.dumps(body),
                       {"Authorization": f"Bearer {token}", **headers})
    return connection


def status_mib(cluster, key, node="coordinator-0"):
    status = Path(f"/proc/{cluster.nodes()[node]['pid']}/status").read_text()
    return int(status.split(f"{key}:")[1].split()[0]) >> 10


@contextlib.contextmanager
def peak_growth(cluster, node="coordinator-0"):
    """Gives a function for the MiB by which the node has at most grown since."""
    Path(f"/proc/{cluster.nodes()[node]['pid']}/clear_refs").write_text("5")
    before = status_mib(cluster, "VmHWM", node)
    yield lambda: status_mib(cluster, "VmHWM", node) - before


@pytest.mark.parametrize("start", ["1;a=", "2\r\n{}\r\n0\r\nX: "], ids=["extension", "trailer"])
def test_the_framing_of_a_chunked_body_has_a_limit(cluster, start):
    with socket.create_connection(("127.0.0.1", cluster.address(0)["api_port"]), timeout=30) as connection:
        connection.sendall(f"POST /api/v1/wait HTTP/1.1\r\nAuthorization: Bearer {cluster.admin_token()}\r\n"
                           f"Transfer-Encoding: chunked\r\n\r\n{start}".encode() + b"a" * 100_000)
        assert connection.recv(100).startswith(b"HTTP/1.1 413")


def test_a_chunked_body_counts_for_its_size(cluster):
    (job,) = cluster.submit(0, litmus_job())
    body = json.dumps({"jobs": [job["job"]]}).encode()
    connections = [socket.create_connection(("127.0.0.1", cluster.address(0)["api_port"]), timeout=30)
                   for _ in range(10)]
    for connection in connections:
        connection.sendall(f"POST /api/v1/wait HTTP/1.1\r\nAuthorization: Bearer {cluster.admin_token()}\r\n"
                           f"Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n".encode())
        assert connection.recv(100).startswith(b"HTTP/1.1 100")
    for connection in connections:
        with connection:
            connection.sendall(b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body))
            assert connection.recv(100).startswith(b"HTTP/1.1 200")


def test_the_page_of_a_long_trace_is_refused_and_costs_the_coordinator_nothing(cluster):
    short, long = (finished(cluster, job_of(LATE_BUG, N=n))["job"] for n in ("2", "1500"))
    assert b"<html" in cluster.exchange(0, f"/api/v1/jobs/{short}/trace.html")[1]
    with peak_growth(cluster) as grown_mib:
        response, answer = cluster.exchange(0, f"/api/v1/jobs/{long}/trace.html")
        assert (response.status, grown_mib() < 100) == (413, True)
    assert b"--html" in answer
    assert cluster.exchange(0, f"/api/v1/jobs/{long}/trace")[0].status == 200


def test_unread_answers_stop_only_their_own_user(cluster):
    job = job_of("nonsense // " + "\x01" * 2_000_000) | {"error": "it does not compile"}  # 12 MB as JSON.
    route = f"/jobs/{cluster.submit(0, job)[0]['job']}/variant"
    idler = token_of(cluster, "idler")
    unread, statuses = [], []
    for _ in range(16):
        unread.append(begin(cluster, idler, route))
        statuses.append(unread[-1].sock.recv(12, socket.MSG_WAITALL)[-3:])
    assert statuses[:8] == [b"200"] * 8 and statuses[-1] == b"429"
    assert cluster.call(0, route) == job["variant"]
    for connection in unread:
        connection.close()
    eventually(lambda: cluster.api(0, "/api/v1" + route, token=idler)[0] == 200)


def test_many_deep_results_take_little_memory(cluster):
    job = finished(cluster, job_of(DEEP, N="50000"))
    with peak_growth(cluster) as grown_mib:
        saved = cluster.submit(0, *[job_of(DEEP, N="50000")] * 300, user="deep")
        assert [one["levels"] for one in saved] == [job["levels"]] * 300
        listed = cluster.call(0, "/jobs?limit=1000&user=deep")["jobs"]
        left_out = ("levels", "searched_by")
        assert listed[::-1] == [{key: one[key] for key in one if key not in left_out} for one in saved]
        assert cluster.call(0, "/wait", {"jobs": [job["job"]] * 300})["jobs"] == [job] * 300
        assert cluster.call(0, "/report?user=deep")["unread"] == 0
        assert grown_mib() < 100
    assert len(cluster.jobs("status", *(one["job"] for one in saved[:100]))) == 100


def test_the_levels_of_a_very_deep_job_take_little_more_memory_than_their_text(cluster):
    job = finished(cluster, job_of(DEEP, N="400000") | {"max_depth": 10_000_000})
    with peak_growth(cluster) as grown_mib:
        levels = cluster.call(0, f"/jobs/{job['job']}/progress")["levels"]
        assert grown_mib() < 25
    assert len(levels) > 400_000 and levels == [list(level) for level in enumerate(job["levels"])]


@pytest.mark.parametrize("route", ["/wait", "/cancel", "/drain", "/revoke"])
def test_only_a_submission_may_have_a_large_body(cluster, route):
    most = 30_100 if route == "/cancel" else 5000
    for body, limit in (({"x": [0] * most}, f"{most} values"), ({"x": "x" * (1 << 20)}, "1 MiB")):
        status, answer = cluster.api(0, "/api/v1" + route, body)
        assert status == 413 and limit in answer["error"]["message"]


def test_a_wait_holds_few_copies_of_a_large_record(cluster):
    (job,) = cluster.submit(0, job_of("nonsense", N="7" * 1_000_000) | {"error": "no"}, user="wide")
    with peak_growth(cluster) as grown_mib:
        waiting = begin(cluster, cluster.admin_token(), "/wait", {"jobs": [job["job"]] * 300})
        assert (waiting.getresponse().status, grown_mib() < 100) == (200, True)
    waiting.close()


def test_a_report_judges_every_job_in_a_bounded_number_of_bytes(cluster):
    failed = job_of("nonsense") | {"error": "\x01" * 65_000, "file": "abcdef"}  # 390 kB as JSON.
    saved = cluster.submit(0, *[failed] * 30, user="wordy")
    before = status_mib(cluster, "VmRSS")
    for length in range(1, 7):
        assert len(cluster.call(0, f"/report?user=wordy&file={'abcdef'[:length]}")["rows"]) == 30
    assert status_mib(cluster, "VmRSS") - before < 45
    for _ in range(2):
        saved += cluster.submit(0, *[failed] * 75, user="wordy")
    with peak_growth(cluster) as grown_mib:
        report = cluster.call(0, "/report?user=wordy")
        assert grown_mib() < 100
    assert (report["unread"], report["counts"]["not_submitted"]) == (0, 180)
    assert [row["job"] for row in report["rows"]] == [job["job"] for job in saved]
    assert {(row["problem"], row.get("abridged")) for row in report["rows"]} == {
        (failed["error"], None), (failed["error"][:200] + "...", True)}


@pytest.mark.parametrize("guard, standing", [("assert(x == 1); if (x == 1)", "unexpected"),
                                             ("if (x == 1)", "as_expected")])
def test_a_report_judges_a_night_that_leaves_much_unreached(cluster, guard, standing):
    stores = "x = 1;\n" * 700
    job = job_of("fabric { } host h { mem x: 0..1; } process p on h { " + guard + " {\n" + stores + "} }")
    assert len(finished(cluster, job)["coverage"]["unreached_statements"]) >= 700
    cluster.submit(0, *[job] * 200, user=standing)
    report = cluster.call(0, f"/report?user={standing}")
    assert (report["unread"], report["counts"][standing]) == (0, 200)


def test_a_summary_counts_a_bounded_number_of_bytes_by_tag(cluster):
    for batch in range(16):
        jobs = [job_of("nonsense") | {"error": "no", "tags": {"long": f"{batch}-{i}".ljust(1000, "x"),
                                                              "batch": str(batch)}} for i in range(1000)]
        cluster.submit(0, *jobs, user="tagged")
    status, answer = cluster.api(0, "/api/v1/summary?by_tag=long")
    assert status == 413 and "add a filter" in answer["error"]["message"]
    assert len(cluster.call(0, "/summary?by_tag=long&tag=batch:3")["by_tag"]) == 1000
    assert cluster.call(0, "/summary?by_tag=batch")["by_tag"] == {str(batch): 1000 for batch in range(16)}


def test_a_table_gets_only_the_first_of_thousands_of_parameters(cluster):
    params = {f"P{i:04}": 'a,"}' for i in range(3000)}
    cluster.submit(0, job_of("nonsense", **params) | {"error": "no"}, user="long")
    [whole], [brief] = (cluster.call(0, f"/jobs?user=long&brief={on}")["jobs"] for on in ("false", "true"))
    assert whole["params"] == params and "more_params" not in whole
    assert brief["more_params"] and 50 < len(brief["params"]) < 200
    assert list(brief["params"].items()) == list(params.items())[:len(brief["params"])]
    table = cluster.run("status", "--user", "long").stdout
    assert "P0000=" in table and " ..." in table and "P2999=" not in table
    assert cluster.jobs("status", "--user", "long")[0]["params"] == params


def test_one_cancel_can_name_a_full_queue(cluster):
    [job] = cluster.submit(0, job_of("nonsense") | {"error": "no"})
    assert len(cluster.call(0, "/cancel", {"jobs": [job["job"]] * 6000})["jobs"]) == 6000
    assert cluster.api(0, "/api/v1/cancel", {"jobs": ["0"] * 30_000})[0] == 404
    assert cluster.api(0, "/api/v1/cancel", {"jobs": ["0"] * 30_001})[0] == 413


def test_a_job_has_a_limit_on_its_parameters(cluster):
    def submit(count):
        job = job_of("nonsense", **{f"P{i}": "1" for i in range(count)}) | {"error": "no"}
        return cluster.api(0, "/api/v1/jobs", {"jobs": [job], "user": "many"})
    assert submit(100_000)[0] == 200
    status, answer = submit(100_001)
    assert status == 413 and "100000 parameters" in answer["error"]["message"]


def test_a_job_may_set_every_parameter_of_its_variant(cluster):
    names = [f"P{number}" for number in range(10_001)]
    text = "".join(f"param {name} = 0;" for name in names) + "fabric { } host h { } process p on h { }"
    job = finished(cluster, job_of(text, **dict.fromkeys(names, "1")))
    assert (job["verdict"], job["params"]) == ("safe", dict.fromkeys(names, 1))


def test_a_report_has_a_helper_compile_its_texts(start_cluster, monkeypatch):
    def helpers_page_faults():
        return int(stat_of(cluster.nodes()["coordinator-1"]["pid"])[8])

    text = "fabric { } host h { mem x: 0..1; } process p on h { for (i in 0..N) { if (i == 2) {\nx = 1;\n}}}"
    monkeypatch.setenv("TZ", EARLY_ZONE)
    cluster = start_cluster(1, port_offset=40)
    finished(cluster, job_of(text.replace("N", "3")))
    cluster.down()
    monkeypatch.setenv("TZ", LATE_ZONE)  # The next night.
    cluster.up()
    finished(cluster, job_of(text.replace("N", "1")))
    before = helpers_page_faults()
    (row,) = cluster.call(1, "/report")["rows"]
    assert row["no_longer_reached"] == ["v.ring:2: x = 1;"]
    assert helpers_page_faults() > before


def slow_job():
    """Checking it takes tens of milliseconds."""
    lines = "".join(f"if (x == {i % 3}) {{ write(q, b.y[{i % 4}], v); v = y[v]; }}\n" for i in range(300))
    return job_of("fabric { loss = 1; } host a { mem x: 0..3; mem y[4]: 0..3; } host b { mem y[4]: 0..3; }\n"
                  f"qp q: a <-> b; process p on a {{ var v: 0..3; loop {{\n{lines}}} }}")


def stop_helpers(cluster, count, indices=(0,)):
    """Waits for so many helpers of these coordinators, and stops them, so that their work lasts."""
    def stop_all():
        helpers = [pid for index in indices for pid in cluster.children_of(index, helpers=True)
                   if b"--helper" in Path(f"/proc/{pid}/cmdline").read_bytes()]  # It has started.
        for pid in helpers:
            os.kill(pid, signal.SIGSTOP)
        return helpers if len(helpers) == count else None
    return eventually(stop_all)


def test_one_users_checks_leave_room_for_others_and_end_with_their_client(cluster):
    hog = token_of(cluster, "hog")
    connections = [begin(cluster, hog, "/jobs", {"jobs": [slow_job()] * 100}) for _ in range(12)]
    helpers = stop_helpers(cluster, 2)
    assert cluster.submit(0, litmus_job(), token=token_of(cluster, "bob"))[0]["user"] == "bob"
    for connection in connections:
        connection.close()
    eventually(lambda: not any(map(is_alive, helpers)) and not cluster.children_of(0, helpers=True))
    assert cluster.call(0, "/jobs?user=hog")["total"] == 0


def test_a_coordinator_at_work_says_so_to_a_client_that_asks(cluster):
    connection = begin(cluster, cluster.admin_token(), "/jobs", {"jobs": [slow_job()] * 100},
                       Prefer="processing")
    stop_helpers(cluster, 1)
    sign = b"HTTP/1.1 102 Processing\r\n\r\n"
    with connection.sock.makefile("rb") as answer:
        assert answer.read(2 * len(sign)) == 2 * sign
    connection.close()
    eventually(lambda: not cluster.children_of(0, helpers=True))


def test_submit_outwaits_a_long_check(start_cluster, tmp_path):
    cluster = start_cluster(0, port_offset=20)
    (tmp_path / "v.ring").write_text("param P = 0;" + slow_job()["variant"]["files"][0]["text"])
    with ThreadPoolExecutor(1) as pool:
        sweep = "-DP=" + ",".join(map(str, range(25)))
        done = pool.submit(cluster.run, "submit", tmp_path / "v.ring", sweep, "--max-states=1")
        helpers = stop_helpers(cluster, 1, COORDINATORS)
        time.sleep(5)  # Longer than the client waits for a silent coordinator.
        assert all(map(is_alive, helpers)) and not done.done()
        os.kill(helpers[0], signal.SIGCONT)
    assert (done.result().returncode, len(done.result().stdout.split())) == (0, 25)


@contextlib.contextmanager
def adopting_orphans():
    """The kernel hangs up a stopped orphan, unless its new parent is of its session, as this process is."""
    set_child_subreaper = 36
    assert ctypes.CDLL(None).prctl(set_child_subreaper, ctypes.c_ulong(1)) == 0
    try:
        yield
    finally:
        ctypes.CDLL(None).prctl(set_child_subreaper, ctypes.c_ulong(0))


def stat_of(pid):
    return Path(f"/proc/{pid}/stat").read_text().split(")")[1].split()


def is_at_work(helper):
    """It has unblocked its signals, which ends its start, and has had 0.2 s of a processor."""
    stat = stat_of(helper)
    return stat[29] == "0" and int(stat[11]) >= os.sysconf("SC_CLK_TCK") / 5


def test_a_helper_at_work_dies_with_its_coordinator(start_cluster):
    cluster = start_cluster(0, port_offset=20)
    cluster.stop(0)
    cluster.start_coordinator(0, own_session=False)
    cluster.await_ready(*COORDINATORS)
    (etcd,) = cluster.etcd_pids(0)
    connection = begin(cluster, cluster.admin_token(), "/jobs", {"jobs": [slow_job()] * 500})
    (helper,) = eventually(lambda: list(filter(is_at_work, cluster.children_of(0, helpers=True))))
    os.kill(helper, signal.SIGSTOP)  # So it cannot end by finishing its work.
    eventually(lambda: stat_of(helper)[0] == "T")
    with adopting_orphans(), contextlib.closing(connection):
        cluster.kill(0)
        try:
            eventually(lambda: not is_alive(helper))
        finally:
            os.kill(helper, signal.SIGKILL)
            status = os.waitpid(helper, 0)[1]
            os.waitpid(etcd, 0)
    assert os.waitstatus_to_exitcode(status) == -signal.SIGKILL


def test_a_wait_tells_nothing_once_its_token_is_revoked(start_cluster):
    cluster = start_cluster(0, port_offset=20)
    token = token_of(cluster, "leaver")
    (job,) = cluster.submit(0, litmus_job())
    waiting = begin(cluster, token, "/wait", {"jobs": [job["job"]], "timeout_s": 60}, Prefer="processing")
    with waiting.sock.makefile("rb") as answer:
        assert answer.readline().startswith(b"HTTP/1.1 102")
        cluster.call(1, "/revoke", {"user": "leaver"})
        cluster.call(1, "/cancel", {"jobs": [job["job"]]})
        assert next(line for line in answer if line.strip() and b" 102 " not in line).split()[1] == b"401"


@pytest.mark.parametrize("start", [b"\x16\x03\x01\x00\x04\x01\x02\x00\x00",
                                   b"\x16\x03\x01\x40\x00" + bytes(16_000)],
                         ids=["long hello", "most of a record"])
def test_strangers_take_little_of_a_workers_memory(start_cluster, start):
    cluster = start_cluster(1, "--worker-memory", "256M", port_offset=20)
    host, port = cluster.call(0, "/workers")["workers"][0]["address"].split(":")
    with peak_growth(cluster, "worker-0") as grown_mib, contextlib.ExitStack() as strangers:
        for _ in range(900):
            strangers.enter_context(socket.create_connection((host, int(port)))).sendall(start)
        with socket.create_connection((host, int(port)), timeout=30) as last:  # Served after the others.
            last.sendall(b"this is not TLS")
            with contextlib.suppress(ConnectionResetError):
                last.recv(100)
        assert grown_mib() < 20
