"""Broken failovers that a plain `abort` excuses, since they have the text of a correct ring."""
from known_bugs import check, expect, known_bug


@known_bug("050-01-plain-abort-excuses-dead-standby")
def test_a_second_rail_whose_answer_is_ignored_is_no_control_channel(tmp_path):
    text = """fabric { link_failures = 2; } host a { } host b { mem slot: bool; }
        qp q[i in 3]: a <-> b { path = i; reliable = i == 1; }
        process p on a {
          write(q[0], b.slot, true);
          if (poll(q[0]) == OK) { return; }
          send(q[1], 1); poll(q[1]);
          write(q[2], b.slot, true);
          if (poll(q[2]) != OK) { %s; }
        }"""
    assert check(tmp_path, text % "abort(q[0], q[1], q[2])")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text % "abort")["verdict"], right="violation", known="safe")
