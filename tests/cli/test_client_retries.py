"""The client commands against scripted coordinators, which fail at moments that real ones rarely do."""
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cli_support import LANES, ROOT, run, run_json

RESULT = json.loads((ROOT / "tests/report/golden/safe.json").read_text())
REFUSALS = {400: "bad_request", 401: "unauthorized", 413: "too_large", 503: "unavailable"}


class Coordinators:
    """Three ports that share one store. Each request takes the next fault of `script`, and then `always`."""

    def __init__(self):
        self.script, self.always, self.jobs, self.pages = [], None, {}, {}

    def answer(self, path, body):
        fault = self.script.pop(0) if self.script else self.always
        if code := REFUSALS.get(fault):
            return fault, {"error": {"code": code, "message": f"refusal {fault}"}}
        if path.endswith("/wait"):
            state = {"state": "running", "verdict": None} if fault == "running" else {}
            jobs = [{**RESULT, "job": job, **state} for job in body["jobs"]]
        else:
            jobs = [self.jobs.setdefault(entry["key"], {**RESULT, "job": str(len(self.jobs) + 1)})
                    for entry in body.get("jobs", [])]
        if isinstance(fault, tuple):  # A proxy's own status and body, after it has passed the request on.
            return fault
        if fault == 504:
            return fault, {"error": {"code": "fate_unknown", "message": "no commit yet"}}
        return (None, None) if fault == "hang up" else (200, {"jobs": jobs})


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.posts += 1
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.reply(*self.server.coordinators.answer(self.path, body))

    def do_GET(self):
        self.reply(200, self.server.coordinators.pages.get(self.path.split("?")[0]))

    def reply(self, status, answer):
        status, answer = self.server.proxys_answer or (status, answer)
        if status is not None:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(answer if isinstance(answer, bytes) else json.dumps(answer).encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def cluster(tmp_path):
    coordinators = Coordinators()
    coordinators.servers = [ThreadingHTTPServer(("127.0.0.1", 0), Handler) for _ in range(3)]
    for server in coordinators.servers:
        server.coordinators, server.posts, server.proxys_answer = coordinators, 0, None
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
    addresses = [{"host": "127.0.0.1", "api_port": port, "worker_port": port, "peer_port": port}
                 for port in (server.server_port for server in coordinators.servers)]
    (tmp_path / "token").write_text("t" * 40)
    (tmp_path / "c.json").write_text(json.dumps({"format": 1, "credentials": ".", "coordinators": addresses}))
    coordinators.option = f"--cluster={tmp_path / 'c.json'}"
    yield coordinators
    for server in coordinators.servers:
        server.shutdown()
        server.server_close()


def test_a_retry_makes_no_second_job(cluster):
    cluster.script = ["hang up", 504, 503, "hang up"]
    assert run("submit", LANES, "-DLANES=1,2", cluster.option, status=0).stdout == "1\n2\n"
    assert len(cluster.jobs) == 2 and cluster.script == []


@pytest.mark.parametrize("fault", ["hang up", 504])
def test_an_unknown_fate_gives_the_key(cluster, fault):
    cluster.script, cluster.always = [fault], 503
    done = run("submit", LANES, "-DLANES=1,2", "--json", "--patience=0.2", cluster.option, status=4)
    assert done.stdout == "" and "unknown" in done.stderr and "Nothing was saved" not in done.stderr
    key = done.stderr.split("--key ")[1].split()[0]
    cluster.always = None
    assert run("submit", LANES, "-DLANES=1,2", "--key", key, cluster.option, status=0).stdout == "1\n2\n"


@pytest.mark.parametrize("refusal", [401, 503])
def test_a_refusal_says_that_nothing_was_saved(cluster, refusal):
    cluster.always = refusal
    message = run("submit", LANES, "--patience=0.2", cluster.option, status=4).stderr
    assert f"refusal {refusal}" in message and "Nothing was saved" in message and "unknown" not in message


@pytest.mark.parametrize("refusal", [400, 401, 413])
def test_a_later_refusal_does_not_settle_a_lost_answer(cluster, refusal):
    cluster.script, cluster.always = ["hang up", refusal], 503
    message = run("submit", LANES, "-DLANES=1,2", "--patience=1", cluster.option, status=4).stderr
    assert len(cluster.jobs) == 2 and "Nothing was saved" not in message and "--key" in message


@pytest.mark.parametrize("answer", [
    (503, b"no upstream"), (429, b"{}"), (408, b""), (200, b"<html>Sign in</html>"), (202, b'{"ok": true}'),
    (504, b'{"error": "late"}'), (502, b'{"error": {"code": 502, "message": "down", "index": "x"}}'),
    (503, b'{"error": {"code": "ServiceUnavailable", "message": "down"}}')])
def test_a_proxys_own_answer_leaves_the_fate_unknown(cluster, answer):
    cluster.always = answer
    message = run("submit", LANES, "--patience=0.2", cluster.option, status=4).stderr
    assert len(cluster.jobs) == 1 and "Nothing was saved" not in message
    assert f"--key {next(iter(cluster.jobs))} " in message


@pytest.mark.parametrize("answer", [(404, b"no route"), (302, b""), (200, b"<html>"),
                                    (200, b'{"down": {"jobs": [], "user": "ada"}}')])
def test_a_proxys_own_answer_leads_to_the_next_coordinator_and_is_no_success(cluster, answer):
    for command in ["submit", LANES], ["wait", 1]:
        cluster.script = [answer, answer]
        run(*command, cluster.option, status=0)
    cluster.always, cluster.pages = answer, {"/api/v1/workers": {"workers": [], "serial": "1-1"}}
    run("drain", "w", "--patience=0.01", cluster.option, status=4)
    for server in cluster.servers:
        server.proxys_answer = answer
    for command in ["status"], ["wait", 1]:
        message = run(*command, "--patience=0.01", cluster.option, status=4).stderr
        assert message.count("127.0.0.1") == 3 and "no answer of the API" in message


@pytest.mark.parametrize("refusal, code, status",
                         [(409, "key_conflict", 2), (400, "bad_request", 2), (400, "bad_variant", 3)])
def test_only_a_size_that_is_refused_makes_a_ladder_incomplete(cluster, refusal, code, status):
    cluster.answer = lambda *_: (refusal, {"error": {"code": code, "message": "no", "index": 0}})
    run("submit", LANES, "--grow=LANES=1..2", cluster.option, status=status)


def test_a_retry_saves_no_second_error_for_a_refused_rung(cluster):
    def refuse_the_top(path, body, save=cluster.answer):
        if cluster.script:
            return cluster.script.pop(), b""
        if "error" in body["jobs"][1]:
            return save(path, body)
        return 400, {"error": {"code": "bad_variant", "message": "no", "index": 1}}

    cluster.script, cluster.answer = [502], refuse_the_top
    first, _ = (run("submit", LANES, "--grow=LANES=1..2", "--key=k", cluster.option, status=3)
                for _ in range(2))
    assert "An earlier try got no answer" in first.stderr and len(cluster.jobs) == 2


@pytest.mark.parametrize("command", ["wait", "wait --json", "nightly --wait"])
def test_a_safe_that_is_voided_during_a_wait_does_not_pass(cluster, tmp_path, command):
    running = {"state": "running", "verdict": None}
    cancelled = {"verdict": "incomplete", "reason": "cancelled", "cause": "stopped"}
    # What jobs 1 and 2 are at each request. The first is voided, and cancelled, after it was seen safe.
    history = [({}, running), ({}, running), (running, {}), (running, {}), (cancelled, {})]
    entries, own = {"1": {}, "2": {}}, {"user": "ada", "build": "ours"}

    def answer(path, body):
        if path.endswith("/runs"):
            return 200, {"records": 1}
        if path.endswith("/jobs"):
            entries.update(zip("12", body["jobs"]))
        now = dict(zip("12", history.pop(0) if history[1:] else history[0]))
        ids = body["jobs"] if path.endswith("/wait") else "12"
        return 200, {"jobs": [{**RESULT, **entries[job], **now[job], "job": job, **own}
                              for job in ids]}

    cluster.answer = answer
    cluster.pages = {"/api/v1/cluster": {"build": "ours"}, "/api/v1/runs": {"runs": []},
                     "/api/v1/jobs": {"jobs": [], "total": 0, "next": None}}
    manifest = {"jobs": [{"file": str(LANES), "params": {"LANES": [1, 2]}}]}
    (tmp_path / "m.json").write_text(json.dumps(manifest))
    subjects = [tmp_path / "m.json", "--user=ada"] if "nightly" in command else [1, 2]
    assert "cancelled" in run(*command.split(), *subjects, cluster.option, status=3).stdout


def test_a_request_that_takes_too_long_is_split(cluster):
    cluster.script = [413]
    assert run("submit", LANES, "-DLANES=1,2,3", cluster.option, status=0).stdout == "1\n2\n3\n"


def test_a_sweep_that_fails_midway_resumes(cluster):
    values = ",".join(map(str, range(3, 153)))
    command = ["submit", LANES, f"-DSTATES={values}", "--key=k", "--patience=0.2", cluster.option]
    cluster.script, cluster.always = [None], 503
    assert "Only the first 100 jobs were saved" in run(*command, status=4).stderr
    cluster.always = None
    assert run(*command, status=0).stdout.split() == [str(job) for job in range(1, 151)]


def test_wait_rides_out_an_outage(cluster):
    cluster.script = ["running", "hang up", *[503] * 9, "hang up", "running"]
    jobs = run_json("wait", 7, 5, cluster.option, status=0)
    assert [(job["job"], job["verdict"]) for job in jobs] == [("7", "safe"), ("5", "safe")]


def test_a_paused_coordinator_is_sent_no_write(cluster):
    paused = cluster.servers[0]
    paused.shutdown()  # Its port still takes connections.
    paused.socket.listen(64)
    for _ in range(12):
        run("submit", LANES, cluster.option, status=0)
    paused.daemon_threads, paused.timeout = False, 0
    for _ in range(24):
        paused.handle_request()
    paused.server_close()
    assert paused.posts == 0 and len(cluster.jobs) == 12


def test_unreachable(cluster):
    for server in cluster.servers:
        server.shutdown()
        server.server_close()
    for command in (["wait", 1], ["submit", LANES]):
        assert run(*command, "--patience=0.2", cluster.option, status=4).stderr.count("refused") == 3


def test_a_weakened_job_that_is_unknown_does_not_shift_the_others(cluster):
    weakenings = [{"setting": name, "value": 1, "job": job} for name, job in (("a", "2"), ("b", "3"))]
    known = {"1": {"weakenings": weakenings}, "3": {"states": 333}}

    def answer(_, body):
        if "2" in body["jobs"]:
            return 404, {"error": {"code": "not_found", "message": "there is no job 2"}}
        return 200, {"jobs": [{**RESULT, "job": job, **known[job]} for job in body["jobs"]]}

    cluster.answer = answer
    job = json.loads(run("status", "1", "--json", cluster.option, status=0).stdout)
    assert [weakening.get("states") for weakening in job["weakenings"]] == [None, 333]


def test_a_night_keeps_no_result_of_another_build(cluster, tmp_path):
    saved = []

    def answer(path, body):
        if path.endswith("/runs"):
            return 200, {"records": 1}
        entry, = body["jobs"]
        if same := [job for job in saved if job["key"] == entry["key"]]:
            return 200, {"jobs": same}
        saved.insert(0, {**RESULT, **entry, "job": str(len(saved) + 1), "build": "old", "fabric_version": 99})
        return 200, {"jobs": saved[:1]}

    cluster.answer = answer
    (tmp_path / "m.json").write_text(json.dumps({"jobs": [{"file": str(LANES)}]}))
    for build, job in ("old", "1"), ("old", "1"), ("new", "2"):
        cluster.pages = {"/api/v1/cluster": {"build": build}, "/api/v1/runs": {"runs": []},
                         "/api/v1/jobs": {"jobs": saved, "total": len(saved), "next": None}}
        done = run("nightly", tmp_path / "m.json", "--user=ada", cluster.option, status=0)
        assert done.stdout.strip() == job
