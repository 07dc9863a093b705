"""A small campaign on real processes."""
import re
import subprocess

from . import ROOT
from .deck import chosen_kinds
from .evidence import Evidence
from .history import read_history
from .machines import can_isolate, can_make_real_disks
from .store_faults import STORE_KINDS

FAULTS = 24
SMALL_KINDS = "^(?!store:|fleet:|last stretch:)"
BARE_LOAD = "--large-users 0 --small-users 0 --long-users 0 --hogs 0 --workers 3 --unequal".split()


def campaign(folder, *flags, may_break=()):
    """Its evidence, if it broke no check but those."""
    load = "--gap-s 0 --scale 0.3 --workers 4 --large-users 2 --small-users 1"
    load += " --wide-users 0 --calm-s 0 --prompt-s 20"  # Beside other tests. See test_time.py.
    load += " --hand-over-users 0 --ladder-users 0 --walk-users 0 --hurried-users 0"
    words = [*load.split(), *map(str, flags), *([] if can_isolate() else ["--loopback"])]
    done = subprocess.run([ROOT / "scripts" / "campaign", "run", "--dir", folder, *words],
                          capture_output=True, text=True)
    broken = set(re.findall(r"^BROKEN (\w+)", done.stdout, re.MULTILINE))
    assert done.returncode == bool(broken) and broken <= set(may_break), done.stdout + done.stderr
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


def one_of_each(folder, kinds, *flags):
    count = len(chosen_kinds(kinds, isolated=can_isolate()))
    evidence = campaign(folder, *BARE_LOAD, "--kinds", kinds, "--faults", count, *flags)
    assert len({fault["kind"] for fault in evidence.records["fault"]}) == count
    return evidence


def test_proofs_are_struck_in_their_last_stretch(tmp_path):
    evidence = one_of_each(tmp_path, "^last stretch:", "--long-users", 1,
                           "--at-once", 1, "--moment-s", 60, "--port", 29570)
    assert any(fault["moment"] == "last stretch" for fault in evidence.records["fault"])


def test_violations_are_struck_in_their_walk_back(tmp_path):
    evidence = one_of_each(tmp_path, "^walk back:", "--walk-users", 1,
                           "--at-once", 1, "--moment-s", 60, "--port", 29590)
    assert any(fault["moment"] == "trace walk" for fault in evidence.records["fault"])


def test_a_changing_fleet_keeps_revocations_and_limits_on_time(tmp_path):
    evidence = one_of_each(tmp_path, "^(change|rack):", "--hurried-users", 1, "--moment-s", 600,
                           "--workers", 4, "--port", 29620)
    assert evidence.last_voiders, "the revocation voided nothing"
    assert any(map(evidence.was_out_of_time, evidence.results.values()))
