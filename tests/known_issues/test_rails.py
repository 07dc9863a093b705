"""Broken failovers that a plain `abort` excuses, and what its rules cost correct ones."""
import pytest
from known_bugs import check, expect, known_bug, ringcheck

VARIANTS = {
    "a standby with a server of its own, which is never tried": """fabric { link_failures = 1; }
        host a { } host b { } qp q[i in 2]: a <-> b { path = i; }
        process p on a { send(q[0], 0); if (poll(q[0]) != OK) { if (NAMES) { abort(q[0], q[1]); } abort; } }
        service server[i in 2] on b { loop { recv(q[i]); } }""",
    "a remote standby of a loopback": """fabric { loss = 1; }
        host a { mem copy: bool = true; mem answer: bool; } host b { mem copy: bool; }
        qp near: a <-> a; qp far: a <-> b { path = 1; }
        process p on a {
          read(near, a.copy, answer);
          if (poll(near) == OK) { return; }
          read(far, b.copy, answer);
          if (poll(far) != OK || !answer) { if (NAMES) { abort(near, far); } abort; }
        }""",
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
def test_a_plain_abort_gives_up_for_every_rail(tmp_path, rail):
    text = "param NAMES = 0;" + VARIANTS[rail]
    assert check(tmp_path, text, "-DNAMES=1")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("050-new-two-faults-on-one-rail")
def test_two_faults_of_the_primary_excuse_no_broken_standby(tmp_path):
    text = """fabric { loss = 2; } host a { mem answer: bool; } host b { mem yes: bool = true; mem no: bool; }
        qp primary: a <-> b { reuse = fresh; } qp standby: a <-> b { path = 1; }
        qp setup: a <-> b { reliable = true; }
        process client on a {
          for (attempt in 0..%d) {
            if (attempt > 0) { reset(primary); send(setup, 0); recv(setup); }
            read(primary, b.yes, answer);
            if (poll(primary) == OK) { return; }
          }
          read(standby, b.no, answer);
          if (poll(standby) != OK || !answer) { abort; }
        }
        service manager on b { loop { recv(setup); reset(primary); send(setup, 0); } }"""
    assert check(tmp_path, text % 0)["violation"]["kind"] == "abort"
    expect(check(tmp_path, text % 1)["verdict"], right="violation", known="safe")


@known_bug("050-02-standby-on-the-same-path")
def test_a_receiver_with_both_rails_on_one_adapter_has_no_excuse(tmp_path):
    text = """fabric { nic_failures = 1; dead_adapter = flushes; } host a { } host b { } qp q[2]: a <-> b;
        process sender on a { send(q[0], 1); send(q[1], 1); }
        service receiver on b {
          for (i in 0..1) { choose { when (has_notice(q[i])) { return; } when (failed(q[i])) { } } }
          %s;
        }"""
    assert check(tmp_path, text % "abort(q[0], q[1])")["violation"]["kind"] == "abort"
    expect(check(tmp_path, text % "abort")["verdict"], right="violation", known="safe")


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


@known_bug("050-new-advice-on-aborts-misleads")
def test_no_setting_is_advised_that_is_there_already(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { link_failures = 1; failover = false; } host a { } host b { }
        qp q[2]: a <-> b;
        process p on a {
          for (i in 0..1) { send(q[i], 0); if (poll(q[i]) == OK) { return; } }
          abort(q[0], q[1]);
        }""")
    done = ringcheck("check", tmp_path / "a.ring", "--workers=2")
    assert done.returncode == 1
    expect("`failover = false" in " ".join(done.stdout.split()), right=False, known=True)
