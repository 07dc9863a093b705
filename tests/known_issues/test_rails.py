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
          send(q[1], 1); poll(q[1]);
          write(q[2], b.slot, true);
          if (poll(q[2]) != OK) { %s; }
        }"""
    assert check(tmp_path, text % "abort(q[0], q[1], q[2])")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text % "abort")["verdict"], right="violation", known="safe")


# Each with the queue pairs that its `abort` stands for.
UNSEEN_STANDBYS = {
    "a standby whose thread nobody wakes": ("q[0], q[1]", """
        fabric { link_failures = 1; } host a { mem go: bool; } host b { }
        qp q[i in 2]: a <-> b { path = i; }
        process p on a { send(q[0], 1); if (poll(q[0]) != OK) { %s; } }
        service heir on a { await (go); send(q[1], 1); poll(q[1]); }
        service server[i in 2] on b { recv(q[i]); }"""),
    "a peer's standby, and a drain before giving up": ("primary, standby", """
        fabric { link_failures = 1; } host a { } host b { }
        qp primary: a <-> b; qp standby: a <-> b { path = 1; reliable = true; }
        process client on a {
          send(primary, 0); await (has_completion(primary));
          if (!failed(primary)) { return; }
          await (quiet());
          if (!has_notice(standby)) { await (drained(primary)); %s; }
        }
        service heir on b { await (failed(primary)); send(standby, 0); }"""),
}


@known_bug("050-new-exceptions-hide-four-standbys")
@pytest.mark.parametrize("case", UNSEEN_STANDBYS)
def test_a_plain_abort_gives_up_for_a_standby_that_never_works(tmp_path, case):
    names, text = UNSEEN_STANDBYS[case]
    assert check(tmp_path, text % f"abort({names})")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text % "abort")["verdict"], right="violation", known="safe")
