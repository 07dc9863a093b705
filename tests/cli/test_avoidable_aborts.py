"""An `abort` makes the search take every step only where it must, and a job with no verdict then says so."""
import pytest
from cli_support import ROOT, run_json

LITMUS = ROOT / "tests/litmus"


@pytest.mark.parametrize("define", ["fabric.cpu=tso", "fabric.cpu=arm", "MESSAGES=any"])
def test_threads_that_spin_beside_an_abort_keep_their_eager_steps(define):
    [result] = run_json("check", LITMUS / "abort-beside-a-busy-consumer.ring", "-DSPINS=true", "-D", define,
                        "--workers", 1, status=0)
    assert "eager-steps" not in [off["name"] for off in result["reductions_off"]]


def test_a_search_of_every_fair_run_that_is_too_large_names_fair_abort():
    [result] = run_json("check", LITMUS / "stuck-beside-a-watchdog-that-needs-room.ring", "-DDEPTH=2",
                        "--max-states", 20, "--workers", 1, status=3)
    assert "`fair abort`" in result["reason"]
