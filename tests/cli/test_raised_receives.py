"""A `safe` that needed more receives than the default says so."""

from cli_support import run_json


def test_a_hang_that_more_receives_end_is_not_hidden(tmp_path):
    (tmp_path / "a.ring").write_text("""
        param N = 3;
        fabric { } host tx { } host rx { mem x: 0..N; } qp q: tx <-> rx { depth = 2; }
        process sender on tx { for (n in 1..N) { write(q, rx.x, n, imm = n); poll(q); } }
        process receiver on rx { await (x == N); }""")
    result, = run_json("check", tmp_path / "a.ring", status=0)
    assert any("more receives than the default: 8 on q" in each for each in result["caveats"])
    assert any("no notice has to wait for a receive" in each for each in result["assumptions"])
    run_json("check", tmp_path / "a.ring", "-Dfabric.notices=2", status=1)
    result, = run_json("check", tmp_path / "a.ring", "-DN=2", status=0)
    assert not any("more receives" in each for each in result["caveats"])
