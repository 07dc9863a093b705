"""Under `reuse = same`, a violation is reported only if some sequence numbers allow its trace."""
import pytest
from cli_support import run, run_json

RING = """param REAL = false; fabric { cpu = sc; }
    host tx { mem got: 0..1; } host rx { mem x: 0..2; mem y: 0..1; mem z: 0..1; mem pad: 0..1; }
    qp q: tx <-> rx; qp side: tx <-> rx;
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
}


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_a_trace_needs_numbers_that_fit(tmp_path, case, engine):
    (tmp_path / "a.ring").write_text(RING % CASES[case])
    result, = run_json("check", tmp_path / "a.ring", *engine, status=3)
    assert "no sequence numbers let q" in result["reason"] and "reuse = fresh" in result["reason"]
    assert result["violation"] is None and "unreplayed" not in result
    run_json("check", tmp_path / "a.ring", *engine, "-DREAL=true", status=1)


def test_a_fix_is_not_blamed_for_a_run_that_no_numbers_allow(tmp_path):
    ring, trace = tmp_path / "a.ring", tmp_path / "a.trace"
    ring.write_text(RING % CASES["a new packet has used the number"])
    run("check", ring, "-DREAL=true", "--trace-out", trace, status=1)
    run("replay", trace, "--on", ring, "-DREAL=true", status=1)
    run("replay", trace, "--on", ring, "-DREAL=false", status=3)
