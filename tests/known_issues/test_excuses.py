"""Aborts that are wrongly excused, blamed or taken for a way out."""
from known_bugs import check, expect, known_bug

by_the_last_error = known_bug("verdicts-last-error-is-not-always-the-cause")
FABRIC = """fabric { link_failures = 1; } host tx { mem dead: bool; mem done: bool; } host rx { }
receives none on rx: 1 = 0;
qp primary: tx <-> rx;
qp standby: tx <-> rx { reliable = true; path = 1; %s }
"""
FAILS_OVER = "process sender on tx { send(primary, 0); if (poll(primary) != OK) { %s } }"


@by_the_last_error
def test_a_close_of_the_standby_is_no_excuse(tmp_path):
    text = FABRIC % "" + FAILS_OVER % "close(standby); send(standby, 0); if (poll(standby) != OK) { abort; }"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@by_the_last_error
def test_a_watchdog_that_looks_at_the_primary_last_has_no_excuse(tmp_path):
    text = FABRIC % "receives = none; rnr = fail;" + FAILS_OVER % "send(standby, 0);" + """
        service watchdog on tx { await (failed(standby)); await (failed(primary)); abort; }"""
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@by_the_last_error
def test_an_orderly_close_spoils_no_later_excuse(tmp_path):
    text = FABRIC % "" + """
        process sender on tx {
          close(standby); await (drained(standby));
          send(primary, 0); await (done || dead); if (dead) { abort; }
        }
        service poller on tx { if (poll(primary) == OK) { done = true; } else { dead = true; } }"""
    expect(check(tmp_path, text)["verdict"], right="safe", known="violation")


@known_bug("verdicts-abort-hides-a-dead-lane-of-its-thread")
def test_the_freedom_to_abort_hides_no_dead_lane_of_the_same_thread(tmp_path):
    text = """param MAY_ABORT = true;
        fabric { link_failures = 1; } host tx { } host rx { }
        qp good: tx <-> rx { reliable = true; } qp weak: tx <-> rx { path = 1; }
        service both on tx {
          var dead: bool;
          loop { choose {
            when (true) { flush(good); if (poll(good) == OK) { progress(first); } }
            when (!dead) { flush(weak); if (poll(weak) == OK) { progress(second); } else { dead = true; } }
            when (MAY_ABORT && dead) { abort; }
          } }
        }"""
    assert check(tmp_path, text, "-DMAY_ABORT=false")["violation"]["kind"] == "stuck"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("verdicts-idle-arm-makes-the-peer-stuck")
def test_an_event_loop_that_may_idle_before_its_abort_leaves_no_peer_stuck(tmp_path):
    text = """param IDLES = true;
        fabric { link_failures = 1; } host tx { mem head: mod 2; } host rx { mem tail: mod 2; }
        qp data: tx <-> rx; qp credit: rx <-> tx { reliable = true; }
        service producer on tx {
          var n: mod 2; var busy: bool;
          loop { choose {
            when (head == n && !busy) { busy = true; n += 1; write(data, rx.tail, n); }
            when (has_completion(data)) { if (poll(data) != OK) { abort; } busy = false; progress; }
            when (IDLES) { }
          } }
        }
        service consumer on rx {
          var n: mod 2;
          loop { await (tail != n); n += 1; progress; write(credit, tx.head, n); poll(credit); }
        }"""
    assert check(tmp_path, text, "-DIDLES=false")["verdict"] == "safe"
    expect(check(tmp_path, text)["verdict"], right="safe", known="violation")
