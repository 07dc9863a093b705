"""Broken failovers that a plain `abort` excuses. With all their rails named, they get their violation."""
import pytest
from known_bugs import check, expect, known_bug

VARIANTS = {
    "a third rail with a verb of its own": """fabric { link_failures = 2; } host a { } host b { mem x: bool; }
        qp q[i in 3]: a <-> b { path = min(i, 1); }
        process p on a {
          for (i in 0..1) { write(q[i], b.x, true); if (poll(q[i]) == OK) { return; } }
          send(q[2], 0);
          if (poll(q[2]) != OK) { if (NAMES) { abort(q[0], q[1], q[2]); } abort; }
        }""",
    "a standby on which only the peer posts": """fabric { link_failures = 1; } host a { } host b { }
        qp q[i in 2]: a <-> b { path = 0; }
        process p on a {
          send(q[0], 0);
          if (poll(q[0]) == OK) { return; }
          await (quiet());
          if (!has_notice(q[1])) { if (NAMES) { abort(q[0], q[1]); } abort; }
        }
        service heir on b { await (failed(q[0])); send(q[1], 0); }"""}


@known_bug("050-01-plain-abort-excuses-dead-standby")
@pytest.mark.parametrize("rail", VARIANTS)
def test_a_rail_that_shares_a_failed_path_excuses_no_abort(tmp_path, rail):
    text = "param NAMES = 0;" + VARIANTS[rail]
    assert check(tmp_path, text, "-DNAMES=1")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")
