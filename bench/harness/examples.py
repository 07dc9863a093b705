"""The `// expect` lines of a variant's file, as `ringcheck test` reads them."""

import itertools
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness import local


@dataclass
class Expectation:
    defines: dict[str, str]
    verdict: str
    kinds: list[str]  # Any one of them may be reported. Empty if the line names none.


def expectations_by_line(file: Path) -> list[list[Expectation]]:
    """A line that sweeps has one for each combination of its values."""
    if "// expect" not in file.read_text():
        return []
    manifest = subprocess.check_output([local.RINGCHECK, "test", "--manifest", str(file)])
    lines = []
    for job in json.loads(manifest)["jobs"]:
        verdict, *kinds = job["expect"].replace("|", " ").split()
        lines.append([Expectation(dict(zip(job["params"], values)), verdict, kinds)
                      for values in itertools.product(*job["params"].values())])
    return lines


def expectations(file: Path) -> list[Expectation]:
    return [case for line in expectations_by_line(file) for case in line]
