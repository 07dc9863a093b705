"""What `check` says about a variant's own assumptions."""
import pytest
from cli_support import LITMUS, one_line, run, run_json


def check(tmp_path, body, status):
    (tmp_path / "a.ring").write_text(f"fabric {{ }} host h {{ }}\nprocess p on h {{\n{body}\n}}")
    return one_line(run("check", "a.ring", status=status, cwd=tmp_path).stdout)


def test_a_safe_rests_on_an_assumption_that_cut_a_run(tmp_path):
    text = check(tmp_path, "var x: 0..3 = any(0, 3);\nassume(x < 2);\nassert(x != 3);", status=0)
    assert "! The verdict rests on `assume`, which cut some runs short at a.ring:4." in text
    assert "`assume(x < 2)` at a.ring:4" in text and "abort" not in text


def test_an_assumption_that_cut_nothing_is_listed_but_is_no_caveat(tmp_path):
    text = check(tmp_path, "var x: 0..3 = any(0, 3);\nassume(x * x != 2);", status=0)
    assert "`assume(x * x != 2)` at a.ring:4" in text and "rests on" not in text


@pytest.mark.parametrize("body", ["assume(false);", "loop { assume(false); }"])
def test_an_assumption_that_cuts_every_run_is_no_pass(tmp_path, body):
    text = check(tmp_path, body, status=3)
    assert "`assume` cut every run, at a.ring:3." in text and "`assume` never held at a.ring:3." in text


def test_a_result_says_what_each_assumption_did():
    [result] = run_json("check", LITMUS / "assume-cuts-a-run-that-would-hang.ring", status=0)
    assert result["coverage"]["assumed"] == [
        {"file": "assume-cuts-a-run-that-would-hang.ring", "line": 16, "held": True, "cut": True}]
    assert not result["aborts_reached"]


def test_a_large_hang_under_an_assumption_replays(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host h { mem never: bool; mem beat[3]: mod 12; }
        process p on h { await (never); }
        service heart[i in 3] on h { loop { var by: 0..2 = any(0, 2); assume(by != 2); beat[i] += by; } }""")
    assert "violation (stuck)" in run("check", "a.ring", "--trace-out", "t", status=1, cwd=tmp_path).stdout
    run("replay", "t", status=1, cwd=tmp_path)
