"""Measures from outside what each worker takes of its machine, and records each new peak."""
import contextlib
import os
import re
from pathlib import Path

PERIOD_S = 0.05


def status_bytes(pid, *keys):
    text = Path(f"/proc/{pid}/status").read_text()
    return sum(int(kib) << 10 for key in keys for kib in re.findall(rf"^{key}:\s+(\d+)", text, re.MULTILINE))


def own_bytes(child):
    """What a child does not share. Until it has its own command line, it shows its parent's memory."""
    with contextlib.suppress(OSError):
        if b"--child" in Path(f"/proc/{child}/cmdline").read_bytes():
            return status_bytes(child, "RssAnon")
    return 0


def memory_bytes(node):
    """The kernel's own peak for the worker, or else what it and its children hold together."""
    pid, children = node.process.pid, node.children()
    before = list(map(own_bytes, children))
    together = status_bytes(pid, "VmRSS") + sum(map(min, before, map(own_bytes, children)))
    return max(status_bytes(pid, "VmHWM"), together)


def overflow_files(node):
    """Paths to the nameless files that hold a running worker's overflow."""
    found = []
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{node.process.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "ringcheck-scratch" in os.readlink(link) and link.stat().st_size > 0:
                    found.append(link)
    return found


class Gauges:
    def __init__(self, testbed):
        self.testbed, self.history = testbed, testbed.history
        self.peaks, self.overflowing = {}, set()

    def watch(self, ended):
        while not ended.wait(PERIOD_S):
            for node in self.testbed.workers + [node for node in self.testbed.spares if node.process]:
                with contextlib.suppress(OSError):  # It is dead.
                    self.measure(node)

    def measure(self, node):
        used = {"memory": memory_bytes(node), "disk": self.testbed.machines.used_bytes(node.folder)}
        for resource, limit in node.limits.items():
            size, peak = used[resource], self.peaks.get((node.name, resource), 0)
            if size > peak + (1 << 20) or size > max(peak, limit):
                self.peaks[node.name, resource] = size
                self.history.add("peak", node=node.name, resource=resource, bytes=size, limit_bytes=limit)
        if not overflow_files(node):
            self.overflowing.discard(node.name)
        elif node.name not in self.overflowing:
            self.overflowing.add(node.name)
            self.history.add("overflow", node=node.name)


WORKERS_OWN_FILES = ("ringcheck-bookmark", "ringcheck-bookmark.revoked", "ringcheck-worker-secret",
                     "ringcheck-worker-host")


def leftovers(node):
    """What a worker still holds of jobs. With every job ended, that should be nothing."""
    files = [os.path.join(folder, name) for folder, _, names in os.walk(node.folder) for name in names
             if name not in WORKERS_OWN_FILES]
    return [*files, *map(str, overflow_files(node)), *(f"process {pid}" for pid in node.children())]
