"""What the kernel tells of running processes."""

import contextlib
from pathlib import Path


def children(pid: int) -> list[int]:
    """Those of all its threads. Threads may end meanwhile, and so may the process."""
    found: list[int] = []
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                found += map(int, (task / "children").read_text().split())
    return found
