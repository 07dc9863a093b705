"""Two clients, one for the HTTP API and one for the commands.

Each method makes one call, adds it to the history and returns its record. The record's `outcome` is `ok`,
`not_found`, `conflict`, `unauthorized`, `forbidden`, `refused` (nothing was saved), `unknown` (it may be)
or `error`.
"""
import functools
import http.client
import json
import os
import ssl
import subprocess
import tempfile
from pathlib import Path

from . import RINGCHECK
from .history import now, sha256
from .variants import api_entry, command_arguments

OUTCOMES = {200: "ok", 401: "unauthorized", 403: "forbidden", 404: "not_found", 409: "conflict",
            429: "refused", 503: "refused", 507: "refused", 504: "unknown"}
CONNECT_TIMEOUT_S = 1
ANSWER_TIMEOUT_S = 8
COMMAND_TIMEOUT_S = 30


@functools.cache
def trusting(authorities):
    return ssl.create_default_context(cadata=authorities)


class Cluster:
    """What cluster.json says now. A coordinator may move to another address."""

    def __init__(self, path):
        self.path = Path(path).resolve()
        self.credentials = self.path.parent / json.loads(self.path.read_text())["credentials"]
        self.token = os.environ.get("RINGCHECK_TOKEN") or (self.credentials / "token").read_text().strip()

    def renew_token(self):
        """As after a restore. Commands read the file at any moment, so it is replaced in one step."""
        draft = self.credentials / "token.draft"
        command = [RINGCHECK, "token", "admin", "--admin", "--cluster", self.path]
        draft.write_bytes(subprocess.check_output(command))
        draft.replace(self.credentials / "token")
        self.token = (self.credentials / "token").read_text().strip()

    def exchange(self, index, route, body=None, timeout_s=ANSWER_TIMEOUT_S, token=None):
        """The outcome of one request, its status and the bytes of its answer."""
        listing = json.loads(self.path.read_text())
        address = listing["coordinators"][index]
        tls = trusting(listing["authority"] + listing.get("api_ca", ""))
        connection = http.client.HTTPSConnection(address["host"], address["api_port"], context=tls,
                                                 timeout=CONNECT_TIMEOUT_S)
        outcome = "refused"
        try:
            connection.connect()
            outcome = "unknown"
            connection.sock.settimeout(timeout_s)
            connection.request("GET" if body is None else "POST", f"/api/v1{route}",
                               body and json.dumps(body).encode(),
                               {"Authorization": f"Bearer {token or self.token}"})
            response = connection.getresponse()
            return OUTCOMES.get(response.status, "error"), response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return outcome, None, repr(error).encode()
        finally:
            connection.close()

    def get(self, index, route, timeout_s=1):
        """The JSON of an answer, or None. This is not recorded."""
        outcome, _, data = self.exchange(index, route, timeout_s=timeout_s)
        return json.loads(data) if outcome == "ok" else None


class ApiClient:
    def __init__(self, cluster, history, user, choose_coordinator, token=None):
        self.cluster, self.history, self.user, self.token = cluster, history, user, token
        self.choose_coordinator = choose_coordinator
        self.last_trace = b""

    def call(self, op, request, route, body=None):
        index, sent, token = self.choose_coordinator(), now(), self.token or self.cluster.token
        outcome, status, data = self.cluster.exchange(index, route, body, token=token)
        if outcome == "unauthorized" and token != (self.token or self.cluster.token):
            outcome = "refused"  # A restore overtook it.
        if outcome != "ok":
            answer = {"message": data.decode(errors="replace")}
        elif op == "trace":
            self.last_trace, answer = data, {"sha256": sha256(data)}
        elif op == "workers":
            answer = {"states": {worker["name"]: worker["state"] for worker in json.loads(data)["workers"]}}
        elif op in ("access", "drain", "revoke"):
            answer = {}
        else:
            answer = json.loads(data)
            answer = answer if "jobs" in answer else {"jobs": [answer]}
        return self.history.add("call", op=op, via=index, user=self.user, sent=sent, **request,
                                outcome=outcome, status=status, **answer)

    def submit(self, entries):
        jobs = [{**api_entry(entry["variant"], entry["comment"]), "key": entry["key"],
                 "reuse": entry["reuse"], **entry.get("time", {}),
                 **{key: entry[key] for key in ("workers", "rung") if entry.get(key)}}
                for entry in entries]
        return self.call("submit", {"entries": entries}, "/jobs", {"user": self.user, "jobs": jobs})

    def status(self, job):
        return self.call("status", {"ids": [job]}, f"/jobs/{job}")

    def wait(self, job):
        return self.call("wait", {"ids": [job]}, "/wait", {"jobs": [job], "timeout_s": 3})

    def cancel(self, job):
        return self.call("cancel", {"ids": [job]}, "/cancel", {"jobs": [job], "user": self.user})

    def trace(self, job, early=False):
        return self.call("trace", {"ids": [job], "early": early}, f"/jobs/{job}/trace")

    def list(self, limit, before=None):
        query = f"limit={limit}" + (f"&before={before}" if before else "")
        return self.call("list", {"before": before}, f"/jobs?{query}")

    def workers(self):
        return self.call("workers", {}, "/workers")

    def drain(self, worker, draining):
        return self.call("drain", {"worker": worker, "draining": draining}, "/drain",
                         {"workers": [worker], "draining": draining})

    def revoke(self, holder):
        return self.call("revoke", {"holder": holder}, "/revoke", {"user": holder})

    def access(self, writing=False):
        """Tries the token."""
        request = ("/jobs", {"jobs": [api_entry("credit-ring")]}) if writing else ("/jobs?limit=1",)
        return self.call("access", {"writing": writing}, *request)


def command_outcome(op, status, message):
    if status in (0, 1, 3):
        return "ok"
    if status is None:
        return "unknown"
    if op == "submit" and status == 4:
        return "refused" if "Nothing was saved." in message and "fate of this" not in message else "unknown"
    return "unknown" if status == 4 else "error"


class CommandClient:
    def __init__(self, cluster, history, user):
        self.cluster, self.history, self.user = cluster, history, user
        self.last_trace = b""

    def call(self, op, request, *arguments):
        sent, token = now(), self.cluster.token
        try:
            done = subprocess.run([RINGCHECK, op, *arguments, "--cluster", self.cluster.path],
                                  capture_output=True, timeout=COMMAND_TIMEOUT_S)
            status, output, message = done.returncode, done.stdout, done.stderr.decode(errors="replace")
        except subprocess.TimeoutExpired:
            status, output, message = None, b"", "still running"
        outcome = command_outcome(op, status, message)
        if outcome == "error" and "revoked" in message and token != self.cluster.token:
            outcome = "unknown"  # A restore came between two of its tries.
        if outcome != "ok":
            answer = {"message": message}
        elif op == "trace":
            self.last_trace, answer = output, {"sha256": sha256(output)}
        elif op in ("nightly", "report"):
            rows = map(json.loads, output.splitlines())
            answer = {"rows": [{key: row.get(key) for key in ("job", "user", "outcome")} for row in rows]}
        else:
            answer = {"jobs": [json.loads(line) for line in output.splitlines()]}
        return self.history.add("call", op=op, via="command", user=self.user, sent=sent, **request,
                                outcome=outcome, status=status, **answer)

    def submit(self, entries):
        [entry] = entries
        return self.call("submit", {"entries": entries}, *command_arguments(entry["variant"]), "--json",
                         "--user", self.user, "--key", entry["key"],
                         *([] if entry["reuse"] else ["--no-reuse"]),
                         *([f"--workers={entry['workers']}"] if entry["workers"] else []))

    def status(self, job):
        return self.call("status", {"ids": [job]}, job, "--json")

    def wait(self, job):
        return self.call("wait", {"ids": [job]}, job, "--json")

    def cancel(self, job):
        return self.call("cancel", {"ids": [job]}, job, "--json", "--user", self.user)

    def trace(self, job, early=False):
        return self.call("trace", {"ids": [job], "early": early}, job, "--trace-out", "-")

    def nightly(self, manifest, night, verdict):
        """`verdict` is the right one for the manifest's only file."""
        return self.call("nightly", {"night": night, "verdict": verdict}, manifest, "--night", night,
                         "--json", "--user", self.user, "--origin", "campaign")

    def report(self, manifest, night):
        return self.call("report", {"night": night}, manifest, "--night", night, "--json")


def replay(history, trace):
    """Replays a trace's bytes on the reference checker, and records what that found."""
    with tempfile.NamedTemporaryFile() as file:
        file.write(trace)
        file.flush()
        done = subprocess.run([RINGCHECK, "replay", file.name, "--json"], capture_output=True, text=True)
    violation = json.loads(done.stdout)["violation"] if done.returncode == 1 else None
    history.add("replay", sha256=sha256(trace), status=done.returncode, violation=violation,
                message=done.stderr)
