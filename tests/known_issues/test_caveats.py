"""A `safe` that has checked less than it seems to, and does not say so."""
from known_bugs import check, expect, known_bug


@known_bug("050-new-unconfirmed-finish-passes")
def test_a_cover_that_no_real_run_reaches_is_ruled_out_in_little_memory_too(tmp_path):
    text = """fabric { } host tx { } host rx { mem x: 0..2; mem ring[8000]: 0..100000; } qp q: tx <-> rx;
        process sender on tx { write(q, rx.x, 1); reset(q); write(q, rx.x, 2); }
        process receiver on rx { if (x == 2 && x == 1) { cover("undone"); } else { await (ring[23] != 0); } }
        process filler on rx { for (i in 0..24) { ring[i] = 100000 - i; } }"""
    [cover] = check(tmp_path, text, "--memory=256M")["coverage"]["covers"]
    expect(cover.get("possible", False), right=False, known=True)
