"""The checker passes a sound history, and each doctored one fails exactly the checks that it should."""
import copy
import itertools

import pytest

from .evidence import Evidence
from .figures import recovery_times
from .history import FORMAT, History, read_history
from .moments import Moments
from .promises import CHECKS, FRUITLESS_RECOVERIES, breaches
from .variants import ENDLESS, OUTGROWING, lanes_answer

SAFE, BROKEN = "lanes LANES=2 STATES=3", "lanes LANES=3 STATES=4 REPEAT=1"
VIOLATION = {"kind": "duplicate", "depth": 3, "message": "again"}
EARLY = {**VIOLATION, "depth": 9}
ANSWERS = {SAFE: {**lanes_answer(SAFE), "digest": "aa", "violation": None, "caveats": ["No fault."]},
           BROKEN: {**lanes_answer(BROKEN), "digest": "bb", "violation": VIOLATION, "trace_sha256": "cc"}}
ENTRIES = {key: {"key": f"run/{key}", "variant": BROKEN if key == "2" else SAFE, "reuse": key == "6"}
           for key in "123456"}


def queued(job):
    return {"job": job, "user": "ada", "key": f"run/{job}", "state": "queued", "verdict": None,
            "submitted_at": 15, "reused_from": None, "violation": None, "has_trace": False}


def with_early_trace(job):
    return {**queued(job), "violation": EARLY, "has_trace": True}


def at(job, depth, recoveries=0, waiting=None, search="first", states=5):
    return {job: {"depth": depth, "recoveries": recoveries, "waiting": waiting, "search": search,
                  "states": states}}


def finished(job):
    answer = {key: value for key, value in ANSWERS[ENTRIES[job]["variant"]].items() if key != "trace_sha256"}
    cancelled = {"verdict": "incomplete", "reason": "It was cancelled.", "digest": None} if job == "3" else {}
    return {**queued(job), **answer, "state": "finished", "reason": None, "fingerprint_bits": 96,
            "collision_probability": 1e-26, "finished_at": 95, "reused_from": "1" if job == "6" else None,
            "recoveries": 0, "has_trace": job == "2", **cancelled}


def row(job, user, outcome):
    return {"job": job, "user": user, "outcome": outcome}


def sound_history():
    """Records by label. Job 1 is safe, 2 has a violation, 3 is cancelled, and 6 reuses 1.

    4 and 5 were never saved. The nth record has the time 10 n, and a call is sent 5 s before its answer.
    """
    clock = itertools.count(10, 10)

    def record(record_type, **fields):
        return {"type": record_type, "time": next(clock), **fields}

    def call(op, outcome="ok", via=0, user="ada", **fields):
        made = record("call", op=op, outcome=outcome, via=via, user=user, status=0, message="", **fields)
        return {**made, "sent": made["time"] - 5}

    def entries(keys):
        return [ENTRIES[key] for key in keys]

    history = {
        "start": record("start", run="run", format=FORMAT, prompt_s=2),
        "submit": call("submit", entries=entries("12"), jobs=[queued("1"), queued("2")]),
        "again": call("submit", entries=entries("12"), jobs=[queued("1"), queued("2")]),
        "conflict": call("submit", "conflict", entries=[{**ENTRIES["1"], "variant": BROKEN}]),
        "lost answer": call("submit", "unknown", entries=entries("3")),
        "refused": call("submit", "refused", entries=entries("4")),
        "lost request": call("submit", "unknown", entries=entries("5")),
        "list": call("list", before=None, next=None, jobs=list(map(queued, "321"))),
        "stranger": call("cancel", "forbidden", user="eve", ids=["3"]),
        "cancel": call("cancel", ids=["3"], jobs=[finished("3")]),
        "wait": call("wait", via="command", ids=["1"], jobs=[finished("1")]),
        "status": call("status", via=1, ids=["1"], jobs=[finished("1")]),
        "replay": record("replay", sha256="cc", violation=VIOLATION),
        "other build": record("fault", number=1, nodes=["worker-0"], alias="alien"),
        "view": record("view", sent=149, busy={"worker-0": ["2"]}, progress={}, losses=[]),
        "reuse": call("submit", entries=entries("6"), jobs=[finished("6")]),
        "token": record("token", user="eve", sent=169, lifetime_s=None, read_only=True),
        "read": call("access", user="eve", writing=False),
        "write": call("access", "forbidden", user="eve", writing=True),
        "revoke": call("revoke", holder="eve"),
        "revoked": call("access", "unauthorized", user="eve", writing=False),
        "drain": call("drain", worker="worker-0", draining=True),
        "drained": call("workers", states={"worker-0": "drained"}),
        "undo": call("drain", worker="worker-0", draining=False),
        "undone": call("workers", states={"worker-0": "idle"}),
        "buggy": call("nightly", night="n", verdict="violation", rows=[row("7", "ada", None)]),
        "mended": call("nightly", night="n", verdict="safe", rows=[row("8", "ada", None)]),
        "buggy again": call("nightly", night="n", verdict="violation", rows=[row("9", "ada", None)]),
        "another's": call("nightly", user="bob", night="n", verdict="safe", rows=[row("10", "bob", None)]),
        "report": {**call("report", night="n"), "status": 1,
                   "rows": [row("9", "ada", "violation (invariant)"), row("10", "bob", "safe")]},
        "peak": record("peak", node="worker-0", resource="memory", bytes=9, limit_bytes=9),
        "stop": record("stop", node="worker-0", sent=319),
        "leftovers": record("leftovers", node="worker-0", things=[]),
        "outage": {"type": "fault", "time": 40, "number": 2, "nodes": ["coordinator-1"]},
        "repair": {"type": "repair", "time": 90, "fault": 2},
        "settled": record("settled"),
        "calm": {"type": "calm", "since": 20, "time": 33},
        "absence": {"type": "absence", "since": 33, "time": 37, "job": "1", "nodes": ["worker-0"]},
    }
    for time in (31, 32, 35, 39):
        history[f"view {time}"] = {**history["view"], "time": time, "sent": time, "progress": at("1", 2)}
    history["early"] = {**history["status"], "ids": ["2"], "jobs": [with_early_trace("2")], "sent": 95,
                        "time": 95.1}
    history["early again"] = {**history["early"], "sent": 96, "time": 96.1}
    history["early trace"] = {**call("trace", ids=["2"], early=True, sha256="dd"), "sent": 97, "time": 97.1}
    history["early replay"] = record("replay", sha256="dd", violation=EARLY)
    for index in range(3):
        history[f"last list {index}"] = call("list", via=index, before=None, next=None,
                                             jobs=list(map(finished, "6321")))
        history[f"read {index}"] = {**history["status"], "user": "reader", "via": index, "ids": ["2"],
                                    "jobs": [queued("2")], "sent": 94, "time": 94.1}
        history[f"last trace {index}"] = call("trace", via=index, ids=["2"], sha256="cc")
    return copy.deepcopy({**history, "end": record("end")})


def broken(records):
    found = breaches(Evidence(sorted(records, key=lambda record: record["time"])), ANSWERS)
    return {name for name, sentences in found.items() if sentences}


def change(label, **fields):
    return lambda history: history[label].update(fields)


def remove(label):
    return lambda history: history.pop(label)


def add(record_type, **fields):
    return lambda history: history.update(added={"type": record_type, "time": 25, **fields})


def change_result(job_id, **fields):
    """In every answer alike, so that only the result itself is wrong."""
    def doctor(history):
        for job in (job for record in history.values() for job in record.get("jobs", ())):
            job.update(fields if job["job"] == job_id and job["state"] == "finished" else {})
    return doctor


def change_entry(key, **fields):
    def doctor(history):
        for entry in (entry for record in history.values() for entry in record.get("entries", ())):
            entry.update(fields if entry["key"] == f"run/{key}" else {})
    return doctor


def both(*doctors):
    return lambda history: [doctor(history) for doctor in doctors]


def add_job(job_id, key, **fields):
    """Saves the submission that seemed lost, and shows its job in every last list."""
    def doctor(history):
        for index in range(3):
            history[f"last list {index}"]["jobs"].append({**finished(key), "job": job_id, **fields})
    return doctor


def ladder(keys):
    return both(*(change_entry(key, rung={"ladder": "l", "size": size}) for size, key in enumerate(keys)))


def revoke_a_prover(history, shown_at=96):
    """Job 1 has an earlier `safe`, by a worker that is revoked from 97 to 98."""
    void = {**finished("1"), "finished_at": 90, "searched_by": [{"name": "bad"}]}
    change_result("1", voided_by="bad")(history)
    history["void"] = {**history["status"], "jobs": [void], "sent": shown_at, "time": shown_at + 0.1}
    history["revocation"] = {"type": "revocation", "worker": "bad", "since": 97, "time": 98}


def change_void(**fields):
    return both(revoke_a_prover, lambda history: history["void"]["jobs"][0].update(fields))


def out_of_time(cause, **limits):
    """Job 5 is sent at 65, and ends at 95."""
    return both(add_job("5", "5", verdict="incomplete", cause=cause), change_entry("5", time=limits))


def proof_falls(depth=None):
    return both(change("view 31", progress=at("3", None)),
                change("view 32", progress=at("3", depth, states=4)))


def shared_by_two(*names):
    views = (change(f"view {time}", busy={"v": ["1"], "w": ["1"]}, progress=at("1", 2, states=time))
             for time in (31, 32, 35, 39))
    return both(*views, change_result("1", searched_by=[{"name": name} for name in names]))


def failed_check(kind, node, struck_at=140):
    """Job 2 is on worker-0 at 150, and fails a check at 160."""
    def doctor(history):
        history["flip"] = {"type": "fault", "time": struck_at, "number": 3, "kind": kind, "nodes": [node]}
        history["mended"] = {"type": "repair", "time": struck_at + 1, "fault": 3}
        history["audit"] = {"type": "failed_check", "time": 160, "job": "2", "worker": "w"}
    return doctor


UNREACHED = {"verdict": "incomplete", "cause": "not_reached", "states": 0}

DOCTORINGS = [
    (remove("end"), "history_is_whole"),
    (add("bug", message=""), "history_is_whole"),
    (change("refused", outcome="error"), "answers_are_documented"),
    (change("wait", status=1), "answers_are_documented"),
    (change("last list 2", jobs=list(map(finished, "632"))), "no_job_is_lost no_stale_answer"),
    (remove("last list 1"), "no_job_is_lost"),
    (change_result("2", state="running", verdict=None), "every_job_ends traces_replay"),
    (add("no_majority", since=12), "no_job_without_majority"),
    (change("lost answer", outcome="refused"), "refused_is_not_saved"),
    (change("lost answer", entries=[ENTRIES["3"], ENTRIES["5"]]), "all_or_none_are_saved"),
    (change("again", jobs=[queued("1"), {**queued("2"), "job": "3"}]),
     "one_key_one_job ids_are_never_used_again"),
    (change("list", jobs=[*map(queued, "321"), {**queued("1"), "key": "nightly/"}]),
     "ids_are_never_used_again"),
    (change("again", jobs=[queued("2"), queued("1")]), "one_key_one_job"),
    (change("again", outcome="conflict"), "one_key_one_job"),
    (change("conflict", outcome="ok", jobs=[queued("1")]), "one_key_one_job"),
    (add_job("0", "5"), "ids_rise"),
    (change("status", jobs=[{**finished("1"), "seconds": 2}]), "results_never_change"),
    (change("status", jobs=[queued("1")]), "results_never_change"),
    (change("status", outcome="not_found", jobs=[]), "no_stale_answer"),
    (change("list", jobs=[queued("3"), queued("1")]), "no_stale_answer"),
    (change_result("1", states=8), "results_are_exact"),
    (change_result("1", digest="ab"), "results_are_exact"),
    (change_result("1", levels=[1, 2, 2, 3, 1]), "results_are_exact"),
    (change_result("2", verdict="safe"),
     "results_are_exact violations_are_reported early_traces_are_never_lost"),
    (add_job("5", "5", caveats=["No fault fired."]), "caveats_are_exact"),
    (both(change_result("1", caveats=[]), change_result("6", caveats=[])), "caveats_are_exact"),
    (change_result("2", verdict="incomplete", reason="It lost a worker."),
     "no_avoidable_incomplete violations_are_reported early_traces_are_never_lost"),
    (change_result("6", verdict="incomplete", reason="It was cancelled."),
     "no_avoidable_incomplete reuse_is_as_asked"),
    (both(change_entry("3", variant=BROKEN), change_result("3", depth=4)), "violations_are_reported"),
    (both(change_entry("3", variant=BROKEN),
          change_result("3", reason=f"cancelled by ada (a violation ({VIOLATION['kind']}) had been found)")),
     "violations_are_reported"),
    (both(change_entry("3", variant=ENDLESS[0]), change_result("3", verdict="safe")),
     "endless_jobs_get_no_verdict"),
    (change_entry("6", reuse=False), "reuse_is_as_asked"),
    (change_result("6", reused_from=None), "reuse_is_as_asked"),
    (change_result("6", reused_from="2"), "reuse_is_as_asked"),
    (change("report", status=0, rows=[row("8", "ada", "safe"), row("10", "bob", "safe")]),
     "reports_show_the_last_submission"),
    (change("report", status=0, rows=[row("10", "bob", "safe")]), "reports_show_the_last_submission"),
    (change("report", status=0), "reports_show_the_last_submission"),
    (change("buggy again", verdict="safe"), "reports_show_the_last_submission"),
    (change("cancel", outcome="refused", jobs=[]), "no_avoidable_incomplete"),
    (change("last trace 1", sha256="cd"), "traces_are_kept_and_exact traces_replay"),
    (remove("last trace 2"), "traces_are_kept_and_exact"),
    (change("status", op="trace", ids=["2"], outcome="not_found", jobs=[]), "traces_are_kept_and_exact"),
    (change("replay", violation=None), "traces_replay"),
    (change("replay", violation={**VIOLATION, "depth": 4}), "traces_replay"),
    (change_result("1", collision_probability=1e-30), "collisions_are_unlikely"),
    (change_result("1", fingerprint_bits=64, collision_probability=1e-10), "collisions_are_unlikely"),
    (change_result("3", collision_probability=0), "collisions_are_unlikely"),
    (change("stranger", outcome="ok"), "only_owners_cancel"),
    (change_result("3", finished_at=98), "cancels_act_promptly"),
    (change("view", busy={"worker-0": ["3"]}), "cancels_act_promptly"),
    (change("stop", sent=317), "nodes_stop_promptly"),
    (change("revoked", outcome="ok"), "tokens_work_only_while_valid"),
    (change("token", lifetime_s=2), "tokens_work_only_while_valid"),
    (add("restore", since=171, time=172), "tokens_work_only_while_valid"),
    (change("read", outcome="unauthorized"), "tokens_work_only_while_valid"),
    (change("write", outcome="ok"), "tokens_work_only_while_valid"),
    (change("drained", outcome="unauthorized"), "answers_are_documented"),
    (change("drained", states={"worker-0": "busy"}), "drains_last"),
    (change("undone", states={"worker-0": "drained"}), "drains_last"),
    (change("peak", bytes=10), "limits_are_kept"),
    (change("peak", resource="disk", bytes=10), "limits_are_kept"),
    (change("leftovers", things=["logs/1/ledger"]), "nothing_is_left_behind"),
    (change("undone", outcome="refused"), "service_returns"),
    (change("view", busy={"alien": ["2"]}), "other_builds_get_no_work"),
    (change_result("1", method="parts"), "results_are_exact"),
    (change_result("1", length={"from": 2}), "results_are_exact"),
    (change("early again", jobs=[queued("2")]), "early_traces_are_never_lost"),
    (change("list", jobs=[with_early_trace("3"), *map(queued, "21")]), "early_traces_are_never_lost"),
    (change("early again", jobs=[{**with_early_trace("2"), "violation": {**EARLY, "depth": 10}}]),
     "early_traces_are_never_lost"),
    (change("early trace", outcome="not_found"), "traces_are_kept_and_exact"),
    (change("early trace", early=False), "traces_are_kept_and_exact traces_replay"),
    (change("early replay", violation={**EARLY, "depth": 8}), "traces_replay"),
    (change("view 32", progress=at("1", 1)), "calm_costs_no_search"),
    (change("view 32", progress=at("1", 2, 0, "levels 0 to 2 to be searched again")), "calm_costs_no_search"),
    (change("view 32", losses=[{"job": "2", "age_s": 1}]), "calm_costs_no_search"),
    (change("view 35", progress=at("1", 2, 1)), "short_absences_cost_no_search"),
    (change("view 39", progress=at("1", 2, 16)), "jobs_get_on_under_faults"),
    (add_job("5", "5", **UNREACHED), "ladders_are_climbed_in_order"),
    (both(ladder("15"), add_job("5", "5", **UNREACHED)), "ladders_are_climbed_in_order"),
    (both(ladder("25"), add_job("5", "5", cause="not_reached")), "ladders_are_climbed_in_order"),
    (ladder("21"), "ladders_are_climbed_in_order"),
    (ladder("23"), "ladders_are_climbed_in_order"),
    (both(ladder("12"), change_result("2", finished_at=94)), "ladders_are_climbed_in_order"),
    (add("trouble", node="worker-0", message=""), "nodes_stay_sound"),
    (failed_check("kill: member", "worker-0"), "only_flipped_bits_fail_checks"),
    (failed_check("bit-flipped overflow: worker", "worker-1"), "only_flipped_bits_fail_checks"),
    (failed_check("bit-flipped overflow: worker", "worker-0", 170), "only_flipped_bits_fail_checks"),
    (proof_falls(), "calm_costs_no_search"),
    (both(proof_falls(0), add("assignment", job="3", at=31.5)), "calm_costs_no_search"),
    (both(proof_falls(), change("view 31", time=21), add("assignment", job="3", at=31.5)),
     "calm_costs_no_search"),
    (both(proof_falls(0), change_entry("3", variant=OUTGROWING)), "outgrowing_proofs_keep_their_work"),
    (both(change("view 32", losses=[{"job": "3", "age_s": 1}]), change_entry("3", variant=OUTGROWING)),
     "calm_costs_no_search"),
    (change("stop", sent=292, notice_s=25), "nodes_stop_promptly"),
    (change_result("1", voided_by="good"), "only_revocations_void_results"),
    (change_void(searched_by=[{"name": "good"}]), "only_revocations_void_results"),
    (change_void(states=8), "results_are_exact"),
    (lambda history: revoke_a_prover(history, shown_at=99), "revoked_workers_prove_nothing"),
    (add("revocation", worker="worker-0", since=1, time=2), "revoked_workers_prove_nothing"),
    (out_of_time("max_time"), "no_avoidable_incomplete"),
    (out_of_time("max_time", max_time=31), "no_avoidable_incomplete"),
    (out_of_time("finish_by", finish_by=96), "no_avoidable_incomplete"),
    (out_of_time("no_room", max_time=1), "no_avoidable_incomplete"),
    (out_of_time("finish_by", finish_by=32.5), "deadlines_are_kept"),
    (both(proof_falls(), add("take_up", job="3", at=32.5, states=4)), "calm_costs_no_search"),
    (both(proof_falls(), add("take_up", job="3", at=31.5, states=5)), "calm_costs_no_search"),
    (both(proof_falls(), add("take_up", job="3", at=60, states=5)), "calm_costs_no_search"),
    (shared_by_two("v"), "results_name_their_workers"),
]


@pytest.mark.parametrize("doctor", [
    failed_check("bit-flipped overflow: worker", "worker-0"),
    revoke_a_prover, out_of_time("max_time", max_time=30), out_of_time("finish_by", finish_by=95),
    shared_by_two("v", "w"), both(proof_falls(), add("take_up", job="3", at=32.5, states=5)),
    both(proof_falls(), add("assignment", job="3", at=31.5)), change("stop", sent=294, notice_s=25)])
def test_what_the_promises_allow_passes(doctor):
    history = sound_history()
    doctor(history)
    assert broken(history.values()) == set()


def test_a_sound_history_passes():
    assert broken(sound_history().values()) == set()


@pytest.mark.parametrize("doctor, checks", DOCTORINGS, ids=[checks for _, checks in DOCTORINGS])
def test_a_doctored_history_fails(doctor, checks):
    history = sound_history()
    doctor(history)
    assert broken(history.values()) == set(checks.split())


def test_every_check_is_seen_to_fail():
    failing = {name for _, checks in DOCTORINGS for name in checks.split()}
    assert failing == {check.__name__ for check in CHECKS}


def test_a_ladder_ends_at_its_first_violation():
    history = sound_history()
    both(ladder("125"), change_entry("5", variant=BROKEN), add_job("5", "5", **UNREACHED))(history)
    assert broken(history.values()) == set()


def test_the_last_stretch_is_foreseen_from_a_proofs_pace():
    moments = Moments({"proof": {"verdict": "safe", "states": 1000}})
    moments.variants["1"] = "proof"

    def delays(time, states):
        view = {"time": time, "busy": {"v": ["1"], "w": ["1"]}, "losses": [],
                "progress": {"1": {"states": states, "depth": None}}}
        return [aim.delay_s for aim in moments.in_view(view) if aim.moment == "last stretch"]

    assert [delays(*seen) for seen in ((1, 300), (2, 600), (2.5, 600), (3, 920))] == [[], [], [], [0.25]]


def test_overlapping_calls_may_disagree():
    history = sound_history()
    history["status"].update(jobs=[queued("1")], sent=history["wait"]["time"] - 1)
    history["list"].update(jobs=[queued("3")], sent=history["submit"]["time"] - 1)
    assert broken(history.values()) == set()


@pytest.mark.parametrize("variant, restored_at, reused_from, is_right", [
    (SAFE, 150, "1", False), (SAFE, 150, None, True), (SAFE, 50, "1", True), (SAFE, 50, None, False),
    (SAFE, 165, "1", True), (SAFE, 165, None, False), (BROKEN, 150, "2", True), (BROKEN, 150, None, False)])
def test_a_restore_ends_the_reuse_of_earlier_safes_only(variant, restored_at, reused_from, is_right):
    history = sound_history()
    history["known"] = {**history["status"], "ids": ["2"], "jobs": [finished("2")]}
    both(add("restore", since=restored_at, time=restored_at + 1), change_entry("6", variant=variant),
         change_result("6", submitted_at=157, finished_at=157, reused_from=reused_from))(history)
    assert ("reuse_is_as_asked" not in broken(history.values())) == is_right


@pytest.mark.parametrize("gain", [0, 1])
def test_a_proof_by_stretches_gets_on_by_its_states(gain):
    history = sound_history()
    for count in range(20):
        progress = at("2", None, count)
        progress["2"]["states"] = 100 + gain * count
        history[f"proof {count}"] = {"type": "view", "time": 500 + count, "sent": 500 + count,
                                     "progress": progress, "busy": {}, "losses": []}
    assert broken(history.values()) == (set() if gain else {"jobs_get_on_under_faults"})


def test_a_cancel_may_wait_for_the_coordinators():
    history = sound_history()
    both(change_result("3", finished_at=98), change("read 1", outcome="refused", time=80, sent=79))(history)
    assert broken(history.values()) == set()


def with_views(history, progress_by_time):
    view = {"type": "view", "busy": {}, "losses": []}
    return [*history.values(), *({**view, "sent": time, "time": time, "progress": progress}
                                 for time, progress in progress_by_time.items())]


@pytest.mark.parametrize("variant", [SAFE, f"{SAFE} MESSAGES=any"])
@pytest.mark.parametrize("later, checks", [
    ([at("3", 0, search="second")], set()),
    ([at("3", 0)], {"calm_costs_no_search"}),
    ([at("3", 0, 1, search="second")], {"calm_costs_no_search"}),
    ([at("3", 1, search="second"), at("3", 0, search="second")], {"calm_costs_no_search"}),
    ([at("3", 0, search="second"), at("3", 2)], {"calm_costs_no_search"})])
def test_only_the_next_search_may_begin_again(variant, later, checks):
    history = sound_history()
    change_entry("3", variant=variant)(history)
    assert broken(with_views(history, dict(enumerate([at("3", 2), *later], 21)))) == checks


@pytest.mark.parametrize("is_next_search, checks", [(True, set()), (False, {"jobs_get_on_under_faults"})])
def test_restarts_are_fruitless_though_recoveries_rise_before_the_depth_falls(is_next_search, checks):
    progress = []
    for count in range(FRUITLESS_RECOVERIES + 1):
        search = str(count * is_next_search)
        progress += [at("2", depth, count + rise, search=search) for depth, rise in ((0, 0), (1, 0), (1, 1))]
    assert broken(with_views(sound_history(), dict(enumerate(progress, 40)))) == checks


FINISHING = at("2", 3, waiting="its trace, though it was cancelled by ada: a violation had been found")


@pytest.mark.parametrize("progress_by_time, checks", [
    ({94: at("2", 2), 96: FINISHING, 98: FINISHING}, set()),
    ({98: FINISHING}, set()),
    ({}, {"cancels_act_promptly"}),
    ({96: at("2", 1), 98: at("2", 2)}, {"cancels_act_promptly"}),
    ({98: at("2", 2), 99: FINISHING}, {"cancels_act_promptly"})])
def test_a_cancel_waits_only_for_a_trace_that_was_found_in_time(progress_by_time, checks):
    history = sound_history()
    history["late cancel"] = {**history["cancel"], "ids": ["2"], "jobs": [with_early_trace("2")]}
    change_result("2", finished_at=101)(history)
    assert broken(with_views(history, progress_by_time)) == checks


def test_a_history_reads_back_as_it_was_written(tmp_path):
    history = History(tmp_path / "history")
    added = [history.add("call", jobs=jobs) for jobs in ([queued("1")], [finished("1")], [finished("1")])]
    assert read_history(tmp_path / "history") == added


def test_lanes_are_counted_by_arithmetic():
    assert lanes_answer(SAFE)["levels"] == [1, 2, 3, 2, 1]
    assert lanes_answer(BROKEN)["levels"] == [1, 3, 6, 9]
    assert lanes_answer("lanes LANES=5 STATES=100")["states"] == 10 ** 10


def test_recovery_ends_at_a_rise_that_is_not_a_late_report():
    def view(time, states, *losses):
        return {"type": "view", "time": time, "progress": {"1": {"states": states}}, "losses": losses}

    loss = {"job": "1", "worker": "w", "cause": "its link closed"}
    records = [view(50, 900), {"type": "fault", "time": 51, "number": 1, "nodes": ["w"]},
               view(52.7, 950, {**loss, "age_s": 0.2}), view(54, 300, {**loss, "age_s": 1.5}), view(55, 400)]
    records += [record for record in sound_history().values() if record["type"] in ("start", "call")]
    assert recovery_times(Evidence(records)) == {("crash", "from the last progress"): [5],
                                                 ("crash", "from the fault"): [4],
                                                 ("crash", "from the fault, less the time in line"): [4],
                                                 ("crash", "from a lone fault"): [4]}
    records[3]["in_line"] = ["1"]
    assert recovery_times(Evidence(records))["crash", "from the fault, less the time in line"] == [3]
    records[3]["progress"]["1"]["waiting"] = "levels 3 to 9 to be searched again"
    assert recovery_times(Evidence(records), repeats=True)["crash", "from the fault"] == [3]
