"""Planting every bug takes too long for CI, but a bug that no longer applies should be mended at once."""

import subprocess
import tomllib
from pathlib import Path

from harness.examples import expectations

ROOT = Path(__file__).resolve().parents[2]
PLANT_BUGS = ROOT / "scripts/plant-bugs"


def test_every_bug_still_applies():
    done = subprocess.run([PLANT_BUGS, "--list"], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "level-closed-early" in done.stdout.split()


def test_the_seeds_reach_every_litmus_case():
    files = [*ROOT.glob("tests/litmus/*.ring"), *ROOT.glob("tests/field-bugs/*.ring")]
    cases = sum(len(expectations(file)) for file in files)
    tests = tomllib.loads((ROOT / "tests/mutants/tests.toml").read_text())["test"].values()
    assert 0 < cases <= min(test["seeds"] for test in tests if "--litmus" in test["flags"])


def test_an_unknown_bug_is_an_error():
    done = subprocess.run([PLANT_BUGS, "no-such-bug"], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (2, "plant-bugs: no bug is called no-such-bug\n")
