"""An `abort` is a violation unless a line permits it. A violation names that line, and a `safe` tells it."""
import re

import pytest
from cli_support import one_line, run, run_json

FAILOVER = """param PATH = 1; fabric { link_failures = 2; } host a { } host b { }
    qp q[i in 2]: a <-> b { path = i * PATH; }
    process sender[2] on a { }
    process failing_over on a {
      for (i in 0..1) { send(q[i], 0); if (poll(q[i]) == OK) { return; } }
      abort;
    }
"""


@pytest.fixture
def check(tmp_path):
    def check(text, *options, status):
        (tmp_path / "a.ring").write_text(text)
        return run_json("check", tmp_path / "a.ring", "--workers=1", *options, status=status)[0]
    return check


@pytest.mark.parametrize("engine", [[], ["--reference"], ["--literal"]])
def test_the_line_that_a_violation_names_mends_it_and_no_broken_twin(check, engine):
    message = check(FAILOVER, *engine, status=1)["violation"]["message"]
    assert "failing_over aborts after 2 link failures" in message
    [line] = re.findall("`(may_abort .*)`", message)
    assert check(FAILOVER + line, *engine, status=0)["aborts_reached"]
    broken = check(FAILOVER + line, "-DPATH=0", *engine, status=1)
    assert "after 1 link failure" in broken["violation"]["message"]


@pytest.mark.parametrize("line, status", [
    ("may_abort faults > 1;", 0), ("may_abort loss > 0;", 1), ("may_abort link_failures > 2;", 1),
    ("may_abort link_failures > 1 in sender;", 1),
    ("may_abort link_failures > 1 in sender[1], failing_over;", 0),
    ("may_abort loss > 0; may_abort link_failures > PATH;", 0)])
def test_a_line_permits_only_its_own_threads_and_faults(check, line, status):
    check(FAILOVER + line, status=status)


def test_faults_of_another_kind_permit_nothing(check):
    result = check(FAILOVER + "may_abort link_failures > 1;", "-Dfabric.loss=1", status=1)
    assert "`may_abort loss >= 1 && link_failures >= 1 in failing_over;`" in result["violation"]["message"]


def test_no_line_is_advised_for_an_abort_that_needs_no_fault(check):
    result = check("fabric { loss = 1; } host a { } process p on a { abort; }", status=1)
    assert result["violation"]["message"] == "p aborts, though no fault has fired"


@pytest.mark.parametrize("line, options, claims", [
    ("may_abort link_failures > 1;", [], ["Survives 1 link failure.", "May give up after 2 link failures."]),
    ("may_abort link_failures > 1;", ["-Dfabric.link_failures=1"],
     ["Survives 1 link failure.", "Never gives up."]),
    ("may_abort faults > 0 in failing_over;", [], ["failing_over may give up after 1 link failure."]),
    ("may_abort faults > 1;", ["-Dfabric.loss=1"],
     ["Survives 1 loss, or 1 link failure.",
      "May give up after 1 loss and 1 link failure, or 2 link failures."])])
def test_a_safe_tells_what_was_claimed(check, tmp_path, line, options, claims):
    assert check(FAILOVER + line, *options, status=0)["claims"] == claims
    text = run("check", tmp_path / "a.ring", *options, status=0).stdout
    assert "Claimed: " + " ".join(claims) in one_line(text)


def test_no_fault_is_survived_that_never_fired(check):
    line = "may_abort faults > 1;"
    assert check(FAILOVER + line, "-Dfabric.reliable=true", status=0)["claims"] == [
        "May give up after 2 link failures."]
    cutting = "service picky on a { var n: 0..1 = any(0, 1); assume(n == 0); }"
    assert check(FAILOVER + cutting + line, status=0)["claims"][0] == (
        "Survives 1 link failure, in the runs that no `assume` cuts.")


def test_the_setting_that_went_names_what_to_write(tmp_path):
    (tmp_path / "a.ring").write_text(FAILOVER)
    assert "may_abort" in run("check", tmp_path / "a.ring", "-Dfabric.failover=false", status=2).stderr


def test_a_line_that_the_budget_cannot_meet_costs_no_states(check):
    with_line = check(FAILOVER + "may_abort faults > 1;", "-Dfabric.link_failures=1", status=0)
    asserting = check(FAILOVER.replace("abort;", "assert(false);"), "-Dfabric.link_failures=1", status=0)
    assert with_line["states"] == asserting["states"] and asserting["claims"] == []
