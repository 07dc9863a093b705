"""`check --without`, and what a result says of the reductions that were off."""

import pytest
from cli_support import ROOT, run, run_json

RING = ROOT / "examples/cursor-rewind.ring"
SRD = ROOT / "bench/coupled-night/srd-reorder.ring"


@pytest.mark.parametrize("name", ["dead-values", "pulled-steps", "following-steps", "deferred-polls"])
def test_a_switch_adds_states_and_is_named(name):
    [usual] = run_json("check", RING, "--exhaustive", status=0)
    [without] = run_json("check", RING, "--without", name, status=0)
    assert "reductions_off" not in usual and without["states"] > usual["states"]
    assert [off["name"] for off in without["reductions_off"]] == [name]


@pytest.mark.parametrize("name", ["eager-steps", "dead-values", "following-steps"])
def test_a_path_replays_under_the_switches_of_its_search(name):
    [result] = run_json("check", RING, "-DBUG=NO_SKIP", "--without", name, status=1)
    assert result["violation"]["minimal"]


def test_an_unknown_name_is_refused_with_the_known_ones():
    assert "dead-values" in run("check", RING, "--without", "pruning", status=2).stderr


def test_a_profile_and_a_search_at_its_limit_say_what_was_off():
    for option, status in (("--profile", 0), ("--max-states=500", 3)):
        output = run("check", SRD, "-DMESSAGES=2", option, status=status).stdout
        assert "pulled-steps, for lane[0] and lane[1]: it is `srd` or `ud`." in output
