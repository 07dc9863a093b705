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


@pytest.mark.parametrize("setting", ["receives", "completions"])
def test_a_define_cannot_name_a_queue(setting):
    done = run("check", LITMUS / "shared-pool-runs-dry.ring", f"-Dfabric.{setting}=0", status=2)
    assert f"unknown setting 'fabric.{setting}'" in done.stderr
