"""How many states each variant of a night has: the table that bench/calibrate writes and bench/night reads.

Once a ring has been round a few times, each further message adds the same states again. So from then on, the
count is a polynomial in MESSAGES. A shape is measured at MESSAGES = 1, 2, ... until one count is exactly what
those before it predict. All later counts are then known without running them.
"""

import dataclasses
import json
from dataclasses import dataclass, field
from math import comb
from pathlib import Path

from harness import local

TABLE = local.BENCH / "calibration.json"
FORMAT_VERSION = 1


@dataclass
class Shape:
    """A correct design with all its parameters but MESSAGES."""

    family: str
    defines: local.Defines
    counts: list[int] = field(default_factory=list)  # At MESSAGES = 1, 2, ...
    exact: bool = False  # The last count was predicted by those before it.

    @property
    def degree(self) -> int:
        """A ring adds its position. A further client adds that, and how far its copy of the head lags."""
        return int(self.defines.get("RINGS", 1)) + 2 * (int(self.defines.get("CLIENTS", 1)) - 1)

    def states(self, messages: int) -> int:
        """Measured, or else on the polynomial through the last counts, by Newton's forward differences."""
        if messages <= len(self.counts):
            return self.counts[messages - 1]
        row = self.counts[-self.degree - 1:]
        offset = messages - (len(self.counts) - len(row) + 1)
        total = 0
        for order in range(len(row)):
            total += comb(offset, order) * row[0]
            row = [after - before for before, after in zip(row, row[1:])]
        return total

    def record(self, count: int) -> None:
        """Adds the count for the next number of messages."""
        self.exact = len(self.counts) > self.degree and count == self.states(len(self.counts) + 1)
        self.counts.append(count)


@dataclass
class Bug:
    """A broken variant, and the states that it takes to find its violation."""

    family: str
    defines: dict[str, str]
    states: int


@dataclass
class Table:
    build: str  # What `ringcheck --version` printed. Under another build the counts are only estimates.
    shapes: list[Shape]
    bugs: list[Bug]

    def write(self, path: Path) -> None:
        def lines(rows: list[Shape] | list[Bug]) -> str:
            return ",\n".join("  " + json.dumps(dataclasses.asdict(row)) for row in rows)

        path.write_text(f'{{"format": {FORMAT_VERSION}, "build": {json.dumps(self.build)},\n'
                        f' "shapes": [\n{lines(self.shapes)}],\n "bugs": [\n{lines(self.bugs)}]}}\n')


def read_table(path: Path) -> Table:
    saved = json.loads(path.read_text())
    if saved["format"] != FORMAT_VERSION:
        raise SystemExit(f"{path} has another format: run bench/calibrate")
    return Table(saved["build"], [Shape(**row) for row in saved["shapes"]],
                 [Bug(**row) for row in saved["bugs"]])
