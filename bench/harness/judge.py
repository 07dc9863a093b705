"""Holds the results of a night against what each job must give."""

import os
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from fractions import Fraction
from typing import Iterator

from harness import local
from harness.local import Json
from harness.plan import Job

MOST_STATES_COUNTED_AGAIN = 20_000_000


@dataclass
class Finished:
    job: Job
    result: Json
    trace: str = ""
    wait_s: float | None = None  # Until the client had both. None if it was restarted meanwhile.


@dataclass
class Judgement:
    wrong: list[str]
    counts_held_against: Counter[str]


def replays(trace: str) -> bool:
    with tempfile.NamedTemporaryFile(suffix=".trace") as file:
        file.write(trace.encode())
        file.flush()
        return subprocess.run([local.RINGCHECK, "replay", file.name], capture_output=True).returncode == 1


def check_count(done: Finished, finished: list[Finished]) -> tuple[str, str | None]:
    """What the count is held against, and its fault if it has one. No check has a tolerance."""
    job, states = done.job, done.result["states"]
    if job.exact and states == job.states:
        return "the table", None
    if states <= MOST_STATES_COUNTED_AGAIN:
        again = local.check(local.family_file(job.family), job.defines, *["--exhaustive"] * job.exhaustive,
                            "--workers=1", f"--max-states={5 * MOST_STATES_COUNTED_AGAIN}").result
        given, due = local.answer(done.result), local.answer(again)
        return "a local search", None if given == due else f"gives {given}, but a local search {due}"
    if job.exact and (job.exhaustive or states > job.states):  # A proof may have fewer.
        return "the table", f"has {states} states, not {job.states}"
    points = sorted((other.job.length, other.result["states"]) for other in finished
                    if job.sweep and other.job.sweep == job.sweep and other.result["verdict"] == "safe")
    if len(points) < 3:
        return "nothing", None
    slopes = {Fraction(b[1] - a[1], b[0] - a[0]) for a, b in zip(points, points[1:])}
    return "their sweep", None if len(slopes) == 1 else f"is in a sweep whose counts are on no line: {points}"


def faults_of(done: Finished, twin: Finished) -> Iterator[str]:
    job, result = done.job, done.result
    if result["verdict"] != job.verdict:
        yield f"is {result['verdict']} ({result['reason'] or result['violation']}), not {job.verdict}"
    elif job.max_states:
        if result["states"] < job.max_states:
            yield f"stopped short of its limit: {result['reason']}"
    elif job.kind and result["violation"]["kind"] != job.kind:
        yield f"has a violation of the kind {result['violation']['kind']}, not {job.kind}"
    elif job.verdict == "violation" and not replays(done.trace):
        yield "has a trace that does not replay"
    elif local.answer(twin.result) != local.answer(result):
        yield f"gives {local.answer(result)}, but its twin {local.answer(twin.result)}"
    elif twin.trace != done.trace:
        yield "has another trace than its twin"
    if result["reused_from"] is not None:
        yield "was not searched, but reused"


def judge(finished: list[Finished], earlier: list[Finished]) -> Judgement:
    """`earlier` holds the answers of other runs. Equal variants, or twins, must agree across all."""
    decided = [done for done in earlier + finished if done.result["verdict"] != "incomplete"]
    first = {(done.job.name, done.job.exhaustive): done for done in reversed(decided)}

    def examine(done: Finished) -> tuple[str, list[str]]:
        twin = first.get((done.job.name, done.job.exhaustive), done)
        has_count = done.result["verdict"] == done.job.verdict != "incomplete"
        against, miscount = check_count(done, finished) if has_count else ("nothing", None)
        faults = filter(None, [miscount, *faults_of(done, twin)])
        return ("a twin" if against == "nothing" and has_count and twin is not done else against,
                [f"job {done.result['job']}, {done.job.name}, {fault}" for fault in faults])

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        examined = list(pool.map(examine, finished))
    return Judgement([fault for _, faults in examined for fault in faults],
                     Counter(against for against, _ in examined))
