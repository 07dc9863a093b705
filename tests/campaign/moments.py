"""Picks out, from the records of a running load, the moments at which a fault should hurt most."""
import collections
import dataclasses
import threading

from .variants import OUTGROWING

MOMENTS = ("acknowledgement", "violation reported", "early trace", "last levels", "before a violation",
           "trace walk", "recovery", "change of group", "overflow")
LARGE_STATES = 1_200_000  # By now the scheduler has taken a job to be large.
FORESIGHT_S = 0.7
PHASES = {"amid a hunt": "with random runs", "amid an induction": "by induction"}  # By a search's purpose.


@dataclasses.dataclass(frozen=True)
class Aim:
    moment: str | None = None
    job: str | None = None
    coordinator: int | None = None  # The one that just answered.
    delay_s: float = 0  # Until the moment, if it is foreseen.


def phases_of(progress):
    return [phase for phase, words in PHASES.items() if words in (progress.get("purpose") or "")]


class Moments:
    """Listens to a History. Thread-safe."""

    def __init__(self, answers):
        self.answers = answers
        self.changed = threading.Condition()
        self.latest = collections.defaultdict(Aim)
        self.variants, self.reported, self.groups, self.progress = {}, set(), {}, {}
        self.counted = {}  # By job: when the states of its proof last changed, and to what.
        self.provers = set()  # The workers that have had a part in a `safe`.
        self.run = None  # What the keys of the load's jobs begin with.

    def is_busy(self, worker):
        return any(worker in group for group in self.groups.values())

    def large_groups(self):
        """The jobs that are in the middle of a large search on several workers, each with its group."""
        with self.changed:
            return [(job, group) for job, group in self.groups.items()
                    if len(group) > 1 and (answer := self.answers.get(self.variants.get(job)))
                    and LARGE_STATES < self.progress.get(job, {}).get("states", 0) < 0.7 * answer["states"]]

    def wait_for(self, moment, timeout_s):
        """The next such moment, or else an aim at nothing."""
        with self.changed:
            self.latest.pop(moment, None)
            self.changed.wait_for(lambda: moment in self.latest, timeout_s)
            return self.latest.get(moment, Aim())

    def listen(self, record):
        with self.changed:
            if record["type"] == "start":
                self.run = record["run"]
            finders = {"call": self.in_call, "view": self.in_view, "overflow": self.in_overflow}
            finder = finders.get(record["type"])
            for aim in finder(record) if finder else ():
                self.latest[aim.moment] = aim
                self.changed.notify_all()

    def in_call(self, call):
        coordinator = None if call["via"] == "command" else call["via"]
        for job, entry in zip(call.get("jobs", ()), call.get("entries", ())):
            if job["job"] not in self.variants:
                self.variants[job["job"]] = entry["variant"]
                yield Aim("acknowledgement", job["job"], coordinator)
        for job in call.get("jobs", ()):
            if job["verdict"] == "safe":
                self.provers.update(worker["name"] for worker in job.get("searched_by", ()))
            moment = "violation reported" if job["verdict"] else "early trace"
            if job["violation"] and (moment, job["job"]) not in self.reported:
                self.reported.add((moment, job["job"]))
                yield Aim(moment, job["job"], coordinator)

    def in_overflow(self, record):
        oldest = sorted((job for job, group in self.groups.items() if record["node"] in group), key=int)[:1]
        yield from (Aim("overflow", job) for job in oldest)

    def in_stretches(self, job, time, states, all_states):
        """A proof ends between two reports, so its end is foreseen from its pace."""
        then, before = self.counted.setdefault(job, (time, states))
        if states != before:
            self.counted[job] = time, states
        if states > before:
            delay_s = (all_states - states) * (time - then) / (states - before)
            yield from [Aim("last stretch", job, delay_s=delay_s)] if 0 <= delay_s < FORESIGHT_S else []

    def in_view(self, view):
        groups = collections.defaultdict(set)
        for worker, jobs in view["busy"].items():
            for job in jobs:
                groups[job].add(worker)
        before, self.groups, self.progress = self.groups, dict(groups), view["progress"]
        yield from (Aim("recovery", loss["job"]) for loss in view["losses"] if loss["age_s"] < 0.3)
        for job, progress in view["progress"].items():
            yield from (Aim(phase, job, delay_s=0.5) for phase in phases_of(progress) if job in groups)
            answer = self.answers.get(self.variants.get(job))
            if not answer or not answer["states"] or job not in groups:  # Induction counts no states.
                continue
            if groups[job] - before.get(job, groups[job]):
                yield Aim("change of group", job)
            if progress["depth"] is None and len(groups[job]) > 1:
                yield from self.in_stretches(job, view["time"], progress["states"], answer["states"])
            share = progress["states"] / answer["states"]
            if progress["depth"] is None and 0.3 < share < 0.7:
                yield Aim("amid a proof", job)
            if self.variants[job] == OUTGROWING and 0.2 < share < 0.9:
                yield Aim("amid an outgrowing proof", job)
            if answer["verdict"] != "violation":
                yield from [Aim("last levels", job)] if share > 0.9 else []
            elif progress["depth"] is None:  # A proof by cells, which will meet an alarm.
                yield Aim("before a violation", job)
            elif progress["depth"] >= answer["depth"]:
                yield Aim("trace walk", job)
            elif share > 0.85 or progress["depth"] >= answer["depth"] - 2:
                yield Aim("before a violation", job)
