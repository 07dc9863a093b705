"""What `check` says about settings."""
import pytest
from cli_support import LITMUS, one_line, run


@pytest.mark.parametrize("name, defines, reason", [
    ("notice-passes-atomic", [], "with atomics = any, later requests can pass it"),
    ("early-notice", ["-Dfabric.transport=srd", "-Dfabric.rnr=wait"], "with notice = early"),
])
def test_an_early_load_is_blamed_on_its_own_setting(name, defines, reason):
    text = one_line(run("check", LITMUS / f"{name}.ring", *defines, status=1).stdout)
    assert f"was not yet visible: {reason}" in text


@pytest.mark.parametrize("name, sentence", [
    ("read-returns-early", "returned a word before it had read them all"),
    ("relaxed-results-swap", "with placement = any, results keep no order"),
    ("result-lands-then-error", "returned its result after its end had gone into error"),
    ("closed-end-still-succeeds", "was acknowledged after its end had gone into error"),
    ("srd-request-arrives-late-and-succeeds", "was acknowledged after its end had gone into error"),
    ("srd-repeat-reads-source-again", "read its source again after that had changed"),
    ("write-beats-remote-revoke", "was accepted with a key that an earlier send revokes"),
    ("write-passes-notice", "took effect before an earlier notice could be received"),
])
def test_a_summary_names_the_order_that_did_not_hold(name, sentence):
    assert sentence in one_line(run("check", LITMUS / f"{name}.ring", status=1).stdout)


@pytest.mark.parametrize("failure", ["-DBY=1", "-DBY=2"])
def test_a_summary_names_a_result_that_landed_before_its_request_failed(failure):
    done = run("check", LITMUS / "result-lands-then-error.ring", failure, status=1)
    assert "failed after its result had reached memory" in one_line(done.stdout)


@pytest.mark.parametrize("setting", ["receives", "completions"])
def test_a_define_cannot_name_a_queue(setting):
    done = run("check", LITMUS / "shared-pool-runs-dry.ring", f"-Dfabric.{setting}=0", status=2)
    assert f"unknown setting 'fabric.{setting}'" in done.stderr
