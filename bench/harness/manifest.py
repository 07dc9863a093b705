"""The jobs of a benchmark's manifest. Each stands on one line, under a comment that may give its size."""

import json
import re
from pathlib import Path

from harness.plan import Job

ENTRY = re.compile(r"^(?: +// (.*)\n)? +(\{\"file\".*\}),?$", re.MULTILINE)


def number_before(unit: str, comment: str) -> float:
    found = re.search(rf"([\d,.]+) {unit}\b", comment)
    return float(found[1].replace(",", "")) if found else 0


def number_after(word: str, comment: str) -> int:
    found = re.search(rf"\b{word} (\d+)", comment)
    return int(found[1]) if found else 0


def read_manifest(path: Path) -> list[Job]:
    jobs = []
    for comment, line in ENTRY.findall(path.read_text()):
        entry = json.loads(line)
        verdict, _, kind = entry.get("expect", "safe").partition(" ")
        jobs.append(Job(Path(entry["file"]).stem, entry["params"], verdict,
                        int(number_before("states", comment)), exact=False,
                        seconds=number_before("s on one thread", comment), kind=kind,
                        sweep=number_after("sweep", comment), rehearsal=number_after("rehearsal", comment)))
    return jobs
