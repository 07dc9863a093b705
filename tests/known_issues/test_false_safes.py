"""Broken variants that are `safe`. Each has a twin that gets its violation."""
import pytest
from known_bugs import check, expect, known_bug


@pytest.fixture
def expect_both_broken(tmp_path):
    def compare(text, caught, missed):
        assert check(tmp_path, text % caught)["verdict"] == "violation"
        expect(check(tmp_path, text % missed)["verdict"], right="violation", known="safe")

    return compare


@known_bug("050-01-plain-abort-excuses-dead-standby")
def test_a_reliable_standby_where_nobody_answers_is_no_excuse(expect_both_broken):
    expect_both_broken("""fabric { loss = 1; } host a { } host b { }
        qp primary: a <-> b; qp standby: a <-> b { path = 1; %s }
        process p on a {
          send(primary, 0);
          if (poll(primary) == OK) { return; }
          send(standby, 0);
          choose { when (has_notice(standby)) { } when (quiet()) { abort; } }
        }""", caught="", missed="reliable = true;")


@known_bug("050-02-standby-on-the-same-path")
def test_one_path_for_both_rails_is_no_excuse_if_only_the_standby_is_named(expect_both_broken):
    expect_both_broken("""fabric { link_failures = 1; } host a { } host b { } qp rail[2]: a <-> b;
        process p on a {
          for (i in 0..1) { send(rail[i], 0); if (poll(rail[i]) == OK) { return; } }
          abort(%s);
        }""", caught="rail[0], rail[1]", missed="rail[1]")


@known_bug("050-new-probe-in-a-process")
def test_an_optional_probe_of_a_process_hides_no_lost_message(expect_both_broken):
    expect_both_broken("""fabric { loss = 1; } host a { } host b { } stream messages: 1;
        qp q: a <-> b; qp side: a <-> b { path = 1; reliable = true; }
        %s p on a {
          send(q, 1); poll(q);
          while (!has_notice(side)) {
            choose { when (true) { } when (true) { flush(q); if (poll(q) != OK) { abort(q); } } }
          }
        }
        service r on b { deliver(messages, recv(q)); send(side, 0); }""", caught="service", missed="process")


@known_bug("050-12-fresh-connection-keeps-order")
def test_a_flush_of_a_fresh_connection_does_not_cover_an_old_atomic(expect_both_broken):
    expect_both_broken("""const NEXT = %d; fabric { reuse = fresh; } host a { mem old: 0..1; }
        host b { mem count: 0..1; } qp q[2]: a <-> b; qp side: a <-> b;
        process p on a {
          fetch_add(q[0], b.count, 1, old); poll(q[0]);
          reset(q[0]); send(side, 0); recv(side);
          flush(q[NEXT]); poll(q[NEXT]); send(side, 0);
        }
        process r on b { recv(side); reset(q[0]); send(side, 0); recv(side); assert(count == 1); }
        """, caught=1, missed=0)
