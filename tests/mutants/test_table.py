"""Planting every bug takes too long for CI, but a bug that no longer applies should be mended at once."""

import subprocess
from pathlib import Path

PLANT_BUGS = Path(__file__).resolve().parents[2] / "scripts/plant-bugs"


def test_every_bug_still_applies():
    done = subprocess.run([PLANT_BUGS, "--list"], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "level-closed-early" in done.stdout.split()


def test_an_unknown_bug_is_an_error():
    done = subprocess.run([PLANT_BUGS, "no-such-bug"], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (2, "plant-bugs: no bug is called no-such-bug\n")
