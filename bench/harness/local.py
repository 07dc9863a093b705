"""Running the ringcheck binary on this machine, and summing up repeated runs."""

import json
import os
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Mapping, Sequence

BENCH = Path(__file__).resolve().parents[1]
EXAMPLES = BENCH.parent / "examples"
RINGCHECK = os.environ.get("RINGCHECK", str(BENCH.parent / "build" / "ringcheck"))

Json = dict[str, Any]
Defines = Mapping[str, int | str]


@dataclass
class Run:
    seconds: float  # From the start of the process to its exit.
    result: Json


def flags(defines: Defines) -> list[str]:
    return [f"-D{name}={value}" for name, value in defines.items()]


def describe(defines: Defines) -> str:
    return " ".join(f"{name}={value}" for name, value in defines.items())


def parse_defines(pairs: Sequence[str]) -> dict[str, str]:
    return dict(pair.split("=") for pair in pairs)


def version() -> str:
    return subprocess.run([RINGCHECK, "--version"], check=True, capture_output=True, text=True).stdout.strip()


def check(file: Path, defines: Defines, *options: str) -> Run:
    command = [RINGCHECK, "check", str(file), "--json", *flags(defines), *options]
    start = time.monotonic()
    done = subprocess.run(command, capture_output=True, text=True)
    seconds = time.monotonic() - start
    if done.returncode not in (0, 1, 3):
        sys.exit(f"{' '.join(command)} exited with {done.returncode}:\n{done.stderr}")
    return Run(seconds, json.loads(done.stdout))


def answer(result: Json) -> tuple[str, int, str]:
    """What must be the same in every run of one variant."""
    return result["verdict"], result["states"], result["digest"]


def require_one_answer(runs: Sequence[Run], verdict: str) -> None:
    answers = {answer(run.result) for run in runs}
    if len(answers) != 1 or runs[0].result["verdict"] != verdict:
        sys.exit(f"wrong answer: every run should give the same {verdict}, but they gave {sorted(answers)}")


def spread(seconds: Sequence[float]) -> str:
    return f"median {statistics.median(seconds):.2f} s of {', '.join(f'{s:.2f}' for s in seconds)}"
