"""What a history amounts to: counts, and the time that jobs took to search again after losing a worker.

A job searches again when its status names another level to repeat, its count of states rises, or it has
finished. Only the last two mean that it has caught up. All are seen only after a report and a poll, so the
times are upper bounds.
"""
import bisect
import itertools
import math
from collections import Counter, defaultdict

from .moments import phases_of
from .variants import OUTGROWING, WIDE

TARGETS_S = {"crash": 5, "silence": 15}
STALE_REPORTS_S = 0.5  # For this long after a loss, a report may still bring levels that closed before it.
SIZES = {OUTGROWING: ", outgrowing", **dict.fromkeys(WIDE, ", wide")}
CAUSES = {"its link closed": "crash", "it restarted": "crash", "it went silent": "silence",
          "it and other members could not reach each other": "silence"}


def losses(views):
    """Each loss of a member that the scheduler declared, once, with its time."""
    last = {}
    for view in views:
        for loss in reversed(view["losses"]):
            key, time = (loss["job"], loss["worker"]), view["time"] - loss["age_s"]
            if time > last.get(key, 0) + 1:
                last[key] = time
                yield {**loss, "time": time}


def rises(evidence, repeats):
    """For each job, the times at which it was seen to have advanced, with or without repeated levels."""
    times, last = defaultdict(list), {}
    for view in evidence.records["view"]:
        for job, progress in view["progress"].items():
            before, last[job] = last.get(job, {"states": 0}), progress
            waiting = progress.get("waiting") or ""
            repeated = repeats and "searched again" in waiting and waiting != before.get("waiting")
            if progress["states"] > before["states"] or repeated:
                times[job].append(view["time"])
    for job, result in evidence.results.items():  # Nobody waits for a job whose submission got no answer.
        bisect.insort(times[job], result["finished_at"])
    return times


def seconds_in_line(views, job, since, until):
    """For how much of that time the job waited for other jobs' workers."""
    return sum(max(0, min(after["time"], until) - max(view["time"], since))
               for view, after in itertools.pairwise(views) if job in view.get("in_line", ()))


def struck_work(evidence):
    """What each job that lost a member was at, as last seen before that."""
    views = evidence.records["view"]
    times = [view["time"] for view in views]
    for loss in losses(views):
        progress = views[max(0, bisect.bisect(times, loss["time"]) - 1)]["progress"].get(loss["job"])
        if progress and (job := evidence.jobs.get(loss["job"])):
            size = SIZES.get(evidence.variant(job), "")
            search = "amid a proof" if progress["depth"] is None else "amid levels"
            yield (*phases_of(progress), search + size)[0]


def recovery_times(evidence, repeats=False):
    """Lists of seconds, by the kind of loss and by what they are measured from."""
    times, advanced, faults = defaultdict(list), rises(evidence, repeats), evidence.faults()
    for loss in losses(evidence.records["view"]):
        job, kind = evidence.results.get(loss["job"]), CAUSES.get(loss["cause"])
        seen = advanced[loss["job"]]
        before, place = bisect.bisect(seen, loss["time"]), bisect.bisect(seen, loss["time"] + STALE_REPORTS_S)
        if not job or not kind or evidence.was_cancelled(job) or place == len(seen):
            continue
        if before > 0:
            times[kind, "from the last progress"].append(seen[place] - seen[before - 1])
        causes = [fault for fault, end in faults
                  if loss["worker"] in fault["nodes"] and fault["time"] <= loss["time"] <= end + 2]
        if causes:
            cause = causes[-1]
            times[kind, "from the fault"].append(seen[place] - cause["time"])
            in_line_s = seconds_in_line(evidence.records["view"], loss["job"], cause["time"], seen[place])
            if in_line_s:
                times[kind, "in line behind other jobs"].append(in_line_s)
            times[kind, "from the fault, less the time in line"].append(
                seen[place] - cause["time"] - in_line_s)
            others = [fault for fault, end in faults
                      if fault is not cause and fault["time"] < seen[place] and end > cause["time"] - 2]
            if not others and len(cause["nodes"]) == 1:
                times[kind, "from a lone fault"].append(seen[place] - cause["time"])
    return times


def tally(title, values):
    counts = Counter(values)
    lines = [f"  {count:>7,} {name}" for name, count in counts.most_common()]
    return "\n".join([f"{title}: {counts.total():,}", *lines])


def summary(evidence):
    """Lines for people."""
    results, faults = evidence.results.values(), evidence.records["fault"]
    yield tally("Faults", (fault["kind"] for fault in faults))
    yield tally("Faults aimed at a moment", (fault["moment"] for fault in faults if fault.get("moment")))
    yield tally("Members that jobs lost", struck_work(evidence))
    yield tally("Calls", (call["op"] for call in evidence.calls))
    yield tally("Submissions", (call["outcome"] for call in evidence.submits))
    yield tally("Results", ("cancel" if evidence.was_cancelled(job) else job["verdict"] for job in results))
    yield tally("Methods", (job["method"] for job, _ in evidence.searched()))
    proofs = [job for job, _ in evidence.searched() if job["depth"] is None]
    recovered = sum(job["recoveries"] > 0 for job in proofs)
    yield (f"Proofs in no order: {len(proofs):,}, of which {sum(job['workers'] > 1 for job in proofs):,} "
           f"had a group and {recovered:,} recovered.")
    aimed = [fault for fault in faults if fault.get("moment") == "last stretch"]
    late = sum(evidence.results.get(fault["job"], {}).get("finished_at", math.inf) < fault["time"]
               for fault in aimed)
    yield f"Faults at a last stretch: {len(aimed):,}, of which {late:,} came after the result was saved."
    yield tally("Hand-overs from cells", (record["why"] for record in evidence.records["hand_over"]))
    yield tally("Rungs of ladders", (job["cause"] or job["verdict"] for job in results if "rung" in job))
    yield tally("Ends at a limit on time", (job["cause"] for job in results if evidence.was_out_of_time(job)))
    yield f"Jobs whose `safe` a revocation voided: {len(evidence.last_voiders):,}."
    early = {job["job"] for _, job in evidence.early_sightings()}
    cancelled = [job for job in results if job["job"] in early and evidence.was_cancelled(job)]
    yield f"Jobs that showed an early trace: {len(early):,}, of which {len(cancelled):,} were then cancelled."
    yield (f"States: {sum(job['states'] for job in results):,}. "
           f"Jobs on a group: {sum(job['workers'] > 1 for job in results):,}. "
           f"Jobs that recovered: {sum(job['recoveries'] > 0 for job in results):,}.")
    yield (f"Jobs that reused a result: {sum(job['reused_from'] is not None for job in results):,}. "
           f"Times that a worker began to overflow: {len(evidence.records['overflow']):,}.")
    for resource in ("memory", "disk"):
        peaks = [peak for peak in evidence.records["peak"] if peak["resource"] == resource]
        if peaks:
            share = max(peak["bytes"] / peak["limit_bytes"] for peak in peaks)
            yield f"The most {resource} that a worker used: {share:.1%} of its limit."
    yield "Seconds until a job that lost a worker was seen to search again:"
    yield from spreads(recovery_times(evidence, repeats=True))
    yield "And until it had caught up:"
    yield from spreads(recovery_times(evidence))


def spreads(times):
    for (kind, start), seconds in sorted(times.items()):
        seconds.sort()
        late = sum(value > TARGETS_S[kind] for value in seconds)
        yield (f"  {kind}, {start}: median {seconds[len(seconds) // 2]:.1f}, "
               f"90% {seconds[len(seconds) * 9 // 10]:.1f}, most {seconds[-1]:.1f}; "
               f"{late} of {len(seconds)} over {TARGETS_S[kind]}")
