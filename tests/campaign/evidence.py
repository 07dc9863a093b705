"""A history, indexed for the checks.

A call is *after* an event if it was sent after the answer that showed the event had arrived. Calls that
overlap prove nothing about each other.
"""
import itertools
import math
from collections import Counter, defaultdict

from .variants import ENDLESS

OPEN_S = 10  # How long a stretch may stay open. It is planned to be a second's work.
LOADING_S = 20  # How long a group may take to find its checkpoint.
NAMING_S = 3  # By then a job says so, if it waits for the store to save a member's name.


class Evidence:
    """A history, indexed. It leaves out jobs that this load did not submit under keys of its own."""

    def __init__(self, records):
        self.records = defaultdict(list)
        for record in records:
            self.records[record["type"]].append(record)
        runs = tuple(start["run"] for start in self.records["start"])
        self.calls = self.records["call"]
        self.submits = [call for call in self.calls if call["op"] == "submit"]
        self.sightings = [(call, job) for call in self.calls for job in call.get("jobs", ())
                          if job["key"].startswith(runs)]
        self.prompt_s = max((start["prompt_s"] for start in self.records["start"]), default=0)
        self.entries, self.first_sent = {}, {}  # By user and key: what was first sent under it, and when.
        for call in self.submits:
            for entry in call["entries"]:
                self.entries.setdefault((call["user"], entry["key"]), entry)
                self.first_sent.setdefault((call["user"], entry["key"]), call["sent"])
        self.known_at, self.finished_at, self.jobs, self.results = {}, {}, {}, {}
        self.revocations = {record["worker"]: record for record in self.records["revocation"]}
        # By job and time of ending: each `safe` that a revocation voids. A list names no workers.
        self.void = {(job["job"], job["finished_at"]): job for _, job in self.sightings
                     if job["verdict"] == "safe" and self.revocations_of(job)}
        self.last_voiders = {job["job"]: job["voided_by"] for _, job in self.sightings if "voided_by" in job}
        for call, job in self.sightings:
            self.known_at.setdefault(job["job"], call["time"])
            self.jobs.setdefault(job["job"], job)
            if job["state"] == "finished" and not self.is_void(job):
                self.finished_at.setdefault(job["job"], call["time"])
                if "levels" not in self.results.get(job["job"], ()):
                    self.results[job["job"]] = job
        self.cancels = defaultdict(list)  # By job: its owner's cancels that may have been saved.
        for call in self.calls:
            if call["op"] == "cancel" and call["outcome"] in ("ok", "unknown"):
                if call["user"] == self.jobs[call["ids"][0]]["user"]:
                    self.cancels[call["ids"][0]].append(call)

    def revocations_of(self, result):
        names = {worker["name"] for worker in result.get("searched_by", ())}
        return [record for name, record in self.revocations.items() if name in names]

    def is_void(self, job):
        """Whether this is a `safe` that is void by the end of the history."""
        return job["verdict"] == "safe" and ((job["job"], job["finished_at"]) in self.void
                                             or job.get("voided_by") != self.last_voiders.get(job["job"]))

    def calls_of(self, op, *outcomes):
        return [call for call in self.calls if call["op"] == op and call["outcome"] in outcomes]

    def entry(self, job):
        return self.entries.get((job["user"], job["key"]), {})

    def variant(self, job):
        return self.entry(job).get("variant")

    def sent_at(self, job):
        return self.first_sent.get((job["user"], job["key"]), 0)

    def faults(self):
        """Each recorded fault with the time at which it was repaired."""
        ends = {repair["fault"]: repair["time"] for repair in self.records["repair"]}
        return [(fault, ends.get(fault["number"], float("inf"))) for fault in self.records["fault"]]

    def coordinators_were_well(self, since, until):
        """Whether all three answered their readers at once, all that time."""
        reads = [call for call in self.calls
                 if call["user"] == "reader" and call["time"] > since and call["sent"] < until]
        return (len({call["via"] for call in reads}) == 3
                and all(call["outcome"] == "ok" and call["time"] - call["sent"] < 0.5 for call in reads))

    def was_cancelled(self, job):
        return (job["verdict"] != "safe" and "cancel" in (job["reason"] or "")
                and any(call["sent"] < self.finished_at[job["job"]] for call in self.cancels[job["job"]]))

    def was_out_of_time(self, job):
        """Whether it says that a limit on time ended it, and it can have reached that limit."""
        limits = self.entry(job).get("time", {})
        reached = {"max_time": job["finished_at"] - self.sent_at(job) >= limits.get("max_time", math.inf),
                   "finish_by": job["finished_at"] >= limits.get("finish_by", math.inf),
                   "first_trace": limits.get("trace") == "first" and job["verdict"] == "violation"}
        return job["verdict"] != "safe" and reached.get(job.get("cause"), False)

    def was_stopped(self, job):
        return self.was_cancelled(job) or self.was_out_of_time(job)

    def searched(self):
        """The results that are not of a stop, an endless variant or an unreached rung, with variants."""
        return [(job, self.variant(job)) for job in self.results.values()
                if self.variant(job) not in (None, *ENDLESS) and not self.was_stopped(job)
                and job.get("cause") != "not_reached"]

    def rungs_below(self):
        """For each job on a ladder but the lowest, the last that is known of the rung below it."""
        ladders = defaultdict(dict)
        for job_id, job in self.jobs.items():
            if rung := self.entry(job).get("rung"):
                ladders[job["user"], rung["ladder"]][rung["size"]] = self.results.get(job_id, job)
        return {rungs[upper]["job"]: rungs[lower] for rungs in ladders.values()
                for lower, upper in itertools.pairwise(sorted(rungs))}

    def was_finishing_a_trace(self, job_id, due):
        """Whether a cancelled job said so, and was not seen to do anything else between `due` and then."""
        for view in self.records["view"]:
            if progress := view["progress"].get(job_id):
                if (progress["waiting"] or "").startswith("its trace, though it was cancelled"):
                    return True
                if view["sent"] > due:
                    break
        return False

    def early_sightings(self):
        return [(call, job) for call, job in self.sightings if job["violation"] and not job["verdict"]]

    def lost_a_member(self, since, until):
        return {loss["job"] for view in self.records["view"] if view["time"] < until
                for loss in view["losses"] if view["time"] - loss["age_s"] > since}

    def has_lost_states(self, job_id, counts):
        """Whether the last of a proof's counts, each with its time, is a fall.

        A new dealer counts open stretches only as it hears of them, so its count is held to an older one.
        A new leader has no count until it has heard of a checkpoint. That is no fall if the next that it
        takes up comes soon, and has every state that was ever shown.
        """
        *earlier, (time, states) = counts
        at, saved = min(((record["at"], record["states"]) for record in self.records["take_up"]
                         if record["job"] == job_id and record["at"] >= time), default=(math.inf, 0))
        if at < time + LOADING_S and all(saved >= count for _, count in earlier):
            return False
        changes = [record["at"] - OPEN_S for record in self.records["assignment"]
                   if record["job"] == job_id and time - OPEN_S < record["at"] < time]
        return any(count > states for then, count in earlier if then < min(changes, default=time))

    def set_back(self, since, until):
        """The jobs that in this time lost a member, recovered, repeated levels or fell to a lesser depth.

        A job's next search begins at depth 0, which is no fall. A return to an earlier search is one.
        Stretches have no depth, so their states are compared, also with those of levels that take over.
        """
        found, last, searches = self.lost_a_member(since, until), {}, defaultdict(dict)
        counts = defaultdict(list)
        for view in (view for view in self.records["view"] if view["time"] < until):
            for job_id, progress in view["progress"].items():
                place = searches[job_id].setdefault(progress["search"], len(searches[job_id]))
                before = last.get(job_id, {"reach": (0, 0), "recoveries": 0, "depth": 0, "states": 0})
                last[job_id] = {**progress, "reach": (place, progress["depth"] or 0)}
                fell = last[job_id]["reach"] < before["reach"]
                counts[job_id, place].append((view["time"], progress["states"]))
                if before["depth"] is None and progress["states"] < before["states"]:
                    fell |= (self.has_lost_states(job_id, counts[job_id, place])
                             or (progress["depth"] is not None and place == before["reach"][0]))
                if view["time"] > since and (fell or progress["recoveries"] > before["recoveries"]
                                             or "searched again" in (progress["waiting"] or "")):
                    found.add(job_id)
        for job_id, job in self.results.items():
            if since < self.finished_at[job_id] < until and job["reused_from"] is None:
                if job["recoveries"] > last.get(job_id, {}).get("recoveries", 0):
                    found.add(job_id)
        return sorted(found, key=int)

    def shared_work(self):
        """Each job and worker whose group was seen to get on after NAMING_S, and when that worker joined.

        A lone worker's name need not be saved, since a new scheduler that lacks it begins the job again.
        """
        joined, before = {}, {}
        for view in self.records["view"]:
            joined = {(job, name): joined.get((job, name), view["time"])
                      for name, jobs in view["busy"].items() for job in jobs}
            settled = [(*pair, since) for pair, since in joined.items() if view["sent"] > since + NAMING_S]
            sizes = Counter(job for job, _, _ in settled)
            for job, name, since in settled:
                progress = view["progress"].get(job)
                if sizes[job] > 1 and progress and not progress["waiting"] and job in before:
                    yield from [(job, name, since)] * (progress["states"] > before[job]["states"])
            before = view["progress"]

    def last_calls(self, index):
        """The calls that read everything back from one coordinator."""
        settled = max((record["time"] for record in self.records["settled"]), default=float("inf"))
        return [call for call in self.calls if call["sent"] > settled and call["via"] == index]


def is_after(call, times, job_id):
    return call["sent"] > times.get(job_id, float("inf"))


def describe(call):
    via = "the command" if call["via"] == "command" else f"coordinator {call['via']}"
    return f"{call['op']} through {via} at {call['time']:.3f}"
