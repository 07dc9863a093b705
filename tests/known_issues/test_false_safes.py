"""Broken variants that are `safe`. Each has a twin that gets its violation."""
import pytest
from known_bugs import check, expect, known_bug


@pytest.fixture
def expect_both_broken(tmp_path):
    def compare(text, caught, missed):
        assert check(tmp_path, text % caught)["verdict"] == "violation"
        expect(check(tmp_path, text % missed)["verdict"], right="violation", known="safe")

    return compare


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
