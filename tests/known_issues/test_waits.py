"""Waits and timers that are misjudged. Each has a twin that gets the right verdict."""
import pytest
from known_bugs import check, expect, known_bug


@pytest.fixture
def expect_both(tmp_path):
    def compare(verdict, text, right, wrong):
        assert check(tmp_path, text % right)["verdict"] == verdict
        [other] = {"safe", "violation"} - {verdict}
        expect(check(tmp_path, text % wrong)["verdict"], right=verdict, known=other)

    return compare


@known_bug("050-16-lease-stops-time")
def test_anothers_abort_hides_no_timer_that_is_held_back(expect_both):
    expect_both("violation", """fabric { link_failures = 1; }
        host a { mem owns: bool; } host b { mem owns: bool; } host c { }
        qp q: a <-> b { reliable = true; } qp data: c <-> a;
        timer lease on a; timer grace on b outlasts lease;
        service owner on a { start(lease); owns = true; send(q, 0); recv(data); owns = false; stop(lease); }
        process heir on b { recv(q); start(grace); await (expired(grace)); owns = true; }
        process client on c { send(data, 0); if (poll(data) != OK) { %s; } }
        invariant !a.owns || !b.owns;""", "return", "abort(data)")


@known_bug("050-new-clock-gives-false-violations")
def test_a_timer_whose_wait_is_switched_off_may_be_held_back(expect_both):
    expect_both("safe", """param FAILOVER = false; fabric { } host a { } host b { } qp q: a <-> b;
        timer lease on a; timer grace on b outlasts lease;
        service owner on a { start(lease); send(q, 0); recv(q); stop(lease); }
        process heir on b { recv(q); start(grace); if (FAILOVER) { %s } }""", "", "await (expired(grace));")
