"""Holds a history against the promises of docs/promises.md. Each check yields a sentence for each breach.

A call is *after* an event if it was sent after the answer that showed the event had arrived. Calls that
overlap prove nothing about each other.
"""
import bisect
from collections import defaultdict

from . import COORDINATORS
from .variants import EXACT_KEYS

EXIT_STATUS = {None: 0, "safe": 0, "violation": 1, "incomplete": 3}


class Evidence:
    """A history, indexed. It leaves out jobs that this load did not submit."""

    def __init__(self, records):
        self.records = defaultdict(list)
        for record in records:
            self.records[record["type"]].append(record)
        runs = tuple(start["run"] for start in self.records["start"])
        self.calls = self.records["call"]
        self.submits = [call for call in self.calls if call["op"] == "submit"]
        self.sightings = [(call, job) for call in self.calls for job in call.get("jobs", ())
                          if job["key"].startswith(runs)]
        self.variants = {}  # By user and key: what was first submitted under it.
        for call in self.submits:
            for entry in call["entries"]:
                self.variants.setdefault((call["user"], entry["key"]), entry["variant"])
        self.known_at, self.finished_at, self.jobs, self.results = {}, {}, {}, {}
        for call, job in self.sightings:
            self.known_at.setdefault(job["job"], call["time"])
            self.jobs.setdefault(job["job"], job)
            if job["state"] == "finished":
                self.finished_at.setdefault(job["job"], call["time"])
                if "levels" not in self.results.get(job["job"], ()):
                    self.results[job["job"]] = job
        self.cancels = defaultdict(list)  # By job: its owner's cancels that may have been saved.
        for call in self.calls:
            if call["op"] == "cancel" and call["outcome"] in ("ok", "unknown"):
                if call["user"] == self.jobs[call["ids"][0]]["user"]:
                    self.cancels[call["ids"][0]].append(call)

    def variant(self, job):
        return self.variants.get((job["user"], job["key"]))

    def was_cancelled(self, job):
        return (job["verdict"] == "incomplete" and "cancel" in job["reason"]
                and any(call["sent"] < self.finished_at[job["job"]] for call in self.cancels[job["job"]]))

    def searched(self):
        """The results that are not of a cancel, each with its variant."""
        return [(job, self.variant(job)) for job in self.results.values()
                if self.variant(job) and not self.was_cancelled(job)]

    def last_calls(self, index):
        """The calls that read everything back from one coordinator."""
        settled = max((record["time"] for record in self.records["settled"]), default=float("inf"))
        return [call for call in self.calls if call["sent"] > settled and call["via"] == index]


def is_after(call, times, job_id):
    return call["sent"] > times.get(job_id, float("inf"))


def describe(call):
    via = "the command" if call["via"] == "command" else f"coordinator {call['via']}"
    return f"{call['op']} through {via} at {call['time']:.3f}"


def history_is_whole(evidence, answers):
    if not evidence.records["end"]:
        yield "the load did not run to its end"
    if not evidence.searched():
        yield "no job was searched to its end"
    for bug in evidence.records["bug"]:
        yield f"the campaign itself failed: {bug['message']}"


def answers_are_documented(evidence, answers):
    for call in evidence.calls:
        if call["outcome"] == "error":
            yield f"{describe(call)} gave status {call['status']}: {call['message']}"
        elif call["outcome"] == "ok" and call["via"] == "command" and call["op"] in ("status", "wait"):
            if call["status"] != EXIT_STATUS[call["jobs"][0]["verdict"]]:
                yield f"{describe(call)} exited with {call['status']} for {call['jobs'][0]['verdict']}"


def no_job_is_lost(evidence, answers):
    for index in COORDINATORS:
        kept = {job["job"] for call in evidence.last_calls(index) for job in call.get("jobs", ())}
        if lost := sorted(set(evidence.known_at) - kept, key=int):
            yield f"at the end, coordinator {index} did not give jobs {', '.join(lost[:20])}"


def every_job_ends(evidence, answers):
    for job_id, job in evidence.jobs.items():
        if evidence.results.get(job_id, job)["verdict"] not in ("safe", "violation", "incomplete"):
            yield f"job {job_id} ({evidence.variant(job)}) never ended"


def no_job_without_majority(evidence, answers):
    for outage in evidence.records["no_majority"]:
        for call in evidence.submits:
            if call["outcome"] == "ok" and outage["since"] < call["sent"] and call["time"] < outage["time"]:
                if not all(is_after(call, evidence.known_at, job["job"]) for job in call["jobs"]):
                    yield f"{describe(call)} was acknowledged without a majority"


def refused_is_not_saved(evidence, answers):
    possible_from = {}
    for call in evidence.submits:
        if call["outcome"] in ("ok", "unknown"):
            for entry in call["entries"]:
                possible_from.setdefault((call["user"], entry["key"]), call["sent"])
    for job_id, job in evidence.jobs.items():
        if possible_from.get((job["user"], job["key"]), float("inf")) > evidence.known_at[job_id]:
            yield f"job {job_id} exists, though every submission of {job['user']}'s {job['key']} was refused"


def all_or_none_are_saved(evidence, answers):
    saved = {(job["user"], job["key"]) for job in evidence.jobs.values()}
    for call in evidence.submits:
        if len({(call["user"], entry["key"]) in saved for entry in call["entries"]}) > 1:
            yield f"only some jobs of the {describe(call)} were saved"


def one_key_one_job(evidence, answers):
    ids, keys = defaultdict(set), defaultdict(set)
    for _, job in evidence.sightings:
        ids[job["user"], job["key"]].add(job["job"])
        keys[job["job"]].add((job["user"], job["key"]))
    yield from (f"the key {key} has jobs {sorted(found)}" for key, found in ids.items() if len(found) > 1)
    yield from (f"job {job_id} has keys {sorted(found)}" for job_id, found in keys.items() if len(found) > 1)
    for call in evidence.submits:
        sent = [(call["user"], entry["key"]) for entry in call["entries"]]
        differs = any(evidence.variants[key] != entry["variant"] for key, entry in zip(sent, call["entries"]))
        if call["outcome"] == ("ok" if differs else "conflict"):
            yield f"{describe(call)} was `{call['outcome']}` for {'other' if differs else 'the same'} content"
        elif call["outcome"] == "ok" and sent != [(job["user"], job["key"]) for job in call["jobs"]]:
            yield f"{describe(call)} was answered with other jobs than it sent"


def ids_rise(evidence, answers):
    first_sent = {}
    for call in evidence.submits:
        for entry in call["entries"]:
            first_sent.setdefault((call["user"], entry["key"]), call["sent"])
    earliest = float("inf")  # When a job with a greater id was first known.
    for job_id in sorted(evidence.jobs, key=int, reverse=True):
        job = evidence.jobs[job_id]
        if first_sent.get((job["user"], job["key"]), 0) > earliest:
            yield f"job {job_id} was submitted after a job with a greater id was known"
        earliest = min(earliest, evidence.known_at[job_id])


def results_never_change(evidence, answers):
    for call, job in evidence.sightings:
        if job["state"] == "finished":
            result = evidence.results[job["job"]]
            keys = (job.keys() | result.keys()) - (set() if "levels" in job else {"levels"})
            if changed := sorted(key for key in keys if job.get(key) != result.get(key)):
                yield f"{describe(call)} changed {', '.join(changed)} of job {job['job']}"
        elif is_after(call, evidence.finished_at, job["job"]):
            yield f"{describe(call)} showed the finished job {job['job']} as {job['state']}"


def no_stale_answer(evidence, answers):
    known = sorted(map(int, evidence.known_at))
    for call in evidence.calls:
        if call["outcome"] == "not_found" and call["op"] != "trace":
            if is_after(call, evidence.known_at, call["ids"][0]):
                yield f"{describe(call)} did not know job {call['ids'][0]}"
        elif call["outcome"] == "ok" and call["op"] == "list":
            end = bisect.bisect_left(known, int(call["before"])) if call["before"] else len(known)
            page = map(str, known[bisect.bisect_left(known, int(call["next"] or 0)):end])
            listed = {job["job"] for job in call["jobs"]}
            missing = [job for job in page if job not in listed and is_after(call, evidence.known_at, job)]
            if missing:
                yield f"{describe(call)} left out jobs {', '.join(missing[:20])}"


def results_are_exact(evidence, answers):
    """Where only arithmetic gives the answer, all runs of the variant must agree on the rest."""
    first = {}
    for job, variant in evidence.searched():
        if job["verdict"] == "incomplete" and answers[variant]["verdict"] != "incomplete":
            continue  # That is no_avoidable_incomplete's to report.
        expected = {**first.setdefault(variant, job), **answers[variant]}
        for key in EXACT_KEYS:
            if job.get(key) != expected.get(key):
                yield f"job {job['job']} ({variant}) has {key} {job.get(key)}, not {expected.get(key)}"


def caveats_never_vary(evidence, answers):
    first = {}
    for job, variant in evidence.searched():
        if job["verdict"] == "safe":
            other = first.setdefault(variant, job)
            for key in ("caveats", "coverage", "bounds", "assumptions"):
                if job.get(key) != other.get(key):
                    yield f"jobs {other['job']} and {job['job']} ({variant}) differ in {key}"


def no_avoidable_incomplete(evidence, answers):
    for job, variant in evidence.searched():
        if job["verdict"] == "incomplete" and answers[variant]["verdict"] != "incomplete":
            yield f"job {job['job']} ({variant}) is incomplete: {job['reason']}"


def traces_are_kept_and_exact(evidence, answers):
    hashes = defaultdict(set)
    for call in evidence.calls:
        if call["op"] == "trace" and call["outcome"] == "ok":
            hashes[call["ids"][0]].add(call["sha256"])
        elif call["op"] == "trace" and call["outcome"] == "not_found":
            yield f"{describe(call)} did not find the trace of job {call['ids'][0]}"
    last = [{call["ids"][0] for call in evidence.last_calls(index) if "sha256" in call}
            for index in COORDINATORS]
    first = {}
    for job, variant in evidence.searched():
        if job["verdict"] != "violation":
            continue
        found = hashes[job["job"]]
        if not all(job["job"] in fetched for fetched in last):
            yield f"at the end, not every coordinator gave the trace of job {job['job']}"
        elif found != {answers[variant].get("trace_sha256") or first.setdefault(variant, min(found))}:
            yield f"job {job['job']} ({variant}) has other bytes in its trace"


def traces_replay(evidence, answers):
    replays = {record["sha256"]: record["violation"] or {} for record in evidence.records["replay"]}
    for call in evidence.calls:
        if "sha256" in call:
            found = replays.get(call["sha256"], {})
            reported = evidence.results.get(call["ids"][0], {}).get("violation")
            if not reported or any(found.get(key) != reported[key] for key in ("kind", "depth", "message")):
                yield f"the trace of job {call['ids'][0]} replays to {found or 'nothing'}, not to {reported}"


def collisions_are_unlikely(evidence, answers):
    for job, _ in evidence.searched():
        if job["digest"] is None:
            continue
        a_pair = 2.0 ** -(job["fingerprint_bits"] or 0)
        if (job["collision_probability"] or 0) < 0.99 * a_pair * job["states"] * (job["states"] - 1) / 2:
            yield f"job {job['job']} understates its collision probability: {job['collision_probability']}"
        if a_pair * 1e10 ** 2 / 2 >= 1e-9:
            yield f"job {job['job']} has only {job['fingerprint_bits']} bits in a fingerprint"


def only_owners_cancel(evidence, answers):
    for call in evidence.calls:
        if call["op"] == "cancel":
            own = call["user"] == evidence.jobs[call["ids"][0]]["user"]
            if call["outcome"] == ("forbidden" if own else "ok"):
                yield f"{describe(call)} by {call['user']} was `{call['outcome']}` for job {call['ids'][0]}"


def other_builds_get_no_work(evidence, answers):
    names = {fault["alias"] for fault in evidence.records["fault"] if "alias" in fault}
    for name in sorted(names & {name for view in evidence.records["view"] for name in view["busy"]}):
        yield f"{name} is of another build, and was given a job"


def nodes_stay_sound(evidence, answers):
    for record in evidence.records["trouble"]:
        yield f"{record['node']} at {record['time']:.3f}: {record['message']}"


CHECKS = (history_is_whole, answers_are_documented, no_job_is_lost, every_job_ends, no_job_without_majority,
          refused_is_not_saved, all_or_none_are_saved, one_key_one_job, ids_rise, results_never_change,
          no_stale_answer, results_are_exact, caveats_never_vary, no_avoidable_incomplete,
          traces_are_kept_and_exact, traces_replay, collisions_are_unlikely, only_owners_cancel,
          other_builds_get_no_work, nodes_stay_sound)


def breaches(evidence, answers):
    """For each check by name, the breaches that it finds."""
    return {check.__name__: list(dict.fromkeys(check(evidence, answers))) for check in CHECKS}
