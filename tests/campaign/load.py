"""The load: users who submit jobs and follow them, readers who ask again, and a watcher of progress.

It needs only a cluster.json with its credentials, and knows nothing of the faults.
"""
import itertools
import random
import secrets
import threading
import time
import traceback

from . import COORDINATORS
from .clients import ApiClient, CommandClient, replay
from .history import FORMAT, now
from .roles import Hog, NightlyUsers, Operator, TokenHolder
from .variants import (COMMENTED, ENDLESS, HUNTED, INDUCED, LADDERS, SMALL, WIDE, build_version,
                       cell_variants, handed_over_variants, hurried_variants, large_variants, long_variants,
                       walked_variants)

WATCH_PERIOD_S = 0.1
WATCHED = ("states", "depth", "recoveries", "waiting", "search", "purpose")


class User:
    """Submits a few jobs, follows them to their ends, and starts again."""

    def __init__(self, load, name, variants, large):
        self.load, self.large = load, large
        self.dice = random.Random(f"{load.options.seed}/{name}")
        self.variants = itertools.cycle(self.dice.sample(variants, len(variants)))
        self.keys = (f"{load.run_id}/{number}" for number in itertools.count())  # The same for every user.
        self.api = ApiClient(load.cluster, load.history, name, lambda: self.dice.choice(COORDINATORS))
        self.stranger = ApiClient(load.cluster, load.history, "stranger", self.api.choose_coordinator)
        self.command = CommandClient(load.cluster, load.history, name)

    def client(self):
        return self.command if self.dice.random() < 0.25 else self.api

    def entry(self):
        fixed = self.dice.random() < (0.6 if self.large else 0.1)
        key, variant = next(self.keys), next(self.variants)
        return {"key": key, "variant": variant,
                "comment": f"// {key}\n" if variant in COMMENTED and self.dice.random() < 0.5 else "",
                "reuse": self.dice.random() < (0.05 if self.large else 0.3),
                "workers": self.dice.randint(2, self.load.options.largest_group) if fixed else None}

    def entries(self):
        return [self.entry() for _ in range(1 if self.large else self.dice.choice((1, 1, 3)))]

    def run(self):
        while not self.load.ending.is_set():
            for job in self.submit(self.entries()):
                self.follow(job["job"])
            self.load.ending.wait(self.dice.uniform(0, 0.2 if self.large else 1))

    def run_beside(self, thread):
        """Keeps one job on a group of two for as long as that thread lives."""
        while thread.is_alive():
            for job in self.submit([{**self.entry(), "reuse": False, "workers": 2}]):
                self.follow(job["job"])

    def submit(self, entries):
        """Some failed submissions are never sent again, so that the checker sees what became of them."""
        while not self.load.ending.is_set():
            needs_api = len(entries) > 1 or entries[0]["comment"] or "time" in entries[0]
            call = (self.api if needs_api else self.client()).submit(entries)
            if call["outcome"] == "ok":
                self.load.acknowledged.extend(job["job"] for job in call["jobs"])
                if self.dice.random() < 0.2:
                    self.api.submit(entries)
                if self.dice.random() < 0.05:
                    self.api.submit([{**entries[0], "variant": "lanes LANES=1 STATES=3", "rung": None}])
                return call["jobs"]
            if self.dice.random() < 0.3:
                break
            time.sleep(0.2)
        return []

    def follow(self, job):
        delay_s = self.dice.uniform(0, 3) if self.large else 0
        cancel_at = now() + delay_s if self.dice.random() < 0.08 else None
        if self.dice.random() < 0.08:
            self.stranger.cancel(job)
        while not self.load.ending.is_set():
            if cancel_at and now() > cancel_at:
                call, cancel_at = self.client().cancel(job), None
            else:
                client = self.client()
                call = client.wait(job) if not cancel_at and self.dice.random() < 0.6 else client.status(job)
            if call["outcome"] == "ok" and call["jobs"][0]["state"] == "finished":
                if call["jobs"][0]["has_trace"]:
                    self.load.fetch_trace(self.client(), job)
                return
            time.sleep(0.2)


class Climber(User):
    """Submits a ladder at a time."""

    def entries(self):
        (variant, sizes), name = next(self.variants), next(self.keys)
        return [{"key": f"{name}#{size}", "variant": f"{variant} SLOTS={size}", "comment": "", "reuse": False,
                 "workers": None,
                 "rung": {"ladder": name, "parameter": "SLOTS", "size": size, "asked": sizes[-1]}}
                for size in sizes]


class Hurried(User):
    """Gives each job a limit on time. Nothing else would end an endless one."""

    def entry(self):
        entry = super().entry()
        limits = [{"max_time": self.dice.choice((1, 3))},
                  {"finish_by": int(now()) + self.dice.choice((1, 5))},
                  *([] if entry["variant"] in ENDLESS else [{"trace": "first"}])]
        return {**entry, "reuse": False, "time": self.dice.choice(limits)}


class Hunter(User):
    """Asks only for a first trace, and such a result is never reused."""

    def entry(self):
        return {**super().entry(), "reuse": False}


class Load:
    def __init__(self, cluster, history, options):
        self.cluster, self.history, self.options = cluster, history, options
        self.run_id = secrets.token_hex(4)
        self.acknowledged = []
        self.replayed = set()
        self.ending, self.ended = threading.Event(), threading.Event()
        self.users, self.observers = [], []

    def start(self):
        options = self.options
        self.history.add("start", format=FORMAT, run=self.run_id, version=build_version(), seed=options.seed,
                         scale=options.scale, prompt_s=options.prompt_s)
        large = large_variants(options.scale)
        users = [User(self, f"large-{n}", large, True) for n in range(options.large_users)]
        users += [User(self, f"small-{n}", SMALL, False) for n in range(options.small_users)]
        users += [User(self, f"wide-{n}", WIDE, True) for n in range(options.wide_users)]
        long = long_variants(options.scale)
        users += [User(self, f"long-{n}", long, True) for n in range(options.long_users)]
        by_cells = cell_variants(options.scale)
        users += [User(self, f"cells-{n}", by_cells, True) for n in range(options.cell_users)]
        handed_over = handed_over_variants(options.scale)
        users += [User(self, f"hand-over-{n}", handed_over, True) for n in range(options.hand_over_users)]
        users += [Climber(self, f"ladder-{n}", LADDERS, False) for n in range(options.ladder_users)]
        walked, hurried = walked_variants(options.scale), hurried_variants(options.scale) + ENDLESS[:1]
        users += [User(self, f"walk-{n}", walked, True) for n in range(options.walk_users)]
        users += [Hurried(self, f"hurried-{n}", hurried, True) for n in range(options.hurried_users)]
        users += [User(self, f"induced-{n}", INDUCED, True) for n in range(options.induced_users)]
        users += [Hunter(self, f"hunt-{n}", HUNTED, True) for n in range(options.hunt_users)]
        users += [Hog(self, f"hog-{n}") for n in range(options.hogs)]
        users += [Operator(self, "operator"), TokenHolder(self, "tokens"), NightlyUsers(self, "nightly")]
        self.users = [self.spawn(user.run) for user in users]
        self.observers = [self.spawn(self.read_again, index) for index in COORDINATORS]
        self.observers.append(self.spawn(self.watch))

    def spawn(self, function, *arguments):
        def guarded():
            try:
                function(*arguments)
            except Exception:
                self.history.add("bug", message=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def fetch_trace(self, client, job, early=False):
        call = client.trace(job, early)
        if early:  # A shorter one may have come since the job was last seen, and the history must show that.
            client.status(job)
        if call["outcome"] == "ok" and call["sha256"] not in self.replayed:
            self.replayed.add(call["sha256"])
            replay(self.history, client.last_trace)
        return call

    def read_again(self, index):
        """Keeps asking one coordinator about recent jobs, so that it is asked the moment that it is back."""
        dice = random.Random(f"{self.options.seed}/reader-{index}")
        client = ApiClient(self.cluster, self.history, "reader", lambda: index)
        while not self.ended.wait(0.1):
            if not self.acknowledged or dice.random() < 0.25:
                for job in client.list(20).get("jobs", ()):
                    if self.is_ours(job) and job["has_trace"] and not job["verdict"]:
                        self.fetch_trace(client, job["job"], early=True)
                continue
            call = client.status(dice.choice(self.acknowledged[-dice.choice((3, 20, 10 ** 6)):]))
            if call["outcome"] == "ok" and call["jobs"][0]["has_trace"]:
                self.fetch_trace(client, call["ids"][0], early=not call["jobs"][0]["verdict"])

    def watch(self):
        """Records the scheduler's view whenever it changes: for the figures, and to aim faults."""
        index, last, failed_before = 0, None, []
        while not self.ended.wait(WATCH_PERIOD_S):
            sent, listing = now(), self.cluster.get(index, "/jobs?state=unfinished")
            fleet = listing and self.cluster.get(index, "/workers")
            if not fleet:
                index = (index + 1) % len(COORDINATORS)
                continue
            view = {"progress": {job["job"]: {key: job[key] for key in WATCHED}
                                 for job in listing["jobs"] if job["state"] == "running"},
                    "in_line": [job["job"] for job in listing["jobs"]
                                if ", behind " in (job["waiting"] or "")],
                    "busy": {worker["name"]: worker["jobs"] for worker in fleet["workers"] if worker["jobs"]}}
            if view != last:
                losses = [loss for loss in fleet["recoveries"] if loss["age_s"] < 5]
                self.history.add("view", sent=sent, **view, losses=losses)
            failed = [(check["job"], check["worker"]) for check in fleet.get("failed_checks", ())]
            if failed != failed_before:
                for job, worker in failed:
                    self.history.add("failed_check", job=job, worker=worker)
            last, failed_before = view, failed

    def finish(self):
        """Stops submitting, gives the jobs time to end, and reads everything back from each coordinator."""
        self.ending.set()
        deadline = now() + self.options.settle_s
        for thread in self.users:
            thread.join()
        while now() < deadline and not self.all_finished():
            time.sleep(0.5)
        self.ended.set()
        for thread in self.observers:
            thread.join()
        self.history.add("settled")
        for index in COORDINATORS:
            reader = ApiClient(self.cluster, self.history, "reader", lambda: index)
            self.read_back(reader, max(deadline, now() + 30))
        self.history.add("end")

    def is_ours(self, job):
        return job["key"].startswith(self.run_id)

    def all_finished(self):
        listings = [self.cluster.get(index, "/jobs?state=unfinished&limit=1000", 5) for index in COORDINATORS]
        return all(listing and not any(map(self.is_ours, listing["jobs"])) for listing in listings)

    def read_back(self, client, deadline):
        def insist(ask):
            while (call := ask())["outcome"] in ("refused", "unknown") and now() < deadline:
                time.sleep(0.5)
            return call

        before = None
        while (page := insist(lambda: client.list(1000, before)))["outcome"] == "ok":
            for job in filter(self.is_ours, page["jobs"]):
                insist(lambda: client.status(job["job"]))
                if job["has_trace"]:
                    insist(lambda: self.fetch_trace(client, job["job"]))
            if not (before := page["next"]):
                break
