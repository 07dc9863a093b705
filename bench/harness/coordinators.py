"""Three coordinators on this machine, each on one core with its etcd and its helpers, and two workers."""

import contextlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import local
from harness.client import Client

INDICES = (0, 1, 2)
PATIENCE_S = 600


def require(condition: bool, problem: str) -> None:
    if not condition:
        sys.exit(f"wrong answer: {problem}")


class Coordinators(contextlib.AbstractContextManager["Coordinators"]):
    def __init__(self, folder: Path, port: int):
        self.folder, self.file = folder, folder / "cluster.json"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        if not self.file.exists():
            addresses = ",".join(f"127.0.0.1:{port + 3 * index}" for index in INDICES)
            self.run("credentials", "--dir", folder, "--coordinators", addresses)
        self.client = Client(self.file)

    def run(self, *arguments: object, token: str = "") -> str:
        environment = {**os.environ, "RINGCHECK_CLUSTER": str(self.file), "XDG_STATE_HOME": str(self.folder),
                       **({"RINGCHECK_TOKEN": token} if token else {})}
        done = subprocess.run([local.RINGCHECK, *map(str, arguments)], env=environment, capture_output=True,
                              text=True)
        require(done.returncode in (0, 1, 3), f"{arguments[0]}: {done.stderr}")
        return done.stdout

    def spawn(self, name: str, *command: object) -> None:
        with open(self.folder / f"{name}.log", "a") as log:
            words = [*command, "--cluster", self.file, "--dir", self.folder / name]
            self.processes[name] = subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)

    def start(self, *indices: int) -> None:
        """Returns once they are ready."""
        cores = sorted(os.sched_getaffinity(0))
        for index in indices:
            self.spawn(f"coordinator-{index}", "taskset", "-c", cores[index % len(cores)], local.RINGCHECK,
                       "coordinator", "--index", index)
        deadline = time.monotonic() + PATIENCE_S
        while not all(map(self.is_ready, indices)):
            require(time.monotonic() < deadline, "the coordinators are not ready")
            time.sleep(0.1)

    def start_workers(self) -> None:
        for name in ("worker-0", "worker-1"):
            self.spawn(name, "nice", "-19", local.RINGCHECK, "worker", "--name", name, "--port", 0,
                       "--memory", "512M")

    def start_swarm(self, count: int) -> None:
        program = Path(local.RINGCHECK).with_name("swarm")
        self.processes["swarm"] = subprocess.Popen([str(program), str(self.file), str(count)])

    def is_ready(self, index: int) -> bool:
        with contextlib.suppress(OSError), contextlib.closing(self.client.connection(index)) as connection:
            connection.request("GET", "/api/v1/cluster", None, self.client.headers)
            return bool(json.loads(connection.getresponse().read()).get("ready"))
        return False

    def family(self, index: int) -> list[int]:
        """The process ids of a coordinator and its children."""
        pid = self.processes[f"coordinator-{index}"].pid
        pids = [pid]
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                pids += map(int, (task / "children").read_text().split())
        return pids

    def processor_s(self, index: int) -> float:
        ticks = 0
        for pid in self.family(index):
            with contextlib.suppress(OSError):
                ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:17]))
        return ticks / os.sysconf("SC_CLK_TCK")

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)
