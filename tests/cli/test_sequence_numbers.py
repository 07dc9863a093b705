"""Under `reuse = same`, the verdict is that of the runs which some sequence numbers allow."""
import pytest
from cli_support import run, run_json

RING = """param REAL = false; param ANY = false; fabric { cpu = sc; }
    host tx { mem got: 0..1; } host rx { mem x: 0..2; mem y: 0..1; mem z: 0..1; mem pad: 0..1; }
    qp q: tx <-> rx { placement = ANY ? any : message; } qp side: tx <-> rx;
    process sender on tx { %s }
    process receiver on rx { %s }"""
STAYS = "if (x == 2) { assert(x == 2); }"

# In each, REAL adds the least that lets the numbers fit.
CASES = {
    "a new packet has used the number": (
        "if (REAL) { write(q, rx.pad, 1); } write(q, rx.x, 1); reset(q); write(q, rx.x, 2);", STAYS),
    "a reset gives the number back": (
        "write(q, rx.x, 1); reset(q); write(q, rx.x, 2);",
        "if (x == 2) { if (REAL) { reset(q); } assert(x == 2); }"),
    "a stale packet of a later connection has used it": (
        "if (REAL) { write(q, rx.pad, 1); } write(q, rx.x, 1); reset(q); write(q, rx.x, 2); reset(q);",
        STAYS),
    "an atomic uses only one number": (
        "write(q, rx.y, 1); write(q, rx.y, 1); write(q, rx.z, 1); reset(q); "
        "if (REAL) { write(q, rx.pad, 1); } else { fetch_add(q, rx.pad, 1, got); }",
        "if (z == 1) { assert(y == 1); }"),
    "copies swap around another packet": (
        "write(q, rx.y, 1); write(q, rx.pad, 1); write(q, rx.z, 1); reset(q); "
        "write(q, rx.x, 1); send(side, 0);",
        "recv(side); if (y == 1 && x == 1 && z == 1) { z = 0; reset(q); "
        "if (z == 1) { y = 0; if (REAL) { x = 0; reset(q); assert(x == 0); } assert(y == 0); } }"),
    "a real violation is deeper than a false one": (
        "write(q, rx.x, 1); reset(q); write(q, rx.x, 2); for (n in 1..8) { send(side, 0); poll(side); }",
        STAYS + " for (n in 1..8) { recv(side); } assert(!REAL);"),
    "an imm comes only right behind its word": (
        "write(q, rx.x, 1, imm = 1); reset(q); write(q, rx.pad, 1);",
        "if (REAL || pad == 1) { settle(q); if (!has_notice(q)) { assert(!has_notice(q)); } }"),
    "an imm does not follow its word across a reset": (
        "write(q, rx.x, 1, imm = 1); reset(q); send(side, 0);",
        "recv(side); reset(q); settle(q); if (has_notice(q)) { assert(x == 1 && !REAL); }"),
    "three atomics do not pass four writes": (
        "for (n in 1..4) { write(q, rx.y, 1); } write(q, rx.z, 1); reset(q); "
        "for (n in 1..(REAL ? 4 : 3)) { compare_swap(q, rx.pad, 1, 1, got); }",
        "if (z == 1) { assert(y == 1); }"),
    "an old acknowledgement is for no later number": (
        "write(q, rx.y, 1); reset(q); write(q, rx.x, 1); write(q, rx.z, 1); "
        "if (poll(q) == OK) { if (poll(q) == OK) { write(side, rx.pad, 1); } }",
        "close(q); if (pad == 1) { settle(q); assert(z == 1 || (x == 0 && !REAL)); }"),
    "a false run hangs": (
        "if (REAL) { write(q, rx.pad, 1); } write(q, rx.x, 1); reset(q); write(q, rx.x, 2);",
        "if (x == 2) { await (x == 2); }"),
    "in any order, notices still keep theirs": (
        "if (REAL) { write(q, rx.pad, 1); } send(q, 1); reset(q); send(q, 2);",
        "if (has_notice(q)) { if (recv(q) == 2) { assert(!has_notice(q)); } }"),
}
# These have no violation, but come to a run that the fabric does not follow.
LEFT_OUT = {"an atomic uses only one number", "copies swap around another packet",
            "three atomics do not pass four writes"}
LEFT_OUT_IF_REAL = LEFT_OUT - {"an atomic uses only one number"} | {"a reset gives the number back"}


def check(tmp_path, case, *options, status):
    (tmp_path / "a.ring").write_text(RING % CASES[case])
    order = "-DANY=true" if case.startswith("in any order") else "-DANY=false"
    return run_json("check", tmp_path / "a.ring", order, "-Dfabric.depth=5", "-Dfabric.notices=5", *options,
                    status=status)[0]


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_a_trace_needs_numbers_that_fit(tmp_path, case, engine):
    result = check(tmp_path, case, *engine, status=3 if case in LEFT_OUT else 0)
    assert case not in LEFT_OUT or "in more ways than the model can try" in result["reason"]
    found = check(tmp_path, case, *engine, "-DREAL=true", status=1)["violation"]
    assert found.get("doubt") == ("left_out_runs" if case in LEFT_OUT_IF_REAL else None)
    assert found["minimal"] == (case not in LEFT_OUT_IF_REAL)


def test_in_any_order_the_tail_of_a_stale_write_lands_behind_an_acknowledged_one(tmp_path):
    (tmp_path / "a.ring").write_text(RING % (
        "write(q, rx.x, 1); reset(q); write(q, rx.z, 1); if (poll(q) == OK) { write(side, rx.y, 1); }",
        "if (y == 1 && z == 1) { settle(q); if (x == 0) { assert(x == 0); } }"))
    run("check", tmp_path / "a.ring", status=0)
    run("check", tmp_path / "a.ring", "-DANY=true", status=1)


@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_only_a_run_that_numbers_allow_reaches_a_cover(tmp_path, engine):
    (tmp_path / "a.ring").write_text(RING % (
        CASES["a stale packet of a later connection has used it"][0],
        'if (x == 2) { if (x != 2) { cover("undone"); } }'))
    result, = run_json("check", tmp_path / "a.ring", "--require-covers", *engine, status=3)
    assert result["coverage"]["covers"] == [{"name": "undone", "reached": False}]
    run("check", tmp_path / "a.ring", "--require-covers", "-DREAL=true", *engine, status=0)


def test_simulate_gives_a_real_trace_in_place_of_a_false_one(tmp_path):
    (tmp_path / "a.ring").write_text(RING % (
        "write(q, rx.x, 1); reset(q); write(q, rx.x, 2); var n: 0..1; "
        "for (i in 1..30) { n = any(0, 1); assume(n == i % 2); } assert(false);", STAYS))
    result, = run_json("simulate", tmp_path / "a.ring", status=1)
    assert "process sender" in result["violation"]["message"]


def test_only_a_cycle_that_numbers_allow_starves(tmp_path):
    (tmp_path / "a.ring").write_text(RING % (
        CASES["a new packet has used the number"][0],
        "var lazy: bool; if (x == 2) { lazy = x == 1; } "
        "loop { var skips: 0..1 = any(0, 1); if (!lazy || skips == 0) { fair progress; } }")
        + "exempt process receiver;")
    run("check", tmp_path / "a.ring", status=0)
    result, = run_json("check", tmp_path / "a.ring", "-DREAL=true", status=1)
    assert result["violation"]["kind"] == "starved"


def test_a_real_violation_is_found_beyond_the_states_of_the_search_with_numbers(tmp_path):
    (tmp_path / "a.ring").write_text(RING % CASES["a new packet has used the number"] + """
        host h { mem count[4]: 0..30; }
        process counter[i in 4] on h { for (n in 1..30) { count[i] = n; } }
        invariant exists (i in 0..3) h.count[i] < 30;""")
    result, = run_json("check", tmp_path / "a.ring", "--max-states=10000", status=1)
    assert result["violation"]["kind"] == "invariant" and not result["violation"]["minimal"]


def test_stale_packets_that_can_come_in_order_are_a_violation_whichever_trace_is_first(tmp_path):
    (tmp_path / "a.ring").write_text("""
        fabric { cpu = sc; } host tx { } host rx { mem x[3]: bool; mem pad: bool; mem go: bool; }
        qp q: tx <-> rx { unplaced = 1; depth = 1; } qp side: tx <-> rx;
        service sender on tx {
          for (n in 0..2) { write(q, rx.x[n], true); reset(q); }
          write(side, rx.go, true); loop { write(q, rx.pad, true); reset(q); }
        }
        process receiver on rx {
          await (go); settle(q);
          if (forall (i in 0..2) !x[i]) { assert(exists (i in 0..2) !x[i]); }
        }""")
    run("check", tmp_path / "a.ring", "--trace-out", tmp_path / "a.trace", status=1)
    run("replay", tmp_path / "a.trace", status=1)


def test_a_fix_is_not_blamed_for_a_run_that_no_numbers_allow(tmp_path):
    ring, trace = tmp_path / "a.ring", tmp_path / "a.trace"
    ring.write_text(RING % CASES["a new packet has used the number"])
    run("check", ring, "-DREAL=true", "--trace-out", trace, status=1)
    run("replay", trace, "--on", ring, "-DREAL=true", status=1)
    run("replay", trace, "--on", ring, "-DREAL=false", status=0)


@pytest.mark.parametrize("work, end, key", [("process", "", "done_reached"),
                                            ("service", "loop { mfence; progress; }", "progress_reached")])
def test_a_run_that_may_be_false_gives_no_pass(tmp_path, work, end, key):
    (tmp_path / "a.ring").write_text("""param N = 2; param REAL = false; fabric { }
        host tx { } host rx { mem x: 0..2; } qp q: tx <-> rx; stream s: N;
        process sender on tx { write(q, rx.x, 1); reset(q); write(q, rx.x, 2); }
        host far { mem y[2]: 0..99; } invariant far.y[0] + far.y[1] + rx.x != 201;
        service wide on far { y[0] = any(0, 99); y[1] = any(0, 99); }
        %s receiver on rx {
          if (x == 2 && x == 1) { } else { assume(REAL); }
          for (n in 1..N) { deliver(s, n); }
          %s
        }""" % (work, end))
    result, = run_json("check", tmp_path / "a.ring", status=3)
    assert (result["verdict"], result[key], result["coverage"]["unconfirmed"]) == ("safe", False, True)
    run("check", tmp_path / "a.ring", "-DREAL=true", status=0)


def test_a_proof_for_every_length_passes_by_a_real_run(tmp_path):
    (tmp_path / "a.ring").write_text("""param N = 2; fabric { } host tx { } host rx { mem x: 0..2; }
        qp q: tx <-> rx; qp side: tx <-> rx; stream s: N;
        process sender on tx { write(q, rx.x, 1); reset(q); write(q, rx.x, 2); }
        process reader on rx { if (x == 2) { await (x != 0); } }
        process p on tx { for (n in 1..N) { send(side, 0); poll(side); recv(side); } }
        process c on rx { for (n in 1..N) { recv(side); deliver(s, n); send(side, 0); poll(side); } }""")
    result, = run_json("check", tmp_path / "a.ring", "-DN=any", status=0)
    assert result["coverage"]["unconfirmed"]
