"""The fault campaign: load that records a history, faults on real processes, and a checker of the history."""
import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RINGCHECK = str(Path(os.environ.get("RINGCHECK", ROOT / "build" / "ringcheck")).resolve())
COORDINATORS = (0, 1, 2)
