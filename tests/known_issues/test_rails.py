"""Broken failovers that a plain `abort` excuses, and what its rules cost correct ones."""
import pytest
from known_bugs import check, expect, known_bug

VARIANTS = {
    "a standby whose own server would answer, but is never asked": """fabric { link_failures = 1; }
        host a { } host b { } qp q[i in 2]: a <-> b { path = i; }
        process p on a { send(q[0], 0); if (poll(q[0]) != OK) { if (NAMES) { abort(q[0], q[1]); } abort; } }
        service server[i in 2] on b { recv(q[i]); send(q[i], 0); }""",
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
def test_a_plain_abort_gives_up_for_every_rail(tmp_path, rail):
    text = "param NAMES = 0;" + VARIANTS[rail]
    assert check(tmp_path, text, "-DNAMES=1")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("050-new-abort-beside-a-spin-is-slow")
def test_an_abort_that_no_run_can_put_off_costs_as_little_as_a_fair_one(tmp_path):
    text = """fabric { loss = 1; } host a { mem head: 0..32; } host b { mem tail: 0..32; }
        qp q: a <-> b { depth = 4; } qp back: a <-> b { reliable = true; depth = 2; } stream s: 32;
        process p on a {
          for (n in 1..32) { await (n - head <= 16); write(q, b.tail, n); if (poll(q) != OK) { %s abort; } }
        }
        service c on b {
          for (n in 1..32) { while (tail < n) { } deliver(s, n); write(back, a.head, n); poll(back); }
        }"""
    plain, fair = (check(tmp_path, text % word) for word in ("", "fair"))
    assert plain["verdict"] == fair["verdict"] == "safe"
    expect(plain["states"] <= 2 * fair["states"], right=True, known=False)
