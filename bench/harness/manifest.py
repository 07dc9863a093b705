"""The jobs of a benchmark's manifest.

Each stands on one line. A comment above it may give its states, its user, and whether it is in the eighth.
"""

import json
import os
import re
from dataclasses import dataclass
from pathlib import Path

from harness import local

ENTRY = re.compile(r"^(?: +// (.*)\n)? +(\{\"file\".*\}),?$", re.MULTILINE)


@dataclass
class Job:
    file: str  # From bench/.
    defines: local.Defines
    verdict: str
    kind: str = ""  # Of its violation, if that is stated. Any one of several, between bars, will do.
    states: int = 0  # As planned.
    user: str = "user00"
    trace: str | None = None
    in_eighth: bool = False

    @property
    def path(self) -> Path:
        return local.BENCH / self.file

    @property
    def family(self) -> str:
        return self.path.stem

    @property
    def name(self) -> str:
        return f"{self.family} {local.describe(self.defines)}" + (f", {self.trace}" if self.trace else "")


def read_manifest(path: Path) -> list[Job]:
    jobs = []
    for comment, line in ENTRY.findall(path.read_text()):
        entry = json.loads(line)
        verdict, _, kind = entry.get("expect", "safe").partition(" ")
        states, user = re.search(r"([\d,]+) states", comment), re.search(r"\buser\d+", comment)
        jobs.append(Job(os.path.relpath(path.resolve().parent / entry["file"], local.BENCH), entry["params"],
                        verdict, kind, int(states[1].replace(",", "")) if states else 0,
                        user[0] if user else Job.user, entry.get("trace"), "eighth" in comment))
    return jobs
