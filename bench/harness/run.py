"""Takes a night through a cluster: its jobs, the probes beside them, and looks at the fleet.

A job's key is saved before it is submitted. So a client that starts again finds the same jobs by their keys.
"""

import dataclasses
import itertools
import sys
import threading
import time
import uuid
from collections import defaultdict
from typing import Callable

from harness.client import Client
from harness.local import Json
from harness.manifest import Job
from harness.record import Record

LOOK_EVERY_S = 2
LOOKS_A_LINE = 5
RUNNING_KEYS = "states", "depth", "workers", "search", "waiting", "purpose", "outlook"


class Run:
    def __init__(self, client: Client, record: Record, stop_after_s: float | None):
        self.client, self.record, self.stop_after_s = client, record, stop_after_s
        self.ids: list[str] = []  # Of the night's own jobs.
        self.over = threading.Event()
        self.threads: list[threading.Thread] = []

    def beside(self, work: Callable[..., None], *arguments: object) -> threading.Thread:
        """If the work fails, its jobs stay unanswered in the record."""
        thread = threading.Thread(target=work, args=arguments, daemon=True)
        thread.start()
        self.threads.append(thread)
        return thread

    def enter(self, job: Job, probe: bool) -> str:
        key = uuid.uuid4().hex
        self.record.add("sent", key=key, probe=probe, job=dataclasses.asdict(job))
        return key

    def ask(self, user: str, jobs: dict[str, Job], timed: bool) -> None:
        """A job is answered once its trace is here too."""
        start = time.monotonic()
        waiting = dict(zip(self.client.submit(user, jobs), jobs, strict=True))
        self.ids += [] if timed else waiting
        while waiting:
            for result in self.client.finished(list(waiting)):
                trace = self.client.request(f"jobs/{result['job']}/trace") if result["has_trace"] else b""
                self.record.add("answer", key=waiting.pop(result["job"]), trace=trace.decode(),
                                result={**result, "searched_by": len(result.get("searched_by") or [])},
                                wait_s=time.monotonic() - start if timed else None)

    def ask_unanswered(self, probes: bool) -> list[threading.Thread]:
        by_user: dict[str, dict[str, Job]] = defaultdict(dict)
        for key, job in self.record.unanswered(probes).items():
            by_user[job.user][key] = job
        return [self.beside(self.ask, user, jobs, False) for user, jobs in by_user.items()]

    def send_probes(self, probes: list[Job], every_s: float) -> None:
        """They leave on schedule, whether or not earlier ones were answered."""
        turns = itertools.islice(itertools.cycle(probes), len(self.record.sent(probes=True)), None)
        while every_s > 0 and not self.over.wait(every_s):
            job = dataclasses.replace(next(turns), user="prober")
            self.beside(self.ask, job.user, {self.enter(job, probe=True): job}, True)

    def look(self) -> Json:
        """A worker that has several jobs counts in equal parts for each, as `held`."""
        workers = self.client.call("workers")["workers"]
        running = self.client.call("jobs?state=running&limit=1000")["jobs"]
        jobs = {job["job"]: {"held": 0.0, **{key: job.get(key) for key in RUNNING_KEYS}} for job in running}
        for worker in workers:
            for job in jobs.keys() & worker["jobs"]:
                jobs[job]["held"] += 1 / len(worker["jobs"])
        return {"at_s": time.time() - self.record.rows("start")[0]["time"], "jobs": jobs,
                "busy": sum(worker["state"] == "busy" for worker in workers),
                "states_per_s": sum(worker["states_per_s"] for worker in workers)}

    def watch(self) -> None:
        while not self.over.wait(LOOK_EVERY_S):
            fleet = self.look()
            self.record.add("fleet", **fleet)
            if self.stop_after_s is not None and fleet["at_s"] >= self.stop_after_s:
                self.client.call("cancel", {"jobs": self.ids})
            if len(self.record.rows("fleet")) % LOOKS_A_LINE == 0:
                print(f"{fleet['at_s']:.0f} s: {len(self.record.unanswered(probes=False))} jobs left,",
                      f"{len(fleet['jobs'])} running, {fleet['busy']} workers busy,",
                      f"{fleet['states_per_s']:.3g} states/s,",
                      f"{len(self.record.unanswered(probes=True))} small jobs open", file=sys.stderr)

    def complete(self, jobs: list[Job], probes: list[Job], probe_every_s: float) -> None:
        for job in jobs[len(self.record.sent(probes=False)):]:
            self.enter(job, probe=False)
        users = self.ask_unanswered(probes=False)
        self.ask_unanswered(probes=True)
        self.beside(self.watch)
        sender = self.beside(self.send_probes, probes, probe_every_s)
        for thread in users:
            thread.join()
        self.over.set()
        sender.join()
        for thread in self.threads:
            thread.join()
        if self.record.unanswered(probes=False) or self.record.unanswered(probes=True):
            sys.exit("some jobs have no answer; with --out, the same command goes on from here")
        self.record.add("end")
