"""Prints a night's figures: where the workers' time went, the waits of small jobs, and the efficiency."""

import math
import statistics
from collections import defaultdict
from typing import Callable

from harness import local, plan
from harness.judge import Finished
from harness.local import Json
from harness.record import Record

PERIODS = 20


def family_of(done: Finished) -> str:
    family = done.job.family
    held_out = family in plan.HELD_OUT or local.family_file(family).parent.name == "held-out"
    return f"(held out) {family}" if held_out else family


def class_of(done: Finished) -> str:
    if done.result["verdict"] != "safe":
        return str(done.result["verdict"])
    width = "wide" if done.job.is_wide(done.result["states"]) else "narrow"
    return f"{width}, by {'stretches' if done.result['depth'] is None else 'levels'}"


class Report:
    """Jobs are timed by the coordinators' clocks, which a restart of the client does not disturb."""

    def __init__(self, record: Record, costs: Json | None):
        self.finished, self.probes = record.finished(probes=False), record.finished(probes=True)
        self.workers: int = record.rows("start")[0]["workers"]
        self.looks = record.rows("fleet")
        self.costs = costs
        self.start: float = min(done.result["submitted_at"] for done in self.finished)
        self.seconds = max(map(self.end_s, self.finished))
        self.seen: dict[str, list[Json]] = defaultdict(list)
        for before_s, look in zip([0] + [look["at_s"] for look in self.looks], self.looks):
            for job, seen in look["jobs"].items():
                self.seen[job].append({**seen, "at_s": look["at_s"], "for_s": look["at_s"] - before_s})

    def end_s(self, done: Finished) -> float:
        return float(done.result["finished_at"] - self.start)

    def held_s(self, done: Finished) -> float:
        return float(sum(seen["held"] * seen["for_s"] for seen in self.seen[done.result["job"]]))

    def alone_s(self, done: Finished) -> float:
        """Its time on one thread. A job that missed its verdict earns none."""
        job = done.job
        if done.result["verdict"] != job.verdict or not job.seconds:
            return 0
        state_s = self.costs["state_s"][job.shape] if self.costs else job.seconds / job.states
        return float(state_s * done.result["states"])

    def print_jobs(self) -> None:
        print(f"{'job':>6}{'seen at':>8}{'end':>7}{'most workers':>13}{'worker s':>10}{'alone s':>9}",
              f"{'states':>14}")
        for done in sorted(self.finished, key=self.end_s):
            seen = self.seen[done.result["job"]] or [{"at_s": self.end_s(done), **done.result}]
            print(f"{done.result['job']:>6}{seen[0]['at_s']:>8.0f}{self.end_s(done):>7.1f}"
                  f"{max(look['workers'] for look in seen):>13}{self.held_s(done):>10.0f}"
                  f"{self.alone_s(done):>9.0f}{done.result['states']:>15,} {done.job.name}: {class_of(done)}")

    def print_groups(self, group_of: Callable[[Finished], str]) -> None:
        print(f"{'jobs':>33}{'states':>10}{'last end':>10}{'worker s':>10}{'alone s':>10}{'ratio':>7}")
        for group in sorted(set(map(group_of, self.finished))):
            some = [done for done in self.finished if group_of(done) == group]
            held_s, alone_s = sum(map(self.held_s, some)), sum(map(self.alone_s, some))
            print(f"{group:<28}{len(some):>5}{sum(done.result['states'] for done in some):>10.3g}"
                  f"{max(map(self.end_s, some)):>10.1f}{held_s:>10,.0f}"
                  + (f"{alone_s:>10,.0f}{alone_s / held_s:>7.0%}" if held_s and alone_s else ""))

    def print_waits(self) -> None:
        waits = sorted(done.wait_s for done in self.probes if done.wait_s is not None)
        if waits:
            shares = (f"{share:.0%} within {waits[math.ceil(share * len(waits)) - 1]:.2f} s"
                      for share in (0.5, 0.95, 0.99, 1))
            print(f"{len(waits)} small jobs meanwhile: {', '.join(shares)}")
        if untimed := len(self.probes) - len(waits):
            print(f"{untimed} more were open when the client stopped, and are not timed")

    def print_summary(self) -> None:
        self.print_groups(family_of)
        self.print_groups(class_of)
        busy = defaultdict(list)
        for look in self.looks:
            busy[int(PERIODS * look["at_s"] / self.seconds)].append(look["busy"])
        print("busy workers, from start to end:", *(round(statistics.mean(some)) for some in busy.values()))
        self.print_waits()
        states = sum(done.result["states"] for done in self.finished)
        recoveries = sum(done.result["recoveries"] for done in self.finished + self.probes)
        print(f"{len(self.finished)} jobs, {states:,} states, {self.workers} workers,",
              f"{recoveries} recoveries")
        print(f"{self.seconds:.1f} s from the first submission to the last verdict:",
              f"{states / self.seconds / self.workers:,.0f} states/s a worker")
        if alone_s := sum(map(self.alone_s, self.finished)):
            source = self.costs["source"] if self.costs else "as planned on another machine (see --costs)"
            print(f"efficiency {alone_s / self.seconds / self.workers:.1%}, for {alone_s:,.0f} s on one",
                  f"thread: each job's states times its shape's processor time for a state, {source}")
