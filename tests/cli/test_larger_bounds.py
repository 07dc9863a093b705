"""What the extra search does to the caveats of a `safe` that names `depth`, or a bound that it states."""
import re

import pytest
from cli_support import LANES, LITMUS, ROOT, WEAK_SAFE, one_line, run, run_json

RACE = (ROOT / "tests/cli/stores-hide-a-race.ring").read_text().replace("{ }", "{ stores = 2; }")

# The sender waits for room at a depth of 1, and breaks at a depth of 2 alone.
ONE_BAD_DEPTH = """fabric { } host tx { } host rx { mem cell: 0..1; }
qp link: tx <-> rx { depth = 1; }
process p on tx {
  var posted: 0..3 = 0;
  while (posted < 3 && has_room(link)) { write(link, rx.cell, 1); posted = posted + 1; }
  assert(posted != 2);
}"""


def safe(*arguments):
    [result] = run_json("check", *arguments, status=0)
    return result


def bound_caveats(result):
    return [caveat for caveat in result["caveats"] if "bound" in caveat]


def variant(folder, text):
    (folder / "a.ring").write_text(text)
    return folder / "a.ring"


def race(folder, later_stores, outcome):
    """RACE with that many stores behind each flag, and another statement in place of its assertion."""
    text = re.sub(r"(\w)\[0\] = 1;", rf"for (i in 2..{later_stores}) {{ \1[0] = i % 2; }} \1[0] = 1;", RACE)
    return variant(folder, re.sub(r"assert\(.*\);", outcome, text))


@pytest.mark.parametrize("text, bound", [(RACE, "stores"),
                                         ((LITMUS / "room-test-hides-a-bound.ring").read_text(), "depth")])
def test_the_first_caveat_gives_the_option_that_shows_a_hidden_violation(tmp_path, text, bound):
    file = variant(tmp_path, text)
    result = safe(file)
    option = f"-D fabric.{bound}=8"
    assert result["caveats"][0] == f"A bound hides a violation (assertion). `{option}` shows it."
    assert bound_caveats(result) == result["caveats"][:1] and result["violation"] is None
    assert result["larger_bounds"] == [
        {"settings": {bound: 8}, "verdict": "violation", "kind": "assertion", "clears": False}]
    [shown] = run_json("check", file, *option.split(), status=1)
    assert shown["violation"]["kind"] == "assertion"


def test_a_hidden_hang_is_named(tmp_path):
    file = race(tmp_path, 1, "if (cpu_fetch_add(inside, 1) == 1) { await(inside == 0); }")
    assert "A bound hides a violation (stuck)." in safe(file)["caveats"][0]


def test_a_bound_that_hides_nothing_has_no_caveat():
    result = safe(WEAK_SAFE, "-Dfabric.unplaced=1")
    assert bound_caveats(result) == []
    assert [wait["bound"] for wait in result["bounds"]["waited"]] == ["unplaced"]
    assert result["bounds"]["queue_pairs"][0]["unplaced"] == 1 and result["params"]["N"] == 2
    text = one_line(run("check", WEAK_SAFE, "-Dfabric.unplaced=1", status=0).stdout)
    assert "also safe with `-D fabric.unplaced=8`, and more would add no run" in text


def test_the_caveat_stays_if_the_larger_bound_makes_a_step_wait_too(tmp_path):
    file = race(tmp_path, 9, "assert(cpu_fetch_add(inside, 1) == 0);")
    result = safe(file)
    assert [(larger["verdict"], larger["clears"]) for larger in result["larger_bounds"]] == [("safe", False)]
    assert "`stores = 2` made a step wait" in bound_caveats(result)[0]
    run("check", file, "-Dfabric.stores=16", status=1)


def test_the_caveat_stays_if_the_larger_bound_earns_another(tmp_path):
    file = variant(tmp_path, RACE.replace(
        'assert(cpu_fetch_add(inside, 1) == 0, "both are inside");',
        "assume(cpu_fetch_add(inside, 1) == 0);"))
    result = safe(file)
    cuts = [each["coverage"]["assumed"][0]["cut"] for each in (result, safe(file, "-Dfabric.stores=8"))]
    assert cuts == [False, True]
    assert "`stores = 2` made a step wait" in bound_caveats(result)[0]


def test_a_larger_depth_speaks_for_no_other(tmp_path):
    file = variant(tmp_path, ONE_BAD_DEPTH)
    result = safe(file)
    assert [(larger["verdict"], larger["clears"]) for larger in result["larger_bounds"]] == [("safe", False)]
    assert "`depth = 1` made a step wait" in bound_caveats(result)[0]
    run("check", file, "-Dfabric.depth=2", status=1)


def test_the_caveat_stays_if_the_work_runs_out():
    result = safe(ROOT / "bench/coupled-night/srd-reorder.ring")
    assert [larger["verdict"] for larger in result["larger_bounds"]] == ["incomplete"]
    assert "`unplaced = 5` made a step wait" in bound_caveats(result)[0]


def test_the_caveat_stays_if_the_larger_state_is_too_wide(tmp_path):
    file = variant(tmp_path, """fabric { stores = 1; } host h { mem m[16384]: 0..1 << 40; }
        process p on h { var own[16378]: 0..1 << 40;
          for (i in 0..11) { own[i] = m[16383 - i]; m[i] = own[i] + 1; } } invariant h.m[0] != 7;""")
    assert "bytes" in run("check", file, "-Dfabric.stores=8", status=2).stderr
    done = run("check", file, status=0)
    assert "`stores = 1` made a step wait" in done.stdout and done.stderr == ""


def test_nothing_is_tried_if_no_bound_is_named():
    assert "larger_bounds" not in safe(LANES)
