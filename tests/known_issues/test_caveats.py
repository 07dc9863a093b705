"""A `safe` that has checked less than it seems to, and does not say so."""
from known_bugs import check, expect, known_bug, status_of


@known_bug("050-27-crash-counts-as-finished")
def test_progress_that_takes_a_crash_does_not_pass(tmp_path):
    text = """fabric { crashes = 1; } host h crashes { mem x: bool; }
        service s on h { loop { assume(x); progress; } }
        recover service on h { loop { mfence; progress; } }"""
    assert status_of(tmp_path, text, "-Dfabric.crashes=0") == 3
    expect(status_of(tmp_path, text), right=3, known=0)


@known_bug("050-30-pulled-ring-has-no-reuse-caveat")
def test_a_slot_that_is_marked_as_free_is_not_reused(tmp_path):
    text = """fabric { } host tx { mem slot[2]: 0..3; } host rx { mem copy: 0..3; } qp q: tx <-> rx;
        process p on tx { slot[0] = 1; send(q, 0); recv(q); slot[0] = %d; }
        process c on rx { recv(q); read(q, tx.slot[0], copy); poll(q); assert(copy == 1); send(q, 0); }"""
    cleared, marked = ("was reused" in " ".join(check(tmp_path, text % free)["caveats"]) for free in (0, 3))
    assert cleared
    expect(marked, right=True, known=False)
