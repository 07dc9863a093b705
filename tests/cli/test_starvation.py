"""Fair goals through `check` and `replay`: no way of searching says `safe` without the search for cycles."""
import json

import pytest
from cli_support import ROOT, one_line, run, run_json

FOLDER = ROOT / "tests/starved"
LOCK = FOLDER / "remote-lock.ring"
# Its pulled steps have few states, and the small ones that its spinning watcher calls for have billions.
MANY_WRITES = """fabric { } host tx { } host rx { mem x[4]: bool; } qp q[6]: tx <-> rx;
service watcher on tx { while (!failed(q[0])) { } }
service writer on tx { loop { %s for (i in 0..5) { poll(q[i]); poll(q[i]); } fair progress; } }
""" % " ".join(f"write(q[{i}], rx.x[0], {{1, 1, 1, 1}}); flush(q[{i}]);" for i in range(6))


def check(*arguments, status):
    [result] = run_json("check", *arguments, status=status)
    return result


def test_each_file_gives_its_expected_results():
    run("test", *FOLDER.glob("*.ring"), status=0)


@pytest.mark.parametrize("steps", ["--reference", "--literal", "--small-steps", "--exhaustive",
                                   "--without=dead-values"])
def test_every_way_of_searching_asks(steps):
    assert check(LOCK, steps, "-DBARGE=true", status=1)["violation"]["kind"] == "starved"
    assert check(LOCK, steps, status=0)["cycle_states"] > 0


def test_a_variant_with_no_fair_goal_has_no_search_for_cycles():
    assert "cycle_states" not in check(LOCK, "-DGOAL=NOT_FAIR", status=0)


def test_the_trace_is_a_prefix_and_a_cycle(tmp_path):
    trace = tmp_path / "found.trace"
    violation = check(LOCK, "-DBARGE=true", "--trace-out", trace, status=1)["violation"]
    assert "worker[1] makes other progress in each round" in violation["message"]
    assert "fair progress;" in LOCK.read_text().splitlines()[violation["line"] - 1]
    saved = json.loads(trace.read_text())
    assert saved["version"] == 3 and saved["cycle"] and len(saved["steps"]) == violation["depth"]
    _, cycle = one_line(run("replay", trace, status=1).stdout).split("The cycle begins here")
    assert "so the compare fails" in cycle
    assert "violation (starved)" in one_line(run("replay", trace, "-Dfabric.cpu=sc", status=1).stdout)
    run("replay", trace, "-DBARGE=false", status=0)


@pytest.mark.parametrize("limit, words", [("--max-states=20000", "search for fair cycles"),
                                          ("--max-time=2s", "cycles is undecided: it reached its time limit"),
                                          ("--memory=256M", "search for fair cycles")])
def test_a_limit_on_the_cycles_withholds_safe(tmp_path, limit, words):
    (tmp_path / "a.ring").write_text(MANY_WRITES)
    result = check(tmp_path / "a.ring", limit, "--disk=0", status=3)
    assert words in result["reason"] and not result.get("profile")
    if limit.startswith("--memory"):
        assert (result["cause"], result["states"] > 0) == ("no_room", True)


def test_threads_that_only_wait_need_no_small_steps(tmp_path):
    waiting = MANY_WRITES.replace("while (!failed(q[0])) { }", "await (failed(q[0]));")
    (tmp_path / "a.ring").write_text(waiting)
    assert check(tmp_path / "a.ring", "--max-states=20000", status=0)["cycle_states"] < 20000


def test_a_run_that_need_not_finish_names_its_line():
    ring = FOLDER / "every-run-finishes.ring"
    violation = check(ring, "-DPATIENCE=0", status=1)["violation"]
    assert "never finishes: sender goes round" in violation["message"]
    assert ring.read_text().splitlines()[violation["line"] - 1] == "fair finish;"


@pytest.mark.parametrize("limit, writes", [("--max-states=2000", 2), ("--memory=256M", 100)])
def test_a_lease_with_too_many_cycles_is_safe_by_its_code(limit, writes):
    ghost = ROOT / "tests/field-bugs/ghost-write-after-failover.ring"
    assert check(ghost, "-DFIXED=1", f"-DWRITES={writes}", limit, status=0)["caveats"] == []


# Its lanes multiply the states. The leader steps down when its operator says so, which may be never.
BESIDE_LANES = """param N = 0; param ASKS = true; fabric { cpu = sc; }
    host old { mem retire: bool; } host new { } qp q: old <-> new { reliable = true; }
    timer lease on old; timer grace on new outlasts lease;
    process heir on new { recv(q); start(grace); await (expired(grace)); }
    service leader on old { start(lease); send(q, 0); await (retire); stop(lease); }
    service operator on old { loop { choose { when (ASKS) { retire = true; } when (true) { } } } }
    host tx { } host rx { mem x[3]: bool; } qp lane[3]: tx <-> rx;
    process w[i in 3] on tx { for (n in 1..N) { write(lane[i], rx.x[i], true); poll(lane[i]); } }"""


def test_a_held_lease_is_found_in_a_large_variant_and_fails_its_replay(tmp_path):
    (tmp_path / "a.ring").write_text(BESIDE_LANES)
    stuck = check(tmp_path / "a.ring", "-DASKS=false", "--trace-out", tmp_path / "a.trace", status=1)
    assert stuck["violation"]["kind"] == "stuck"
    replayed = run("replay", tmp_path / "a.trace", "-DASKS=true", "-DN=3", status=1)
    assert "(starved)" in one_line(replayed.stdout)
    assert check(tmp_path / "a.ring", "-DN=3", status=1)["violation"]["kind"] == "starved"


def test_larger_bounds_are_not_called_safe():
    result = check(FOLDER / "needs-more-room.ring", "-Dfabric.stores=2", status=0)
    assert "larger_bounds" not in result and any("stores" in caveat for caveat in result["caveats"])


def test_a_default_bound_that_a_thread_can_see_decides_nothing(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host tx { } host rx { } qp q: tx <-> rx;
        service s on tx { for (i in 1..4) { flush(q); } var roomy: bool = has_room(q);
          loop { var luck: 0..1 = any(0, 1); if (luck == 1 || !roomy) { fair progress; } } }""")
    assert check(tmp_path / "a.ring", status=3)["cause"] == "default_bound"
    check(tmp_path / "a.ring", "-Dfabric.depth=4", status=0)
    check(tmp_path / "a.ring", "-Dfabric.depth=5", status=1)
