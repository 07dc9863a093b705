"""The kernel's account of machines, from lines that are a Unix time and the first line of /proc/stat."""

from collections import defaultdict
from pathlib import Path

# In the order of /proc/stat.
COLUMNS = "user", "user", "system", "idle", "waiting for the disk", "system", "system", "taken by the host"


def ticks_between(files: list[Path], start: float, end: float) -> dict[str, float]:
    ticks: dict[str, float] = defaultdict(float)
    for file in files:
        rows = [line.split() for line in file.read_text().splitlines()]
        inside = [row[2:] for row in rows if len(row) > len(COLUMNS) + 1 and start <= float(row[0]) <= end]
        for name, first, last in zip(COLUMNS, inside[0], inside[-1]) if inside else ():
            ticks[name] += int(last) - int(first)
    return ticks
