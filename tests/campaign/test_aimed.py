"""Campaigns that strike only workers. Nothing excuses a slow API in them, so they need a quiet machine."""
from .deck import chosen_kinds
from .machines import can_isolate
from .test_campaign import campaign

BARE_LOAD = "--large-users 0 --small-users 0 --long-users 0 --hogs 0 --workers 3 --unequal".split()


def one_of_each(folder, kinds, *flags):
    count = len(chosen_kinds(kinds, isolated=can_isolate()))
    evidence = campaign(folder, *BARE_LOAD, "--kinds", kinds, "--faults", count, *flags)
    assert len({fault["kind"] for fault in evidence.records["fault"]}) == count
    return evidence


def test_proofs_are_struck_in_their_last_stretch(tmp_path):
    evidence = one_of_each(tmp_path, "^last stretch:", "--long-users", 1,
                           "--at-once", 1, "--moment-s", 60, "--port", 29570)
    assert any(fault["moment"] == "last stretch" for fault in evidence.records["fault"])


def test_cells_are_struck_in_a_recovery_and_as_they_end(tmp_path):
    evidence = one_of_each(tmp_path, "^cells:|^last stretch: kill", "--cell-users", 1,
                           "--at-once", 1, "--moment-s", 60, "--port", 20200)
    assert {"amid a proof", "last stretch"} <= {fault["moment"] for fault in evidence.records["fault"]}


def test_violations_are_struck_in_their_walk_back(tmp_path):
    evidence = one_of_each(tmp_path, "^walk back:", "--walk-users", 1,
                           "--at-once", 1, "--moment-s", 60, "--port", 29590)
    assert any(fault["moment"] == "trace walk" for fault in evidence.records["fault"])


def test_a_changing_fleet_keeps_revocations_and_limits_on_time(tmp_path):
    evidence = one_of_each(tmp_path, "^(change|rack):", "--hurried-users", 1, "--moment-s", 600,
                           "--workers", 4, "--port", 29620)
    assert evidence.last_voiders, "the revocation voided nothing"
    assert any(map(evidence.was_out_of_time, evidence.results.values()))
