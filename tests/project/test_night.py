"""bench/night has the night that it promises, notices wrong answers, and runs on a real cluster."""

import json
import subprocess

import pytest

from harness import kernel, local
from harness.judge import RECORDED, Finished, judge
from harness.manifest import Job, read_manifest
from harness.record import Record

REAL = read_manifest(local.BENCH / "real-night" / "night.json")
RIGHT = {"job": "1", "verdict": "safe", "states": 80_000_000, "digest": "a", "reason": None, "cause": None,
         "violation": None, "reused_from": None, "build": "b"}


def test_the_real_night_has_its_mix():
    def between(low, high):
        return [job for job in REAL if low <= job.states < high]

    classes = [between(0, 1e6), between(1e6, 1e8), between(1e8, 1e9), between(1e9, 6e9)]
    assert [len(jobs) for jobs in classes] == [150, 93, 42, 15]
    assert [sum(job.verdict == "violation" for job in jobs) for jobs in classes] == [55, 15, 5, 0]
    assert [sum(job.in_eighth for job in jobs) for jobs in classes] == [19, 12, 5, 2]
    assert len({job.name for job in REAL}) == 300 and len({job.family for job in REAL}) >= 12
    assert len({job.family for job in REAL if job.file.startswith("held-out")}) == 3
    assert sum(256 <= job.defines.get("fabric.depth", 0) <= 1024 for job in REAL) == 100
    assert sum(job.defines.get("MESSAGES", job.defines.get("BYTES")) >= 64 for job in between(1e8, 6e9)) == 12
    assert [job.trace for job in classes[2] if job.trace] == ["shortest"] * 2
    assert len({job.user for job in REAL}) == 25 and len({job.user for job in classes[3]}) == 3


@pytest.mark.parametrize("change, complaint", [
    ({}, None),
    ({"verdict": "incomplete"}, "not safe"),
    ({"verdict": "violation", "cause": "stopped", "reason": "cancelled by ada"}, "not safe"),
    ({"states": 79_999_999}, "twin"),
    ({"digest": "b"}, "twin"),
    ({"build": "another"}, None),
    ({"digest": "b", "build": "another"}, "an earlier run"),
    ({"states": 79_999_999, "build": "another"}, "an earlier run"),
    ({"reused_from": "1"}, "reused"),
])
def test_wrong_answers_are_noticed(change, complaint):
    job = Job("../examples/lanes.ring", {}, "safe")
    wrong = judge([Finished(job, {**RIGHT, **change})], [Finished(job, RIGHT)]).wrong
    assert complaint in wrong[0] if complaint else wrong == []


@pytest.mark.parametrize("recorded, complaint", [
    ([80_000_000, "a"], None),
    ([79_999_999, "a"], "an earlier run had [79999999"),
    ([80_000_000, "b"], "an earlier run"),
    ([80_000_000, None], "no other run confirms"),
    (None, "no other run confirms"),
])
def test_a_large_count_is_held_against_the_record(monkeypatch, recorded, complaint):
    job = Job("../examples/lanes.ring", {}, "safe")
    monkeypatch.setitem(RECORDED, job.name, recorded)
    wrong = judge([Finished(job, RIGHT)], []).wrong
    assert complaint in wrong[0] if complaint else wrong == []


def test_a_small_count_is_held_against_a_local_search():
    job = Job("../examples/lanes.ring", {"LANES": 3, "STATES": 3}, "safe")
    assert "a local search" in judge([Finished(job, {**RIGHT, "states": 7})], []).wrong[0]


@pytest.mark.parametrize("slots", [2, 3])
def test_a_trace_must_be_of_its_own_variant(tmp_path, slots):
    job = Job("wide-night/credit-ring.ring", {"BUG": "TAIL_FIRST", "SLOTS": 2}, "violation")
    local.check(job.path, {**job.defines, "SLOTS": slots}, f"--trace-out={tmp_path / 'trace'}")
    result = {**local.check(job.path, job.defines).result, "job": "1", "reused_from": None}
    wrong = judge([Finished(job, result, (tmp_path / "trace").read_text())], []).wrong
    assert ["another variant" in line for line in wrong] == [True] * (slots != 2)


def test_the_kernels_account_is_of_the_night_alone(tmp_path):
    lines = [f"{at} cpu {3 * at} 0 {at} {at * at} 0 0 {at} 0 0 0\n" for at in range(9)]
    (tmp_path / "stat").write_text("".join(lines))
    ticks = kernel.ticks_between([tmp_path / "stat"], 2, 5)
    assert (ticks["user"], ticks["system"], ticks["idle"]) == (9, 6, 21)


def test_a_small_night_on_a_cluster_and_its_hard_stop(tmp_path):
    def night(*options):
        return subprocess.run([local.BENCH / "night", *options, "--cluster", tmp_path / "cluster.json"],
                              capture_output=True, text=True, timeout=900)

    saved, endless = tmp_path / "night.jsonl", tmp_path / "endless.json"
    entry = {"file": str(local.BENCH / "coupled-night" / "duplex-credits.ring"),
             "params": {"SLOTS": 9, "MESSAGES": 27}}
    endless.write_text(f'{{"jobs": [\n  {json.dumps(entry)}\n]}}\n')
    subprocess.run([local.RINGCHECK, "up", "--workers", "2", "--dir", tmp_path, "--port", "28300"],
                   check=True)
    try:
        small = night("real", "--eighth", "--most-states", "2e4", "--out", saved)
        stopped = night(endless, "--stop-after", "1", "--probe-every", "0")
    finally:
        subprocess.run([local.RINGCHECK, "down", "--dir", tmp_path], check=True)
    assert small.returncode == 0 and "| By search | " in small.stdout and "opening" in small.stdout, small
    assert stopped.returncode == 3 and "1 were stopped" in stopped.stdout, stopped
    assert {row["result"]["verdict"] for row in Record(saved).rows("answer")} == {"safe", "violation"}
