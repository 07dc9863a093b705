"""A cluster that `ringcheck up` starts, with the means to call it and to harm it."""
import contextlib
import http.client
import http.server
import inspect
import json
import os
import signal
import subprocess
import threading
import time
import zlib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RINGCHECK = str(Path(os.environ.get("RINGCHECK", ROOT / "build" / "ringcheck")).resolve())
COORDINATORS = (0, 1, 2)


def lanes(count, states):
    """The arguments for a search of exactly `states ** count` states."""
    return [ROOT / "examples/lanes.ring", f"-DLANES={count}", f"-DSTATES={states}", "--exhaustive"]


def of_fixed_length(file, folder):
    """A copy with the same states, whose MESSAGES cannot be `any`. So no job proves every length instead."""
    (folder / file.name).write_text(file.read_text() + "const HALF_THE_LENGTH = MESSAGES / 2;\n")
    return folder / file.name


def described(condition):
    """Its text, and the variables of the test that it reads."""
    if not inspect.isfunction(condition):
        return repr(condition)
    cells = zip(condition.__code__.co_freevars, condition.__closure__ or ())
    seen = []
    for name, cell in cells:
        with contextlib.suppress(ValueError):  # Not yet assigned.
            seen.append(f"{name} = {cell.cell_contents!r:.500}")
    return "\n".join([inspect.getsource(condition).strip(), *seen])


def eventually(condition, timeout_s=60):
    """The first true value of condition()."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"for {timeout_s} s it gave {value!r}: {described(condition)}"
        time.sleep(0.02)
    return value


def is_alive(pid):
    """False once every thread of the process has ended."""
    try:
        tasks = os.listdir(f"/proc/{pid}/task")
        return len(tasks) > 1 or ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False


def litmus_job(name="lost-acknowledgement-retried-adds-twice", note="", **options):
    """One job of a submission. `note` goes into a comment and a constant, so that no result is reused."""
    text = (ROOT / "tests" / "litmus" / f"{name}.ring").read_text() + f"// {note}\n"
    text += "" if note == "" else f"const NOTE = {zlib.crc32(str(note).encode())};\n"
    return {"variant": {"files": [{"name": f"{name}.ring", "text": text}], "defines": {}}, **options}


class LocalCluster:
    def __init__(self, folder, port):
        self.dir = Path(folder)
        self.port = port
        self.file = self.dir / "cluster.json"
        self.children = []
        self.program = RINGCHECK

    def run(self, *arguments, token=None, timeout_s=300):
        """Runs ringcheck as a client of this cluster."""
        environment = {**os.environ, "RINGCHECK_CLUSTER": str(self.file), "RINGCHECK_TOKEN": token or ""}
        return subprocess.run([self.program, *map(str, arguments)], env=environment, text=True,
                              capture_output=True, timeout=timeout_s)

    def jobs(self, *arguments, **options):
        """The objects that a command prints with --json."""
        done = self.run(*arguments, "--json", **options)
        assert done.returncode in (0, 1, 3), done.stderr
        return [json.loads(line) for line in done.stdout.splitlines()]

    def up(self, *arguments):
        done = self.run("up", "--dir", self.dir, "--port", self.port, *arguments)
        assert done.returncode == 0, done.stderr
        return done

    def down(self):
        if self.file.exists():
            done = self.run("down", "--dir", self.dir)
            assert done.returncode == 0, done.stderr
        for child in self.children:
            child.kill()
            child.wait()

    def spawn(self, command, own_session=True, **options):
        """Starts a process, which `down` kills.

        Linux may share the processors out by session. So it gets one of its own, as the nodes of `up` do.
        """
        self.children.append(subprocess.Popen(command, start_new_session=own_session, **options))
        return self.children[-1]

    def account(self):
        """What the cluster is at, for a test that has failed."""
        parts = []
        for route in "/jobs?state=unfinished&limit=5", "/workers", "/cluster":
            with contextlib.suppress(OSError, ValueError):
                answers = (self.api(index, "/api/v1" + route, timeout_s=2)[1] for index in COORDINATORS)
                parts.append(f"{route}: {json.dumps(next(filter(None, answers), None))[:3000]}")
        for log in sorted(self.dir.glob("logs/*.log")):
            parts += [f"{log.name}:", *log.read_text(errors="replace").splitlines()[-8:]]
        return "\n".join(parts)

    def nodes(self):
        return {node["name"]: node for node in json.loads(self.file.read_text())["nodes"]}

    def signal(self, name, number):
        os.kill(self.nodes()[name]["pid"], number)

    def etcd_pids(self, index):
        return self.children_of(index, helpers=False)

    def children_of(self, index, helpers):
        """The children of a coordinator that are ringcheck again, or else the others."""
        folder = Path(f"/proc/{self.nodes()[f'coordinator-{index}']['pid']}")
        found = []
        for children in folder.glob("task/*/children"):
            for pid in children.read_text().split():
                with contextlib.suppress(OSError):
                    name = Path(f"/proc/{pid}/comm").read_text()
                    if (name in ("exe\n", (folder / "comm").read_text())) == helpers:
                        found.append(int(pid))
        return found

    def kill(self, *names):
        """Kills nodes, by name or by a coordinator's index, and waits until they and their etcds are gone."""
        pids = [pid for name in names if name in COORDINATORS for pid in self.etcd_pids(name)]
        for name in names:
            pids.append(self.nodes()[f"coordinator-{name}" if name in COORDINATORS else name]["pid"])
            os.kill(pids[-1], signal.SIGKILL)
        eventually(lambda: not any(map(is_alive, pids)))

    def stop(self, index):
        """Stops a coordinator cleanly."""
        pid = self.nodes()[f"coordinator-{index}"]["pid"]
        os.kill(pid, signal.SIGTERM)
        eventually(lambda: not is_alive(pid))

    def start_coordinator(self, index, *arguments, log_path=None, own_session=True):
        """Starts one coordinator, as `up` would, and returns once it listens."""
        listing = json.loads(self.file.read_text())
        node = listing["nodes"][index]
        with open(log_path or self.dir / "logs" / f"{node['name']}.log", "a") as log:
            flags = ["--cluster", self.file, "--dir", node["dir"], "--index", str(index), *arguments]
            process = self.spawn([RINGCHECK, "coordinator", *flags], own_session, stdout=log, stderr=log)
        node["pid"] = process.pid
        self.write_listing(listing)
        eventually(lambda: self.api(index, "/api/v1/cluster")[0] == 200)

    def write_listing(self, listing):
        self.file.with_suffix(".draft").write_text(json.dumps(listing))
        self.file.with_suffix(".draft").replace(self.file)

    def address(self, index):
        return json.loads(self.file.read_text())["coordinators"][index]

    def admin_token(self):
        return (self.dir / "credentials" / "token").read_text().strip()

    def exchange(self, index, path, body=None, token=None, headers=None, timeout_s=90):
        """The response of one coordinator, and its bytes. A body makes it a POST; token="" sends none."""
        token = self.admin_token() if token is None else token
        connection = http.client.HTTPConnection("127.0.0.1", self.address(index)["api_port"], timeout_s)
        try:
            data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            connection.request("GET" if data is None else "POST", path, data,
                               ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {}))
            response = connection.getresponse()
            return response, response.read()
        finally:
            connection.close()

    @contextlib.contextmanager
    def proxy(self, passes):
        """Gives options that lead a client to coordinator 0, with each post that `passes` returns true for.

        That gets the path, the body and the headers that are passed on.
        """
        exchange = self.exchange

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
                headers = {"As-Of": self.headers["As-Of"]} if "As-Of" in self.headers else {}
                if body and not passes(self.path, body, headers):
                    return
                response, data = exchange(0, self.path, body, headers=headers)
                with contextlib.suppress(ConnectionError):
                    self.send_response(response.status)
                    self.send_header("Content-Length", str(len(data)))
                    self.end_headers()
                    self.wfile.write(data)

            do_POST = do_GET

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            listing = json.loads(self.file.read_text())
            for address in listing["coordinators"]:
                address["api_port"] = server.server_port
            (self.dir / "proxy.json").write_text(json.dumps(listing))
            threading.Thread(target=server.serve_forever).start()
            try:
                yield ["--cluster", self.dir / "proxy.json"]
            finally:
                server.shutdown()

    def api(self, index, path, body=None, token=None, timeout_s=90):
        """The status and the JSON of an answer, or (0, None) without one."""
        try:
            response, data = self.exchange(index, path, body, token, timeout_s=timeout_s)
        except (OSError, http.client.HTTPException):
            return 0, None
        return response.status, json.loads(data)

    def call(self, index, route, body=None, token=None):
        """The JSON of an answer under /api/v1 that must succeed."""
        status, answer = self.api(index, "/api/v1" + route, body, token)
        assert status == 200, answer
        return answer

    def submit(self, index, *jobs, token=None, **request):
        return self.call(index, "/jobs", {"jobs": jobs, **request}, token)["jobs"]

    def await_ready(self, *indices):
        """Waits until these coordinators can save jobs and agree that one of them schedules; gives it."""
        def leaders():
            views = [self.call(index, "/cluster") for index in indices or COORDINATORS]
            seen = {view["leader"] if view["ready"] else None for view in views}
            return list(seen) if len(seen) == 1 and seen <= set(indices or COORDINATORS) else None
        return eventually(leaders)[0]
