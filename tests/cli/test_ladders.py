"""`check --grow`, and `grow` in a manifest."""
import json

import pytest
from cli_support import ROOT, one_line, run, run_json

RING = ROOT / "tests/cli/narrow-tail.ring"
TIED = [RING, "-DMESSAGES=SLOTS+1"]


def test_it_climbs_to_the_first_violation_and_names_only_the_sizes_that_it_proved():
    results = run_json("check", *TIED, "--grow", "SLOTS=3..512", status=1)
    assert [(each["params"]["SLOTS"], each["params"]["MESSAGES"], each["verdict"]) for each in results] == [
        *[(size, size + 1, "safe") for size in (3, 4, 6, 7, 8)], (12, 13, "violation")]
    text = one_line(run("check", *TIED, "--grow", "SLOTS=7..512", status=1).stdout)
    assert "asked for SLOTS=512; proved for SLOTS=7 and 8; a violation with SLOTS=12" in text
    assert "1 variant: 0 as expected, 1 unexpected" in text


@pytest.mark.parametrize("sizes, status", [("8..11", 0), ("16..17", 3), ("4..5", 3), ("17..18", 2)])
def test_it_passes_only_if_the_size_that_was_asked_for_is_proved(sizes, status):
    run("check", RING, "--grow", f"SLOTS={sizes}", status=status)


def test_each_combination_is_one_case_of_a_report(tmp_path):
    job = {"file": str(RING), "grow": {"SLOTS": {"from": 1, "to": 2}},
           "params": {"MESSAGES": [2, "3 * SLOTS"]}}
    (tmp_path / "m.json").write_text(json.dumps({"jobs": [job]}))
    junit = run("check", tmp_path / "m.json", "--junit", "-", status=0).stdout
    assert junit.count("<testcase") == junit.count("proved for SLOTS=1 and 2") == 2


@pytest.mark.parametrize("arguments, error", [
    (["--grow=SLOTS=4..1"], "not a rising range"),
    (["--grow=SLOTS=1..4", "-DSLOTS=2"], "both grow and be set"),
    (["--grow=SLOTS=1..4", "-DMESSAGES=SLOTS/0"], "must give a whole number"),
    (["--grow=SLOT=1..4"], "unknown parameter")])
def test_a_bad_ladder_is_refused(arguments, error):
    done = run("check", RING, *arguments, status=2)
    assert error in one_line(done.stdout + done.stderr)


def test_a_tie_may_name_another_and_hold_commas(tmp_path):
    (tmp_path / "a.ring").write_text("param WINDOW = 1;" + RING.read_text())
    ladder = ["check", tmp_path / "a.ring", "--grow=SLOTS=1..3", "-DMESSAGES=WINDOW+1"]
    results = run_json(*ladder, "-DWINDOW=min(SLOTS,2),SLOTS", status=0)
    assert [each["params"]["MESSAGES"] for each in results] == [2, 3, 3, 2, 3, 4]
    assert "tied to itself" in run(*ladder, "-DWINDOW=MESSAGES+SLOTS", status=2).stderr
    assert "with SLOTS=2, WINDOW=" in run(*ladder, "-DWINDOW=6/(2-SLOTS)", status=2).stderr
