"""Holds a history against the promises of docs/promises.md. Each check yields a sentence for each breach."""
import bisect
import math
from collections import defaultdict

from . import COORDINATORS
from .evidence import describe, is_after
from .variants import COVERED_KEYS, ENDLESS, EXACT_KEYS, OUTGROWING

EXIT_STATUS = {None: 0, "safe": 0, "violation": 1, "incomplete": 3}
LATE_REQUEST_S = 60  # How long after its sender gave up a request may still be carried out.
RECOVERY_S = 20  # How long after a fault the coordinators may still fail a request.
EXPLANATION_S = 60  # How long a job that is out of time may take to say what made it large.
FRUITLESS_RECOVERIES = 16  # A job insists on checkpoints from its fourth loss on.


def history_is_whole(evidence, answers):
    if not evidence.records["end"]:
        yield "the load did not run to its end"
    if not evidence.searched():
        yield "no job was searched to its end"
    for bug in evidence.records["bug"]:
        yield f"the campaign itself failed: {bug['message']}"


def answers_are_documented(evidence, answers):
    for call in evidence.calls:
        if call["outcome"] == "error" or (call["outcome"] == "unauthorized" and call["op"] != "access"):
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
        if evidence.results.get(job_id, {}).get("verdict") not in ("safe", "violation", "incomplete"):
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
    ids = defaultdict(set)
    for _, job in evidence.sightings:
        ids[job["user"], job["key"]].add(job["job"])
    yield from (f"the key {key} has jobs {sorted(found)}" for key, found in ids.items() if len(found) > 1)
    for call in evidence.submits:
        sent = [(call["user"], entry["key"]) for entry in call["entries"]]
        differs = any(evidence.entries[key] != entry for key, entry in zip(sent, call["entries"]))
        if call["outcome"] == ("ok" if differs else "conflict"):
            yield f"{describe(call)} was `{call['outcome']}` for {'other' if differs else 'the same'} content"
        elif call["outcome"] == "ok" and sent != [(job["user"], job["key"]) for job in call["jobs"]]:
            yield f"{describe(call)} was answered with other jobs than it sent"


def ids_are_never_used_again(evidence, answers):
    """Other clients' jobs count too."""
    submissions = defaultdict(set)
    for job in (job for call in evidence.calls for job in call.get("jobs", ())):
        submissions[job["job"]].add((job["user"], job["key"], job["submitted_at"]))
    yield from (f"job {job} is each of {sorted(seen)}" for job, seen in submissions.items() if len(seen) > 1)


def ids_rise(evidence, answers):
    earliest = float("inf")  # When a job with a greater id was first known.
    for job_id in sorted(evidence.jobs, key=int, reverse=True):
        if evidence.sent_at(evidence.jobs[job_id]) > earliest:
            yield f"job {job_id} was submitted after a job with a greater id was known"
        earliest = min(earliest, evidence.known_at[job_id])


LEFT_OUT_OF_LISTS = {"levels", "searched_by"}


def results_never_change(evidence, answers):
    for call, job in evidence.sightings:
        if job["state"] == "finished" and not evidence.is_void(job):
            result = evidence.results[job["job"]]
            keys = (job.keys() | result.keys()) - (set() if "levels" in job else LEFT_OUT_OF_LISTS)
            if changed := sorted(key for key in keys if job.get(key) != result.get(key)):
                yield f"{describe(call)} changed {', '.join(changed)} of job {job['job']}"
        elif is_after(call, evidence.finished_at, job["job"]):
            yield f"{describe(call)} showed the finished job {job['job']} as {job['state']}"


def only_revocations_void_results(evidence, answers):
    shown = {}  # By job: the `safe` of its last attempt so far, and when that was first seen.
    for call, job in evidence.sightings:
        voider = job.get("voided_by")
        if voider and evidence.revocations.get(voider, {}).get("since", math.inf) > call["time"]:
            yield f"job {job['job']} is voided by {voider}, which was not revoked"
        safe, time = shown.get(job["job"], (None, math.inf))
        if call["sent"] > time and job.get("finished_at") != safe["finished_at"]:
            if voider == safe.get("voided_by") or not evidence.revocations_of(safe):
                yield f"job {job['job']} lost a `safe` that no revocation voids"
        if evidence.is_void(job) and "searched_by" in job and job != safe:
            shown[job["job"]] = job, call["time"]


def revoked_workers_prove_nothing(evidence, answers):
    for call, job in evidence.sightings:
        safe = evidence.void.get((job["job"], job.get("finished_at")), {})
        for revocation in evidence.revocations_of(safe):
            if call["sent"] > revocation["time"]:
                yield f"{describe(call)} showed job {job['job']} as safe by {revocation['worker']}"
    for name, revocation in evidence.revocations.items():
        for view in evidence.records["view"]:
            for job_id in view["busy"].get(name, ()):
                if job_id in evidence.jobs and evidence.sent_at(evidence.jobs[job_id]) > revocation["time"]:
                    yield f"{name} was given job {job_id} after its revocation"


def results_name_their_workers(evidence, answers):
    """Or a revocation would miss them. A job may begin again at one, or at a restore, and forget its past."""
    beginnings = evidence.records["restore"] + evidence.records["revocation"]
    for job_id, name, since in evidence.shared_work():
        job = evidence.results.get(job_id, {})
        if job.get("verdict") != "safe" or "searched_by" not in job:
            continue
        if not any(since < event["time"] + 1 and event["since"] < job["finished_at"] for event in beginnings):
            if name not in {worker["name"] for worker in job["searched_by"]}:
                yield f"the `safe` of job {job_id} does not name {name}, which had a part"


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


def differences(job, variant, expected, keys):
    for key in keys:
        if job.get(key) != expected.get(key):
            yield f"job {job['job']} ({variant}) has {key} {job.get(key)}, not {expected.get(key)}"


def results_are_exact(evidence, answers):
    """Where only arithmetic gives the answer, all runs of the variant must agree on the rest."""
    first, void = {}, [(job, evidence.variant(job)) for job in evidence.void.values()]
    for job, variant in evidence.searched() + void:
        if job["verdict"] == "incomplete" and answers[variant]["verdict"] != "incomplete":
            continue  # That is no_avoidable_incomplete's to report.
        expected = {**first.setdefault(variant, job), **answers[variant]}
        yield from differences(job, variant, expected, EXACT_KEYS)


def caveats_are_exact(evidence, answers):
    first = {}
    for job, variant in evidence.searched():
        if job["verdict"] == "safe":
            expected = {**first.setdefault(variant, job), **answers[variant]}
            yield from differences(job, variant, expected, COVERED_KEYS)


def no_avoidable_incomplete(evidence, answers):
    for job, variant in evidence.searched():
        if job["verdict"] == "incomplete" and answers[variant]["verdict"] != "incomplete":
            yield f"job {job['job']} ({variant}) is incomplete: {job['reason']}"


def violations_are_reported(evidence, answers):
    """A job has met its violation once it has closed that level. Then not even a cancel costs its trace."""
    for job in evidence.results.values():
        variant = evidence.variant(job)
        right = answers.get(variant, {}).get("violation")
        if not right or job["verdict"] == "violation" or job.get("cause") == "not_reached":
            continue
        met = right["kind"] in (job["reason"] or "") or (
            (job["depth"] or 0) > right["depth"] and "=any" not in variant and "with" not in right)
        if met or not evidence.was_stopped(job):
            yield f"job {job['job']} ({variant}) hides its violation: {job['reason']}"


def endless_jobs_get_no_verdict(evidence, answers):
    for job in evidence.results.values():
        if evidence.variant(job) in ENDLESS and job["verdict"] != "incomplete":
            yield f"job {job['job']} ({evidence.variant(job)}) is {job['verdict']}"


def ladders_are_climbed_in_order(evidence, answers):
    """A rung is searched if the one below is `safe`, and only once it is."""
    rungs_below = evidence.rungs_below()
    for job_id, job in evidence.results.items():
        below = rungs_below.get(job_id)
        is_reached = below is None or below["verdict"] == "safe"
        if evidence.was_cancelled(job) and not job["states"]:
            continue
        if is_reached and job.get("cause") == "not_reached":
            yield f"job {job_id} was left unsearched, though no rung below it failed"
        elif below and "voided_by" in below:
            continue  # That one was `safe` before its present result.
        elif not is_reached and (job.get("cause") != "not_reached" or job["verdict"] != "incomplete"):
            yield f"job {job_id} was searched, though job {below['job']} below it is not safe"
        elif below and job["finished_at"] < (below.get("finished_at") or math.inf):
            yield f"job {job_id} ended before job {below['job']}, the rung below it"


def reuse_is_as_asked(evidence, answers):
    """That a reused result is right is for results_are_exact to say."""
    def restores_before(time):
        return sum(restore["since"] < time for restore in evidence.records["restore"])

    def is_spent_at(result, time):
        return result["verdict"] == "safe" and restores_before(result["finished_at"]) < restores_before(time)

    decided = defaultdict(list)
    for job, variant in evidence.searched():
        if job["verdict"] != "incomplete":
            decided[variant].append(job)
    for job in evidence.results.values():
        variant, allowed = evidence.variant(job), evidence.entry(job).get("reuse")
        if job["reused_from"] is None:
            if allowed and any(evidence.sent_at(job) > evidence.finished_at[known["job"]]
                               and not is_spent_at(known, job["submitted_at"]) for known in decided[variant]):
                yield f"job {job['job']} ({variant}) was searched, though its result was known"
        elif not allowed or job["verdict"] == "incomplete":
            yield f"job {job['job']} ({variant}) should not have taken the result of {job['reused_from']}"
        elif (source := evidence.jobs.get(job["reused_from"])) and evidence.variant(source) != variant:
            yield f"job {job['job']} ({variant}) took the result of {evidence.variant(source)}"
        elif (source := evidence.results.get(job["reused_from"])) and is_spent_at(source, job["finished_at"]):
            yield f"job {job['job']} ({variant}) took the `safe` of {source['job']}, from before a restore"


def reports_show_the_last_submission(evidence, answers):
    last = defaultdict(dict)  # By night and user: the job and its right verdict. One client makes all calls.
    for call in evidence.calls:
        if call["op"] == "nightly" and call["outcome"] == "ok":
            last[call["night"]][call["user"]] = call["rows"][0]["job"], call["verdict"]
        elif call["op"] == "report" and call["outcome"] == "ok":
            right = last[call["night"]]
            shown = {row["user"]: (row["job"], row["outcome"].split()[0]) for row in call["rows"]}
            outcomes = {outcome for _, outcome in shown.values()}
            status = 1 if "violation" in outcomes else 0 if outcomes == {"safe"} else 3
            if shown.keys() != right.keys() or call["status"] != status or any(
                    shown[user] not in ((job, verdict), (job, "queued"), (job, "running"))
                    for user, (job, verdict) in right.items()):
                yield f"{describe(call)} showed {shown} with status {call['status']}, not {right}"


def traces_are_kept_and_exact(evidence, answers):
    hashes = defaultdict(set)
    for call in evidence.calls:
        if call["op"] == "trace" and call["outcome"] == "ok" and not call.get("early"):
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
    early = defaultdict(list)
    for _, job in evidence.early_sightings():
        early[job["job"]].append(job["violation"])
    for call in evidence.calls:
        if "sha256" in call:
            job_id, found = call["ids"][0], replays.get(call["sha256"], {})
            reported = evidence.results.get(job_id, {}).get("violation")
            allowed = filter(None, [reported, *(early[job_id] if call.get("early") else ())])
            if not any(all(found.get(key) == one[key] for key in ("kind", "depth", "message"))
                       for one in allowed):
                yield f"the trace of job {job_id} replays to {found or 'nothing'}, not to {reported}"


def early_traces_are_never_lost(evidence, answers):
    """Not even to a cancel. Only one that is no longer replaces it.

    The documents except a shortest trace whose depth counts smaller steps. No variant of the load needs
    that, so nothing is excused here.
    """
    shown_at = defaultdict(dict)  # By job and depth.
    for call, job in evidence.early_sightings():
        shown_at[job["job"]].setdefault(job["violation"]["depth"], call["time"])
    for call, job in evidence.sightings:
        for depth, time in shown_at[job["job"]].items():
            if not job["verdict"] and call["sent"] <= time:
                continue
            if job["verdict"] not in (None, "violation") or not (job["violation"] and job["has_trace"]):
                yield f"{describe(call)} showed job {job['job']} without its violation"
            elif job["violation"]["depth"] > depth:
                yield f"{describe(call)} showed job {job['job']} with a trace of over {depth} steps"


def calm_setbacks(evidence, of_outgrowing_proofs):
    for calm in evidence.records["calm"]:
        bereft = evidence.lost_a_member(calm["since"], calm["time"])
        for job_id in evidence.set_back(calm["since"], calm["time"]):
            outgrows = job_id in evidence.jobs and evidence.variant(evidence.jobs[job_id]) == OUTGROWING
            if (outgrows and job_id not in bereft) == of_outgrowing_proofs:
                yield job_id


def calm_costs_no_search(evidence, answers):
    for job_id in calm_setbacks(evidence, False):
        yield f"job {job_id} lost a worker or went back, with no fault"


def outgrowing_proofs_keep_their_work(evidence, answers):
    """The same promise, for a proof that must overflow to disk."""
    for job_id in calm_setbacks(evidence, True):
        yield f"job {job_id} ({OUTGROWING}) went back, with no fault"


def short_absences_cost_no_search(evidence, answers):
    for absence in evidence.records["absence"]:
        if absence["job"] in evidence.set_back(absence["since"], absence["time"]):
            yield f"job {absence['job']} lost a worker or went back, for a pause of {absence['nodes']}"


def jobs_get_on_under_faults(evidence, answers):
    """A trace's walk goes no deeper, so it is left to every_job_ends. Stretches count states for depth."""
    best = {}  # By job and search: its greatest depth, and the job's recoveries when it got there.
    for view in evidence.records["view"]:
        for job_id, progress in view["progress"].items():
            answer = answers.get(evidence.variant(evidence.jobs[job_id])) if job_id in evidence.jobs else None
            by_stretches = progress["depth"] is None
            search = job_id, progress["search"], by_stretches
            reach = progress["states" if by_stretches else "depth"]
            depth, recoveries = best.get(search, (-1, 0))
            if reach > depth:
                best[search] = reach, progress["recoveries"]
            elif answer and (by_stretches or depth < (answer["depth"] or math.inf) - 1):
                if progress["recoveries"] >= recoveries + FRUITLESS_RECOVERIES:
                    yield f"job {job_id} recovered {FRUITLESS_RECOVERIES} times without passing depth {depth}"


def collisions_are_unlikely(evidence, answers):
    for job in evidence.results.values():
        if job["states"] < 2:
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


def cancels_act_promptly(evidence, answers):
    """A cancel needs the coordinators, but no worker, unless the search has a trace to finish."""
    for job_id, calls in evidence.cancels.items():
        for call in (call for call in calls if call["outcome"] == "ok"):
            due = call["sent"] + evidence.prompt_s
            met_a_void_safe = any(map(evidence.is_void, call["jobs"]))
            if met_a_void_safe or evidence.was_finishing_a_trace(job_id, due):
                continue
            late = evidence.results.get(job_id, {}).get("finished_at", math.inf) > due
            busy = any(job_id in jobs for view in evidence.records["view"] if view["sent"] > due
                       for jobs in view["busy"].values())
            if (late or busy) and evidence.coordinators_were_well(call["sent"] - 5, due):
                yield f"job {job_id} went on for over {evidence.prompt_s} s after the {describe(call)}"


def deadlines_are_kept(evidence, answers):
    """That no job ends before its limit is for no_avoidable_incomplete to say."""
    for job in evidence.results.values():
        deadline = max(evidence.entry(job).get("time", {}).get("finish_by", math.inf), job["submitted_at"])
        due = deadline + EXPLANATION_S + evidence.prompt_s
        if job["finished_at"] > due and job["verdict"] != "violation" and "voided_by" not in job:
            if evidence.coordinators_were_well(deadline - 5, due):
                yield f"job {job['job']} ended {job['finished_at'] - deadline:.0f} s after its `finish_by`"


def nodes_stop_promptly(evidence, answers):
    for stop in evidence.records["stop"]:
        if (seconds := stop["time"] - stop["sent"]) > evidence.prompt_s + stop.get("notice_s", 0):
            yield f"{stop['node']} took {seconds:.1f} s to obey the SIGTERM at {stop['sent']:.3f}"


def tokens_work_only_while_valid(evidence, answers):
    tokens = {token["user"]: token for token in evidence.records["token"]}
    revocations = evidence.calls_of("revoke", "ok", "unknown")[::-1]  # The first of each counts.
    revoking = {call["holder"]: call["sent"] for call in revocations}
    revoked = {call["holder"]: call["time"] for call in revocations if call["outcome"] == "ok"}
    for call in evidence.calls_of("access", "ok", "unauthorized", "forbidden"):
        user, token = call["user"], tokens[call["user"]]
        lifetime_s = token["lifetime_s"] or math.inf
        allowed = set()
        if call["sent"] < min(token["time"] + lifetime_s, revoked.get(user, math.inf)):
            allowed.add("forbidden" if call["writing"] and token["read_only"] else "ok")
        if call["time"] > min(token["sent"] + lifetime_s, revoking.get(user, math.inf)):
            allowed.add("unauthorized")
        for restore in evidence.records["restore"]:
            if token["sent"] < restore["time"] and call["time"] > restore["since"]:
                allowed.add("unauthorized")
            if token["time"] < restore["since"] and call["sent"] > restore["time"]:
                allowed = {"unauthorized"}
        if call["outcome"] not in allowed:
            yield f"{describe(call)} with the token of {user} was `{call['outcome']}`"


def drains_last(evidence, answers):
    """So does the undoing of one. One client makes all these calls."""
    ordered, doubtful_until = {}, {}
    for call in evidence.calls:
        if call["op"] == "drain" and call["outcome"] in ("ok", "unknown"):
            if call["outcome"] == "ok":
                ordered[call["worker"]] = call["draining"]
            else:
                doubtful_until[call["worker"], call["draining"]] = call["time"] + LATE_REQUEST_S
                ordered.pop(call["worker"], None)
        elif call["op"] == "workers" and call["outcome"] == "ok":
            for worker, draining in ordered.items():
                state = call["states"].get(worker)
                is_barred = state == "other build" or (state == "revoked" and worker in evidence.revocations)
                if is_barred or call["sent"] < doubtful_until.get((worker, not draining), 0):
                    continue
                if (state in ("draining", "drained")) != draining:
                    yield f"{describe(call)} showed {worker} as {state}"


def limits_are_kept(evidence, answers):
    highest = {(peak["node"], peak["resource"]): peak for peak in evidence.records["peak"]}
    for (node, resource), peak in highest.items():
        if peak["bytes"] > peak["limit_bytes"]:
            yield f"{node} at {peak['time']:.3f}: {resource} {peak['bytes']:,}, over {peak['limit_bytes']:,}"


def nothing_is_left_behind(evidence, answers):
    for record in evidence.records["leftovers"]:
        if record["things"]:
            yield f"with every job ended, {record['node']} still has {', '.join(record['things'][:10])}"


def service_returns(evidence, answers):
    """Only a history with a record of the faults can tell."""
    excused = [(fault["time"], end + RECOVERY_S) for fault, end in evidence.faults()
               if any(name.startswith("coordinator") for name in fault["nodes"])]
    for call in evidence.calls if evidence.records["fault"] else ():
        if call["outcome"] in ("refused", "unknown") and call["via"] != "command":
            if not any(since < call["time"] and call["sent"] < until for since, until in excused):
                yield f"{describe(call)} failed long after any fault of a coordinator: {call['message']}"


def other_builds_get_no_work(evidence, answers):
    names = {fault["alias"] for fault in evidence.records["fault"] if "alias" in fault}
    for name in sorted(names & {name for view in evidence.records["view"] for name in view["busy"]}):
        yield f"{name} is of another build, and was given a job"


def nodes_stay_sound(evidence, answers):
    for record in evidence.records["trouble"]:
        yield f"{record['node']} at {record['time']:.3f}: {record['message']}"


def only_flipped_bits_fail_checks(evidence, answers):
    """A search that fails its audit starts afresh, so its answer hides a recovery that dropped states."""
    flips = [fault for fault in evidence.records["fault"] if fault.get("kind", "").startswith("bit-flipped")]
    for check in evidence.records["failed_check"]:
        holders = {name for view in evidence.records["view"] if view["time"] <= check["time"]
                   for name, jobs in view["busy"].items() if check["job"] in jobs}
        if not any(flip["time"] <= check["time"] and holders & set(flip["nodes"]) for flip in flips):
            yield f"job {check['job']} failed a check of its own, as the log of {check['worker']} tells"


CHECKS = (history_is_whole, answers_are_documented, no_job_is_lost, every_job_ends, no_job_without_majority,
          refused_is_not_saved, all_or_none_are_saved, one_key_one_job, ids_are_never_used_again, ids_rise,
          results_never_change, no_stale_answer, results_are_exact, caveats_are_exact,
          no_avoidable_incomplete, violations_are_reported, endless_jobs_get_no_verdict, reuse_is_as_asked,
          reports_show_the_last_submission, traces_are_kept_and_exact, traces_replay, collisions_are_unlikely,
          only_owners_cancel, cancels_act_promptly, nodes_stop_promptly, tokens_work_only_while_valid,
          drains_last, limits_are_kept, nothing_is_left_behind, service_returns, other_builds_get_no_work,
          nodes_stay_sound, early_traces_are_never_lost, calm_costs_no_search, short_absences_cost_no_search,
          jobs_get_on_under_faults, ladders_are_climbed_in_order, only_revocations_void_results,
          revoked_workers_prove_nothing, deadlines_are_kept, outgrowing_proofs_keep_their_work,
          results_name_their_workers, only_flipped_bits_fail_checks)


def breaches(evidence, answers):
    """For each check by name, the breaches that it finds."""
    return {check.__name__: list(dict.fromkeys(check(evidence, answers))) for check in CHECKS}
