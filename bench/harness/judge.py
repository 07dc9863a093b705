"""Holds the results of a night against what each job must give."""

import functools
import json
import os
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Iterator

from harness import local
from harness.local import Json
from harness.manifest import Job

MOST_STATES_COUNTED_AGAIN = 20_000_000
# By job: the states and the digest that two runs on a cluster have given.
RECORDED: dict[str, list[object]] = json.loads(
    (local.BENCH / "real-night" / "counts.json").read_text())


@dataclass
class Finished:
    job: Job
    result: Json
    trace: str = ""
    wait_s: float | None = None  # Until the client had both. None if it was restarted meanwhile.

    @property
    def was_stopped(self) -> bool:
        return bool(self.result["cause"] == "stopped" and "cancelled" in self.result["reason"])

    @property
    def is_by_induction(self) -> bool:
        return self.result.get("method") == "induction"


@dataclass
class Judgement:
    wrong: list[str]
    counts_held_against: Counter[str]


@functools.cache
def replayed(trace: str) -> Json:
    """The result of its replay, which is empty if that fails."""
    with tempfile.NamedTemporaryFile(suffix=".trace") as file:
        file.write(trace.encode())
        file.flush()
        done = subprocess.run([local.RINGCHECK, "replay", "--json", file.name], capture_output=True)
    return dict(json.loads(done.stdout)) if done.returncode == 1 else {}


def shows_its_violation(done: Finished) -> bool:
    replay, result = replayed(done.trace), done.result
    return (bool(replay) and replay["file"] == done.job.path.name
            and result["params"].items() <= replay["params"].items()
            and replay["violation"]["kind"] == result["violation"]["kind"])


def faults_of(done: Finished) -> Iterator[str]:
    job, result = done.job, done.result
    if result["verdict"] != job.verdict:
        if not (done.was_stopped and result["verdict"] == "incomplete"):
            yield f"is {result['verdict']} ({result['reason'] or result['violation']}), not {job.verdict}"
    elif job.kind and result["violation"]["kind"] not in job.kind.split("|"):
        yield f"has a violation of the kind {result['violation']['kind']}, not {job.kind}"
    elif job.verdict == "violation" and not shows_its_violation(done):
        yield "has a trace that does not replay, or is of another variant or violation"
    if result["reused_from"] is not None:
        yield "was not searched, but reused"


def check_count(done: Finished, twin: Finished, elder: Finished | None) -> tuple[str, str | None]:
    """What the count is held against, and its fault if it has one. No check has a tolerance."""
    given = local.answer(done.result)
    if twin is not done:
        if given != local.answer(twin.result):
            return "a twin", f"gives {given}, but its twin {local.answer(twin.result)}"
        return "a twin", None if twin.trace == done.trace else "has another trace than its twin"
    if done.is_by_induction:
        return "nothing, as induction counts none", None
    # Another build may rightly count or lay out its states otherwise. It then confirms nothing.
    others = {"another build": elder and [elder.result["states"], elder.result["digest"]],
              "the record": RECORDED.get(done.job.name)}
    for source, answer in others.items():
        if answer == list(given[1:]):
            return source, None
    if done.result["states"] > MOST_STATES_COUNTED_AGAIN:
        known = next(filter(None, others.values()), None)
        return "nothing", f"gives {given}, which no other run confirms" + (
            f": an earlier run had {known}" if known else "")
    options = [f"--trace={done.job.trace}"] if done.job.trace else []
    due = local.answer(local.check(done.job.path, done.job.defines, "--workers=1", *options).result)
    return "a local search", None if given == due else f"gives {given}, but a local search {due}"


def judge(finished: list[Finished], earlier: list[Finished]) -> Judgement:
    """`earlier` holds the answers of other runs. Twins, which are one variant on one build, must agree."""
    def has_count(done: Finished) -> bool:
        return done.result["verdict"] == done.job.verdict and not done.was_stopped

    def kin_of(done: Finished) -> tuple[str, str, bool]:
        return done.job.name, done.result["build"], done.is_by_induction

    twins = {kin_of(done): done for done in reversed(earlier + finished) if has_count(done)}
    elders = {done.job.name: done for done in earlier if has_count(done) and not done.is_by_induction}

    def examine(done: Finished) -> tuple[str, list[str]]:
        name = done.job.name
        against, miscount = (check_count(done, twins[kin_of(done)], elders.get(name))
                             if has_count(done) else ("nothing", None))
        faults = filter(None, [miscount, *faults_of(done)])
        return against, [f"job {done.result['job']}, {name}, {fault}" for fault in faults]

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        examined = list(pool.map(examine, finished))
    return Judgement([fault for _, faults in examined for fault in faults],
                     Counter(against for against, _ in examined))
