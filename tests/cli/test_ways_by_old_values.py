"""Beside an `abort`, a way out that needs an old value excuses no hang, however long it is."""
from cli_support import run

# A chain of searches is cut by the states' hashes, which SHUT varies.
VARIANT = """// expect with SHUT=%s: violation stuck
    param SHUT = 1;
    fabric { loss = 1; cpu = arm; } may_abort loss > 0;
    host a { mem shut: 0..255; } host b { mem x: bool; } qp data: a <-> b; stream out: 1;
    service events on a {
      write(data, b.x, true);
      if (poll(data) == OK) { deliver(out, 1); return; }
      loop { choose { when (true) { } when (true) { break; } } }
      if (shut == SHUT) { abort; }
      for (i in 1..30) { choose { when (true) { } when (true) { } } }
      deliver(out, 1);
    }
    process closer on a { shut = SHUT; }"""


def test_a_long_way_behind_an_old_value_hides_no_hang(tmp_path):
    (tmp_path / "a.ring").write_text(VARIANT % ",".join(map(str, range(1, 13))))
    run("test", tmp_path / "a.ring", status=0)
