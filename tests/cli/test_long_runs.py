"""`check` ends on variants that run for long without a step, or without a delivery."""
import json
from pathlib import Path

import pytest
from cli_support import run, run_json

ENGINES = pytest.mark.parametrize("engine", [[], ["--reference"]], ids=["fast", "reference"])

NESTED = """param OUTER = 0;
param INNER = 0;
fabric { cpu = sc; }
host h { mem x: bool; }
process p on h {
  x = 1;
  for (i in 1..OUTER) { for (j in 1..INNER) { } }
}
"""

COUNTING = """fabric { cpu = sc; }
host h { mem x: 0..90000; }
process p on h { for (i in 1..90000) { x = i; } }
"""

WIDE_ANY = """fabric { }
host h { mem x: bool; }
process p on h { x = any(x, 0x100000000); }
"""

UNDECIDED = """fabric { cpu = sc; }
host h { mem wide[400]: 0..0x100000000; mem x: mod 1000000000; }
service s on h { loop { x += 1; } }
process p on h { await (wide[0] == 1 && x == 1); }
"""

# One choice leads to a search that is undecided, and the other to a dead end.
UNDECIDED_AND_STUCK = """param RUNS = 1;
fabric { cpu = sc; }
host h { mem wide[400]: 0..0x100000000; mem x: mod 1000000000; mem way: 0..2; }
service s on h { await (way == RUNS); loop { x += 1; } }
process p on h { way = any(1, 2); await (wide[0] == 1); }
"""


def check(tmp_path, text, *options, status):
    (tmp_path / "long.ring").write_text(text)
    return run_json("check", tmp_path / "long.ring", *options, status=status)[0]


@ENGINES
def test_nested_loops_past_the_limit_are_incomplete(tmp_path, engine):
    result = check(tmp_path, NESTED, "-DOUTER=99999", "-DINNER=99999", *engine, status=3)
    assert result["verdict"] == "incomplete"
    assert "line 7" in result["reason"] and "20,000,000 rounds" in result["reason"]


def test_the_limit_counts_the_rounds_of_all_loops(tmp_path):
    check(tmp_path, NESTED, "-DOUTER=1999", "-DINNER=9999", status=0)
    check(tmp_path, NESTED, "-DOUTER=2000", "-DINNER=9999", status=3)


@ENGINES
def test_a_loop_around_a_short_one_is_endless_only_if_it_is(tmp_path, engine):
    check(tmp_path, NESTED, "-DOUTER=100000", "-DINNER=4", *engine, status=0)
    result = check(tmp_path, NESTED.replace("for (i in 1..OUTER)", "loop"), "-DINNER=4", *engine, status=1)
    assert result["violation"]["kind"] == "endless"


def test_loops_past_the_limit_before_any_step_are_refused(tmp_path):
    (tmp_path / "long.ring").write_text(NESTED.replace("x = 1;", ""))
    refused = run("check", tmp_path / "long.ring", "-DOUTER=99999", "-DINNER=99999", status=2)
    assert "20,000,000 rounds" in refused.stderr


def test_a_long_way_to_progress_is_not_searched_again_from_each_state(tmp_path):
    assert check(tmp_path, COUNTING, "--workers", 1, status=0)["states"] == 90001


@ENGINES
def test_an_any_with_too_many_values_is_incomplete(tmp_path, engine):
    result = check(tmp_path, WIDE_ANY, *engine, status=3)
    assert "`any`" in result["reason"] and "more than" in result["reason"]


def test_an_undecided_search_for_progress_is_not_repeated(tmp_path):
    result = check(tmp_path, UNDECIDED, "--workers", 1, "--max-depth", 2000, status=3)
    assert result["verdict"] == "incomplete" and result["depth"] == 2000


@pytest.mark.parametrize("runs", [1, 2])
def test_an_undecided_search_does_not_hide_a_dead_end(tmp_path, runs):
    result = check(tmp_path, UNDECIDED_AND_STUCK, f"-DRUNS={runs}", "--workers", 1, "--max-depth", 9,
                   status=1)
    assert result["violation"]["kind"] == "stuck"


@pytest.mark.parametrize("engine", [[], ["--reference", "--max-states", 100000]], ids=["fast", "reference"])
def test_a_violation_beyond_an_undecided_search_is_reported(engine):
    file = Path(__file__).with_name("bug-beside-a-long-counter.ring")
    result = run_json("check", file, *engine, status=1)[0]
    assert (result["verdict"], result["reason"]) == ("violation", None)
    assert (result["violation"]["kind"], result["violation"]["minimal"]) == ("corrupt", False)


BROKEN_BEFORE_A_LONG_STEP = """fabric { } host h { mem x: 0..3; mem go: bool; }
process p on h { x = 1; await (go); }
process q on h {
  var v: mod 9;
  await (x == 1);
  x = 3;
  mfence;
  x = 0;
  mfence;
  for (i in 1..90000) { for (j in 1..90000) { v = v * 2 + j; } }
  x = v % 4;
}
invariant h.x != 3;
"""


@ENGINES
def test_a_step_past_a_limit_hides_no_violation_of_a_state(tmp_path, engine):
    violation = check(tmp_path, BROKEN_BEFORE_A_LONG_STEP, *engine, status=1)["violation"]
    assert violation["kind"] == "invariant" and violation["minimal"]


LONG_RUN = """param ROUNDS = 4000;
fabric { loss = 1; }
host tx { }
host rx { mem slot[64]: bool; }
qp link: tx <-> rx { placement = word; depth = 8; unplaced = 9; }
qp probe: tx <-> rx { }
process producer on tx {
  write(probe, rx.slot[0], true);
  if (poll(probe) != OK) {
    for (n in 1..ROUNDS) {
      write(link, rx.slot[0], {true for w in 0..63}, signaled = false);
      write(link, rx.slot[0], {true for w in 0..63}, signaled = false);
      write(link, rx.slot[0], {true for w in 0..63});
      poll(link);
    }
    assert(false, "the end");
  }
}
"""


def test_a_run_of_millions_of_literal_steps_has_a_small_trace_that_replays(tmp_path, browser):
    trace = tmp_path / "long.trace"
    result = check(tmp_path, LONG_RUN, "--exhaustive", "--workers=1", "--trace-out", trace, status=1)
    assert result["depth"] > 4000
    assert trace.stat().st_size < 8 << 20 and json.loads(trace.read_text())["packed"]
    shown = " ".join(run("replay", trace, "--html", tmp_path / "long.html", status=1).stdout.split())
    assert f"depth {result['depth']}" in shown and "times out on probe" in shown and "the end" in shown
    browser.get((tmp_path / "long.html").as_uri())
    page = browser.execute_script("return document.body.innerText")
    assert "assertion: the end" in page and "initial state" not in page and browser.get_log("browser") == []
    assert "cannot be tried on another variant" in run("replay", trace, "-DROUNDS=2", status=2).stderr
