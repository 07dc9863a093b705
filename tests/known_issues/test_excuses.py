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
