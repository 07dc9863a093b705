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


@known_bug("050-30-pulled-ring-has-no-reuse-caveat")
def test_a_scanned_mark_is_no_reuse_though_a_slot_holds_two_messages(tmp_path):
    text = """fabric { } host tx { mem slot[2]: 0..3; } host rx { mem copy[2]: 0..3; }
        qp q: tx <-> rx; stream s: 4;
        process p on tx { for (n in 1..2) { slot[n - 1] = n; send(q, 0); recv(q); slot[n - 1] = %d; } }
        process c on rx {
          for (n in 1..2) {
            recv(q); read(q, tx.slot[0], copy[0], words = 2); poll(q);
            var got: 0..3 = copy[0] == n ? copy[0] : copy[1];
            deliver(s, 2 * got - 1); deliver(s, 2 * got); send(q, 0); poll(q);
          }
        }"""
    cleared, marked = ("was reused" in " ".join(check(tmp_path, text % free)["caveats"]) for free in (0, 3))
    assert cleared
    expect(marked, right=True, known=False)
