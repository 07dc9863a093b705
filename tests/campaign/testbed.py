"""The cluster that the campaign harms: its processes, and what their exits and logs give away."""
import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from datetime import datetime
from pathlib import Path

from . import COORDINATORS, RINGCHECK
from .clients import Cluster
from .gauges import leftovers
from .history import now
from .variants import build_version

# The search's own checks, which no fault may fail, and the coordinators' own errors.
ALARMS = re.compile("is not what was sent|not all looked up|its row in the ledger|differ from the ledger|"
                    "not expanded in full|was not planned|does not hold states|not what its manifest lists|"
                    "has no predecessor|has no step to the trace|a request failed|"
                    "a member has (not|retired)|a member's tables|are not those that they got|was not filed|"
                    "do not fit together|changed on their way|a gift has changed|has less progress|"
                    "do not add up|successor changed|is malformed|has had a state twice|lacks a piece that|"
                    "lies below the line|have changed in memory|trees of cells disagree")
HAND_OVERS = re.compile(r"job (\d+) (?:ends its cells|goes on by levels), since (.*)")
ASSIGNMENTS = re.compile(r"^\[(\S+ \S+)\] .* job (\d+): .* led by (\S+)$", re.MULTILINE)
TAKE_UPS = re.compile(r"^\[(\S+ \S+)\] .* job (\d+) takes up a checkpoint of its cells, with (\d+) state",
                      re.MULTILINE)
RACKS = 3
SPARES = 2
DEFAULT_NOTICE_S = 25


def wait_until(condition, timeout_s):
    deadline = now() + timeout_s
    while not (held := condition()) and now() < deadline:
        time.sleep(0.02)
    return held


def thread_states(pid):
    """The state letters of a process's threads."""
    states = set()
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                states.add(Path(f"/proc/{pid}/task/{thread}/stat").read_text().rpartition(") ")[2][0])
    return states


def send(pids, number):
    """Sends a signal, and waits until a kill or a stop has taken effect."""
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
    ended = {signal.SIGKILL: set("ZX"), signal.SIGSTOP: set("ZXT")}.get(number)
    if ended:
        wait_until(lambda: all(thread_states(pid) <= ended for pid in pids), 30)


class Node:
    """One worker or coordinator. Only the fault that has claimed it may use it."""

    def __init__(self, testbed, name, index=None):
        self.name, self.index, self.history = name, index, testbed.history
        self.folder, self.log = testbed.folder / name, testbed.folder / "logs" / f"{name}.log"
        self.data = self.folder / ("logs" if index is None else "etcd")
        self.host, self.prefix = testbed.machines.add(name, self.folder)
        self.arguments, self.process, self.limits = [], None, {}
        self.notice_s = 0  # How much longer than others it may take to obey SIGTERM.

    def start(self, program=RINGCHECK, name=None, flags=()):
        """Linux may share the processors out by session, so it gets one of its own."""
        named = ["--name", name or self.name] if self.index is None else flags
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([*self.prefix, program, *map(str, self.arguments), *named],
                                            stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                                            start_new_session=True)

    def children(self):
        with contextlib.suppress(OSError):
            files = Path(f"/proc/{self.process.pid}/task").glob("*/children")
            return [int(pid) for file in files for pid in file.read_text().split()]
        return []

    def pids(self):
        return [self.process.pid, *self.children()] if self.process.poll() is None else []

    def has_died(self):
        """Records it as trouble if the process has ended by itself."""
        if self.process.poll() is not None:
            last = self.log.read_text(errors="replace").splitlines()[-1:]
            message = f"it ended with status {self.process.returncode} after {last}"
            self.history.add("trouble", node=self.name, message=message)
        return self.process.returncode is not None


def kill(nodes, number=signal.SIGKILL):
    living = [node for node in nodes if not node.has_died()]
    children = [pid for node in living for pid in node.children()]
    sent = now()
    send([node.process.pid for node in living], number)
    for node in sorted(living, key=lambda node: node.index is not None):  # Workers are the sooner gone.
        node.process.wait(60)
        if number == signal.SIGTERM:
            node.history.add("stop", node=node.name, sent=sent, notice_s=node.notice_s)
    # One that was stopped before it could ask to die with its parent has to run to learn of that death.
    send(children, signal.SIGCONT)
    if not wait_until(lambda: all(thread_states(pid) <= set("ZX") for pid in children), 30):
        raise RuntimeError("a child outlived its node")


class Testbed:
    def __init__(self, folder, machines, history, options):
        self.folder, self.machines, self.history = folder, machines, history
        workers, port = options.workers, options.port
        (folder / "logs").mkdir()
        self.coordinators = [Node(self, f"coordinator-{index}", index) for index in COORDINATORS]
        self.workers = [Node(self, f"worker-{number}") for number in range(workers)]
        self.nodes = self.coordinators + self.workers
        # Only the faults that add workers start these.
        self.spares = [Node(self, f"spare-{number}") for number in range(SPARES)]
        for number, node in enumerate(self.workers):
            memory_mib = options.memory_mib * ((1, 2, 5)[number % 3] if options.unequal else 1)
            node.limits = {"memory": memory_mib << 20, "disk": options.disk_mib << 20}
        for node in self.spares:
            node.limits, node.notice_s = self.workers[0].limits, DEFAULT_NOTICE_S
        self.ports = f"{port}-{port + 8 + workers}"
        addresses = ",".join(f"{node.host}:{port + 3 * node.index}" for node in self.coordinators)
        subprocess.run([RINGCHECK, "credentials", "--dir", folder, "--coordinators", addresses], check=True,
                       stdout=subprocess.DEVNULL)
        self.cluster = Cluster(folder / "cluster.json")
        for place, node in enumerate(self.nodes + self.spares):
            limits = [word for resource, size in node.limits.items() for word in (f"--{resource}", size)]
            role = (["coordinator", "--index", node.index] if node in self.coordinators
                    else ["worker", "--port", 0 if node in self.spares else port + 6 + place, *limits])
            node.arguments = [*role, "--cluster", self.cluster.path, "--dir", node.folder,
                              "--listen", node.host]
        for node in self.workers[::2]:  # With the default, short jobs have few checkpoints to damage.
            node.arguments += ["--lifetime", 1]
        for number, node in enumerate(self.workers):  # The notice is within the time for SIGTERM to act.
            node.arguments += ["--domain", f"rack-{number % RACKS}", "--notice", 1]
        self.other_build = self.make_other_build()

    def make_other_build(self):
        """A copy of the program that differs only in its build's id."""
        build = re.search("[0-9a-f]{16}", build_version())[0].encode()
        copy = self.folder / "other-build"
        copy.write_bytes(Path(RINGCHECK).read_bytes().replace(build, b"f" * 16))
        copy.chmod(0o755)
        return copy

    def all_ready(self):
        """Whether each coordinator says that it has caught up and can save a job."""
        return all((self.cluster.get(index, "/cluster") or {}).get("ready") for index in COORDINATORS)

    def scheduler(self):
        for index in COORDINATORS:
            if (self.cluster.get(index, "/cluster", 0.3) or {}).get("leader") == index:
                return self.coordinators[index]
        return None

    def group_leader(self, job):
        """The name of the worker that the schedulers' logs last gave as this job's leader."""
        lines = [line for node in self.coordinators for line in ASSIGNMENTS.findall(node.log.read_text())
                 if line[1] == job]
        return max(lines)[2] if lines else None

    def record_leftovers(self):
        wait_until(lambda: not any(map(leftovers, self.workers)), 30)
        for node in self.workers:
            self.history.add("leftovers", node=node.name, things=leftovers(node))

    def __enter__(self):
        for node in self.nodes:
            node.start()
        return self

    def __exit__(self, *_):
        used = [node for node in self.spares if node.process]
        kill(self.nodes + [node for node in used if node.process.returncode is None])
        for node in self.nodes + used:
            log = node.log.read_text(errors="replace")
            for line in filter(ALARMS.search, log.splitlines()):
                self.history.add("trouble", node=node.name, message=line)
            for job, why in HAND_OVERS.findall(log):
                self.history.add("hand_over", job=job, why=why)
            for stamp, job, _ in ASSIGNMENTS.findall(log):
                self.history.add("assignment", job=job, at=datetime.fromisoformat(stamp).timestamp())
            for stamp, job, states in TAKE_UPS.findall(log):
                self.history.add("take_up", job=job, at=datetime.fromisoformat(stamp).timestamp(),
                                 states=int(states))
            if (node.folder / "etcd.log").exists():
                shutil.copy(node.folder / "etcd.log", node.log.with_suffix(".etcd.log"))
        self.other_build.unlink()
