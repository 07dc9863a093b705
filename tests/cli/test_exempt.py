"""Only an `exempt` lifts a duty. A hang names that line, and a `safe` tells it."""
import re

import pytest
from cli_support import LITMUS, run, run_json

LIVE = "fabric { } host h { mem work: bool; mem stop: bool; }" \
       "service live on h { loop { mfence; progress; } }"
OPERATOR = "%s operator on h { loop { choose { when (true) { stop = true; return; } when (true) { } } } }"
DEAD = "%s dead on h { loop { choose { when (work) { progress(lane); } when (stop) { return; } } } }"
EXEMPT = "exempt lane when h.stop;"

# Each of these passed while the duties were told from the code.
HIDDEN_HANGS = {
    "an argument closes a goal": LIVE + """
        fn run(credit: 0..1) { loop { mfence; if (credit == 1) { progress; } } }
        service lane on h { run(0); }""",
    "an argument keeps a process in its loop": LIVE + """
        service other on h { loop { mfence; progress(ring); } }
        fn run(n: 0..2) { while (n < 2) { await (work); progress(ring); } } process p on h { run(0); }""",
    "an argument keeps a standby from its stream": """fabric { crashes = 1; } host a crashes { } host b { }
        stream out: 1; fn stand_by(active: bool) { await (suspects(a)); if (active) { deliver(out, 1); } }
        process primary on a { deliver(out, 1); } service standby on b { stand_by(false); }""",
    "an empty range leaves an arm out": LIVE + """fn serve() { progress; }
        service lane on h { loop { choose { when (i in 0..-1: !work) { serve(); } when (stop) { } } } }""",
    "an empty range leaves out a goal with an index": LIVE + """service lane[r in 2] on h {
        loop { choose { when (i in 1..r: !work) { progress(ring[r]); } when (stop) { } } } }""",
    "an empty range leaves out a whole array of goals": LIVE + """service lane[r in 2] on h {
        loop { choose { when (i in 1..r: !work) { progress(ring[r][i]); } when (stop) { } } } }""",
    "the consumer is a process": LIVE + DEAD % "process" + OPERATOR % "service" + EXEMPT,
    "the operator is a process": LIVE + DEAD % "service" + OPERATOR % "process" + EXEMPT,
    "a process waits for the shutdown":
        LIVE + DEAD % "service" + OPERATOR % "service" + EXEMPT + "process waiter on h { await (stop); }",
    "the goal is shared": LIVE + DEAD % "service" + (DEAD % "service").replace("dead", "twin")
        + OPERATOR % "service" + EXEMPT,
    "a `recv` that may never come lets a service end": LIVE + EXEMPT + """qp q: h <-> h;
        service dead on h { loop { recv(q); if (stop) { return; } await (work); progress(lane); } }
        service operator on h {
          loop { choose { when (true) { stop = true; send(q, 0); return; } when (true) { } } }
        }"""}


@pytest.fixture
def check(tmp_path):
    def check(text, *options, status):
        (tmp_path / "a.ring").write_text(text)
        return run_json("check", tmp_path / "a.ring", "--workers=1", *options, status=status)[0]
    return check


@pytest.mark.parametrize("case", HIDDEN_HANGS)
def test_no_constant_or_shutdown_hides_a_hang(check, case):
    assert check(HIDDEN_HANGS[case], status=1)["violation"]["kind"] == "stuck"


def test_an_empty_range_owes_an_array_of_goals_only_if_no_other_arm_has_one(check):
    text = LIVE + """param N = 1; service lane on h { loop { choose {
        when (i in 1..N: !work) { progress(ring[i]); }
        when (i in N + 1..N: !work) { progress(ring[i]); } } } }"""
    check(text, status=0)
    check(text, "-DN=0", status=1)
    check(text + "exempt ring when N == 0;", "-DN=0", status=0)


def test_a_hang_after_a_crash_names_the_line_that_mends_it(check):
    text = """fabric { crashes = 1; } host a crashes { } host b { } stream out: 1;
        process primary on a { deliver(out, 1); } service busy on a { loop { mfence; progress; } }"""
    lines = []
    for _ in range(2):
        lines += re.findall("`(exempt .*?)`", check(text + " ".join(lines), status=1)["violation"]["message"])
    assert sorted(lines) == ["exempt goal busy when crashed(a);", "exempt stream out when crashed(a);"]
    assert check(text + " ".join(lines), status=0)["claims"] == [
        f"Does not owe {line.split(' when')[0][7:]} where the `exempt` at a.ring:2 holds." for line in lines]


@pytest.mark.parametrize("body, advice", [
    ("if (false) { progress; }", "Constants keep every run from it"),
    ("while (!stop) { progress; }", "such as a shutdown's")])
def test_a_goal_that_stops_names_its_line(check, body, advice):
    text = LIVE + OPERATOR % "service" + "service lane[2] on h { %s }" % body
    message = check(text, status=1)["violation"]["message"]
    assert advice in message and "`exempt goal lane[0] when CONDITION;`" in message


def test_a_hang_is_shown_ahead_of_the_shutdown(check):
    message = check(HIDDEN_HANGS["the operator is a process"], status=1)["violation"]["message"]
    assert "dead waits at" in message and "a.ring:1 does not hold yet" in message


def test_a_safe_tells_what_constants_exempt():
    [result] = run_json("check", LITMUS / "exempt-by-constants.ring", status=0)
    assert result["claims"] == ["Never owes goal lane[2], stream extra and process sleeper."]


def test_a_variant_that_exempts_all_is_refused(tmp_path):
    text = LIVE + "stream s: 1; process p on h { } exempt live; exempt s; exempt p;"
    (tmp_path / "a.ring").write_text(text)
    assert "nothing in this variant has to happen" in run("check", tmp_path / "a.ring", status=2).stderr


def test_a_length_of_any_goes_only_with_constants(check, tmp_path):
    text = (LITMUS / "progress-of-each-lane.ring").read_text()
    check(text + "exempt lane[1] when DIES;", "-DMESSAGES=any", "-DDIES=true", status=0)
    (tmp_path / "a.ring").write_text(text + "exempt lane[1] when h.asked[0];")
    assert "cannot be 'any'" in run("check", tmp_path / "a.ring", "-DMESSAGES=any", status=2).stderr


def test_a_goal_in_a_routine_that_nothing_calls_is_refused(tmp_path):
    (tmp_path / "a.ring").write_text(LIVE + "fn serve() { progress(lane); }")
    assert "nothing calls the routine" in run("check", tmp_path / "a.ring", status=2).stderr


@pytest.mark.parametrize("body, is_owed", [("", False), ("work = true;", True)])
def test_a_safe_tells_if_a_duty_is_exempt_in_every_state(check, body, is_owed):
    result = check(LIVE + "process p on h { %s } exempt p when !h.work;" % body, status=0)
    assert any("process p is owed" in caveat for caveat in result["caveats"]) != is_owed
