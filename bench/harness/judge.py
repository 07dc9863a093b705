"""Holds the results of a night against what each job must give."""

import subprocess
import tempfile
from dataclasses import dataclass
from typing import Iterator

from harness import local
from harness.local import Json
from harness.plan import Job

MOST_STATES_COUNTED_AGAIN = 20_000_000
WHOLE_METHODS = "breadth-first", "proof"


@dataclass
class Finished:
    job: Job
    result: Json
    submitted_s: float  # Both from the start of the night, on the client's clock.
    answered_s: float
    trace: bytes = b""


def replays(trace: bytes) -> bool:
    with tempfile.NamedTemporaryFile(suffix=".trace") as file:
        file.write(trace)
        file.flush()
        return subprocess.run([local.RINGCHECK, "replay", file.name], capture_output=True).returncode == 1


def count_is_right(job: Job, states: int) -> bool:
    """A proof has fewer states, and what a search forgets can depend on the size of a variant. So a count
    that misses the table's polynomial is held against a search on this machine, if that is small enough."""
    if states == job.states:
        return True
    if states > MOST_STATES_COUNTED_AGAIN:
        return not job.exhaustive and states < job.states
    method = ["--exhaustive"] if job.exhaustive else []
    again = local.check(local.family_file(job.family), job.defines, *method, "--workers", "1",
                        "--max-states", str(MOST_STATES_COUNTED_AGAIN)).result
    return bool((again["verdict"], again["states"]) == (job.verdict, states))


def faults_of(done: Finished) -> Iterator[str]:
    job, result = done.job, done.result
    if result["verdict"] != job.verdict:
        yield f"is {result['verdict']} ({result['reason'] or result['violation']}), not {job.verdict}"
    elif job.exact and result["method"] in WHOLE_METHODS and not count_is_right(job, result["states"]):
        yield f"has {result['states']} states, not {job.states}"
    elif job.max_states and result["states"] < job.max_states:
        yield f"stopped short of its limit: {result['reason']}"
    elif job.verdict == "violation" and not replays(done.trace):
        yield "has a trace that does not replay"
    if result["reused_from"] is not None:
        yield "was not searched, but reused"


def wrong_answers(finished: list[Finished], earlier: dict[str, Json]) -> list[str]:
    """`earlier` holds results of another run, by Job.name. Equal variants must agree across both."""
    wrong = []
    first = dict(earlier)
    for done in finished:
        faults = list(faults_of(done))
        if done.result["verdict"] != "incomplete":
            twin = first.setdefault(done.job.name, done.result)
            if local.answer(twin) != local.answer(done.result):
                faults.append(f"gives {local.answer(done.result)}, but its twin {local.answer(twin)}")
        wrong += [f"job {done.result['job']}, {done.job.name}, {fault}" for fault in faults]
    return wrong
