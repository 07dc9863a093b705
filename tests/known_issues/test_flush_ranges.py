"""What a flush covers."""
from known_bugs import check, expect, known_bug


@known_bug("verdicts-new-flush-shows-words-outside-its-range")
def test_a_flush_says_nothing_of_a_write_outside_its_range(tmp_path):
    text = """fabric { } host a { mem ok: bool; } host b { mem x: 0..1; mem y: 0..1; } qp q: a <-> b;
        process p on a { write(q, b.x, 1, signaled = false); flush(q, b.%s); if (poll(q) == OK) { ok = true; } }
        invariant !a.ok || b.x == 1;"""
    assert check(tmp_path, text % "x")["verdict"] == "safe"
    expect(check(tmp_path, text % "y")["verdict"], right="violation", known="safe")
