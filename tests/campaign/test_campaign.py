"""A small campaign on real processes."""
import subprocess

from . import ROOT
from .evidence import Evidence
from .history import read_history
from .machines import can_isolate, can_make_real_disks
from .store_faults import STORE_KINDS

FAULTS = 24
SMALL_KINDS = "^(?!store:|fleet:|last stretch:)"


def campaign(folder, *flags):
    """Its evidence, if it broke no check."""
    load = "--gap-s 0 --scale 0.3 --workers 4 --large-users 2 --small-users 1"
    load += " --wide-users 0 --calm-s 0 --prompt-s 20"  # Beside other tests. See test_time.py.
    load += " --hand-over-users 0 --ladder-users 0 --walk-users 0 --hurried-users 0 --cell-users 0"
    load += " --induced-users 0 --hunt-users 0"
    words = [*load.split(), *map(str, flags), *([] if can_isolate() else ["--loopback"])]
    done = subprocess.run([ROOT / "scripts" / "campaign", "run", "--dir", folder, *words],
                          capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return Evidence(read_history(folder / "history.jsonl"))


def test_the_store_survives_its_operator(tmp_path):
    real_disks = can_isolate() and can_make_real_disks()
    kinds = {kind.name for kind in STORE_KINDS if real_disks or not kind.needs_real_disks}
    evidence = campaign(tmp_path, "--faults", len(kinds), "--at-once", 1, "--kinds", "^store:",
                        "--port", 29550,  # Beside the other campaign, if both are on loopback.
                        *["--real-disks"] * real_disks)
    assert {fault["kind"] for fault in evidence.records["fault"]} == kinds


def test_a_small_campaign_breaks_no_promise(tmp_path):
    evidence = campaign(tmp_path, "--faults", FAULTS, "--at-once", 3, "--ladder-users", 1,
                        "--kinds", SMALL_KINDS, "--edition", 2)
    assert len(evidence.records["fault"]) == FAULTS
    assert {"safe", "violation"} <= {job["verdict"] for job in evidence.results.values()}
    assert any(view["losses"] for view in evidence.records["view"]), "no fault reached a search"
