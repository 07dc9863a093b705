"""Prints where a night's time went: from its results' own figures, looks at the fleet, and the kernel."""

import math
from collections import defaultdict
from pathlib import Path
from typing import Callable, Mapping

from harness import kernel
from harness.judge import Finished
from harness.local import Json
from harness.record import Record

LEAST_STATE_S = 0.19e-6  # What the hardware needs for a state: see journal/the-real-night.md.
LAST_JOBS = 5


def searches_of(done: Finished) -> dict[str, dict[str, float]]:
    return dict(done.result.get("worker_seconds", {}))


def held_s(done: Finished) -> float:
    return sum(sum(activities.values()) for activities in searches_of(done).values())


def shares(parts: Mapping[str, float]) -> str:
    whole = sum(parts.values())
    ranked = sorted(parts.items(), key=lambda item: -item[1])
    return ", ".join(f"{name} {part / whole:.1%}" for name, part in ranked if part > whole / 2000) or "none"


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def family_of(done: Finished) -> str:
    return f"(never profiled) {done.job.family}" if done.job.file.startswith("held-out") else done.job.family


def class_of(done: Finished) -> str:
    if done.result["verdict"] != "safe":
        return str(done.result["verdict"])
    return "safe, production depths" if "fabric.depth" in done.job.defines else "safe"


class Report:
    """Jobs are timed by the coordinators' clocks, which a restart of the client does not disturb."""

    def __init__(self, record: Record):
        self.finished, self.probes = record.finished(probes=False), record.finished(probes=True)
        self.workers: int = record.rows("start")[0]["workers"]
        self.looks = record.rows("fleet")
        self.start: float = min(done.result["submitted_at"] for done in self.finished)
        self.seconds = max(map(self.end_s, self.finished))

    def end_s(self, done: Finished) -> float:
        return float(done.result["finished_at"] - self.start)

    def finished_s(self, share: float) -> float:
        """When that share of the workers had no more to do for the night's own jobs."""
        ids = {done.result["job"] for done in self.finished}

        def held(look: Json) -> float:
            return float(sum(seen["held"] for job, seen in look["jobs"].items() if job in ids))

        busy = [at for at, look in enumerate(self.looks) if held(look) > (1 - share) * self.workers]
        later = self.looks[busy[-1] + 1:] if busy else self.looks
        return min([self.seconds] + [float(look["at_s"]) for look in later])

    def print_jobs(self, most: int) -> None:
        print(f"{'job':>13}{'end':>8}{'most workers':>13}{'worker s':>10}{'states':>15}{'us each':>9}")
        for done in sorted(self.finished, key=self.end_s)[-most:]:
            job, states = done.result["job"], done.result["states"]
            sizes = [look["jobs"][job]["workers"] for look in self.looks if job in look["jobs"]]
            print(f"{job:>13}{self.end_s(done):>8.1f}{max(sizes, default=1):>13}{held_s(done):>10.0f}"
                  f"{states:>15,}{1e6 * held_s(done) / max(states, 1):>9.1f}",
                  f"{done.job.name}: {done.result['verdict']}")

    def print_groups(self, group_of: Callable[[Finished], str]) -> None:
        all_s = sum(map(held_s, self.finished)) or 1
        print(f"{'jobs':>39}{'states':>10}{'last end':>10}{'time':>7}{'us each':>9}")
        for group in sorted(set(map(group_of, self.finished))):
            some = [done for done in self.finished if group_of(done) == group]
            some_s, states = sum(map(held_s, some)), sum(done.result["states"] for done in some)
            print(f"{group:<34}{len(some):>5}{states:>10.3g}{max(map(self.end_s, some)):>10.1f}"
                  f"{some_s / all_s:>7.1%}{1e6 * some_s / max(states, 1):>9.1f}")

    def activity_rows(self) -> dict[str, str]:
        by_search: dict[str, float] = defaultdict(float)
        by_activity: dict[str, float] = defaultdict(float)
        for done in self.finished + self.probes:
            by_activity["idle"] += done.result.get("idle_worker_seconds", 0)
            for search, activities in searches_of(done).items():
                for activity, seconds in activities.items():
                    by_search[search] += seconds
                    by_activity[activity] += seconds
        return {"By activity": shares(by_activity), "By search": shares(by_search)}

    def print_table(self, kernel_files: list[Path]) -> None:
        states = sum(done.result["states"] for done in self.finished)
        stopped = sum(done.was_stopped for done in self.finished)
        ends = [self.end_s(done) for done in self.finished]
        waits = [math.inf if done.was_stopped else done.wait_s
                 for done in self.probes if done.wait_s is not None]
        tail_from_s = self.finished_s(0.9)
        rows = {
            "Time": f"{self.seconds:.0f} s on {self.workers} workers, for {len(ends)} jobs"
                    + (f", of which **{stopped} were stopped**" if stopped else "")
                    + f", and {states:.3g} states: {1e6 * self.seconds * self.workers / states:.1f} us each",
            "The limit": f"{states * LEAST_STATE_S / self.workers:.1f} s",
            "Jobs ended": f"half at {quantile(ends, 0.5):.0f} s, and 90% at {quantile(ends, 0.9):.0f} s",
            "Workers finished": f"half at {self.finished_s(0.5):.0f} s, and 90% at {tail_from_s:.0f} s: "
                                f"the tail is {1 - tail_from_s / self.seconds:.0%}",
            "Small jobs": f"{len(waits)}: half within {quantile(waits, 0.5):.2f} s, "
                          f"and 99% within {quantile(waits, 0.99):.2f} s" if waits else "none",
            **self.activity_rows(),
            "The kernel, before the tail":
                shares(kernel.ticks_between(kernel_files, self.start, self.start + tail_from_s)),
            "Recoveries": str(sum(done.result["recoveries"] for done in self.finished + self.probes)),
        }
        for name, text in rows.items():
            print(f"| {name} | {text} |")

    def print_all(self, kernel_files: list[Path], each: bool) -> None:
        self.print_jobs(len(self.finished) if each else LAST_JOBS)
        self.print_groups(family_of)
        self.print_groups(class_of)
        self.print_table(kernel_files)
