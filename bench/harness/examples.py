"""The `// expect` lines of a variant's file."""

import re
from dataclasses import dataclass
from pathlib import Path

from harness import local

EXPECT = re.compile(r"^// expect(?: with ([^:]+))?: (safe|violation)(?: (\S+))?$", re.MULTILINE)


@dataclass
class Expectation:
    defines: dict[str, str]
    verdict: str
    kinds: list[str]  # Any one of them may be reported. Empty if the line names none.


def expectations(file: Path) -> list[Expectation]:
    return [Expectation(local.parse_defines(defines.split()), verdict, re.findall(r"\w+", kinds))
            for defines, verdict, kinds in EXPECT.findall(file.read_text())]
