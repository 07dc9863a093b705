"""bench/night draws the nights that it promises, notices wrong answers, and runs on a real cluster."""

import subprocess

import pytest

from harness import local, plan
from harness.calibration import TABLE, Shape, read_table
from harness.judge import Finished, judge
from harness.record import Record

RIGHT = {"job": "1", "verdict": "safe", "states": 80_000_000, "digest": "a", "reason": None,
         "violation": None, "reused_from": None}


def planner(seed=1):
    return plan.Planner(read_table(TABLE), plan.ALL, seed, share=1, size=1, exact=True)


def test_a_shape_is_exact_only_once_a_count_was_predicted():
    shape = Shape("ring", {"RINGS": 2})
    for count in [5, 70, 3 * 9 + 100, 3 * 16 + 100, 3 * 25 + 100]:
        shape.record(count)
        assert not shape.exact
    shape.record(3 * 36 + 100)
    assert shape.exact
    assert (shape.states(2), shape.states(1000)) == (70, 3_000_100)


def test_the_seed_fixes_the_night():
    assert planner(7).ordinary() == planner(7).ordinary() != planner(8).ordinary()


def test_the_ordinary_night():
    jobs = planner().ordinary()
    verdicts = [job.verdict for job in jobs]
    assert (len(jobs), verdicts.count("violation"), verdicts.count("incomplete")) == (300, 75, 3)
    total = sum(job.states for job in jobs)
    assert 7e10 < total < 11e10
    assert 140 <= sum(job.states < 1e6 for job in jobs) <= 160
    assert 0.75 < sum(job.states for job in jobs if job.user in plan.USERS[:3]) / total < 0.85


def test_the_worst_night():
    jobs = planner().worst()
    assert len(jobs) == 300 and len({job.family for job in jobs}) == 8
    assert all(job.verdict == "safe" and 3.9e9 < job.states < 6.4e9 for job in jobs)
    assert sum(job.states for job in jobs) == pytest.approx(1.5e12, rel=0.03)


@pytest.mark.parametrize("change, complaint", [
    ({}, None),
    ({"verdict": "incomplete"}, "not safe"),
    ({"states": 79_999_999}, "not 80000000"),
    ({"digest": "b"}, "twin"),
    ({"reused_from": "1"}, "reused"),
])
def test_wrong_answers_are_noticed(change, complaint):
    job = plan.Job("lanes", {}, "safe", 80_000_000, exact=True, exhaustive=True)
    wrong = judge([Finished(job, {**RIGHT, **change})], [Finished(job, RIGHT)]).wrong
    assert complaint in wrong[0] if complaint else wrong == []


@pytest.mark.parametrize("states, complaint", [(7, "a local search"), (80_000_001, "not 80000000")])
def test_a_proof_with_a_wrong_count_is_noticed(states, complaint):
    job = plan.Job("lanes", {"LANES": 3, "STATES": 3}, "safe", 80_000_000, exact=True)
    assert complaint in judge([Finished(job, {**RIGHT, "states": states})], []).wrong[0]


@pytest.mark.parametrize("lost", [0, 1])
def test_one_lost_state_takes_a_sweep_off_its_line(lost):
    sweep = [Finished(plan.Job("credit-ring", {"MESSAGES": length}, "safe", 0, exact=False, sweep=1),
                      {**RIGHT, "states": 1_000_003 * length - 77}) for length in (4000, 4008, 4016)]
    sweep[-1].result["states"] -= lost
    assert len(judge(sweep, []).wrong) == 3 * lost


def test_a_small_night_on_a_cluster(tmp_path):
    def run(*command):
        subprocess.run(command, check=True, timeout=900)

    table, saved = tmp_path / "table.json", tmp_path / "night.jsonl"
    run(local.BENCH / "calibrate", "--most-states", "1e5", "--cores", "4", "--out", table)
    run(local.RINGCHECK, "up", "--workers", "2", "--dir", tmp_path, "--port", "28300")
    try:
        run(local.BENCH / "night", "ordinary", "--share", "0.1", "--size", "1e-4", "--probe-every", "0.5",
            "--table", table, "--cluster", tmp_path / "cluster.json", "--out", saved)
    finally:
        run(local.RINGCHECK, "down", "--dir", tmp_path)
    record = Record(saved)
    assert record.rows("start")[0]["workers"] == 2
    assert {row["result"]["verdict"] for row in record.rows("answer")} == {"safe", "violation", "incomplete"}
