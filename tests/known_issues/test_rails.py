"""Broken failovers that a plain `abort` excuses."""
import pytest
from known_bugs import check, expect, known_bug


@known_bug("050-01-plain-abort-excuses-dead-standby")
def test_a_second_rail_whose_answer_is_ignored_is_no_control_channel(tmp_path):
    text = """fabric { link_failures = 2; } host a { } host b { mem slot: bool; }
        qp q[i in 3]: a <-> b { path = i; reliable = i == 1; }
        process p on a {
          write(q[0], b.slot, true);
          if (poll(q[0]) == OK) { return; }
          send(q[1], 1); recv(q[1]);
          write(q[2], b.slot, true);
          if (poll(q[2]) != OK) { %s; }
        }
        service server on b { recv(q[1]); send(q[1], 0); }"""
    assert check(tmp_path, text % "abort(q[0], q[1], q[2])")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text % "abort")["verdict"], right="violation", known="safe")


TWO_PATHS = """fabric { link_failures = 1; } host a { mem go: bool; } host b { }
    qp q[i in 2]: a <-> b { path = i; }
    process p on a { send(q[0], 1); if (poll(q[0]) != OK) { %s; } }"""
# Each has the text of an independent lane.
UNSEEN_STANDBYS = {
    "an heir that nobody wakes can give up too":
        "service heir on a { await (go); send(q[1], 1); if (poll(q[1]) != OK) { abort; } }",
    "a keep-alive is a process": "process pinger on a { send(q[1], 0); }"}


@known_bug("050-new-exceptions-hide-four-standbys")
@pytest.mark.parametrize("case", UNSEEN_STANDBYS)
def test_a_plain_abort_gives_up_for_a_standby_that_never_works(tmp_path, case):
    text = TWO_PATHS + UNSEEN_STANDBYS[case]
    assert check(tmp_path, text % "abort(q[0], q[1])")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text % "abort")["verdict"], right="violation", known="safe")
