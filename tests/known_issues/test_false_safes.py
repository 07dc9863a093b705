"""Broken variants that are `safe`. Each has a twin that gets its violation."""
import pytest
from known_bugs import check, expect, known_bug


@pytest.fixture
def expect_both_broken(tmp_path):
    def compare(text, caught, missed):
        assert check(tmp_path, text % caught)["verdict"] == "violation"
        expect(check(tmp_path, text % missed)["verdict"], right="violation", known="safe")

    return compare


@known_bug("050-new-accepted-read-is-never-denied")
@pytest.mark.parametrize("ending", ["close(q);", "reset(q);"])
def test_an_accepted_read_can_be_denied_whatever_its_requester_does(expect_both_broken, ending):
    expect_both_broken("""fabric { reuse = fresh; } host a { mem got: bool; }
        host b { mem x: bool; mem flag: bool; } region window on b { x } qp q: a <-> b; qp side: a <-> b;
        process p on a { read(q, b.x, got); write(q, b.flag, true); %s send(side, 0); }
        service r on b { recv(side); await (flag); revoke(window); assert(!failed(q)); }
        """, caught="", missed=ending)


@known_bug("050-k6-runs-that-the-model-lacks")
def test_a_dead_adapter_can_still_place_what_it_has_accepted(expect_both_broken):
    expect_both_broken("""fabric { nic_failures = 1; cpu = sc; } host a { } host b { mem x: 0..2; }
        qp q: a <-> b;
        process p on a { write(q, b.x, 1); }
        process r on b { %s if (failed(q)) { x = 2; assert(x == 2); } }""", caught="close(q);", missed="")


@known_bug("050-16-lease-stops-time")
def test_anothers_abort_hides_no_timer_that_is_held_back(expect_both_broken):
    expect_both_broken("""fabric { link_failures = 1; }
        host a { mem owns: bool; } host b { mem owns: bool; } host c { }
        qp q: a <-> b { reliable = true; } qp data: c <-> a;
        timer lease on a; timer grace on b outlasts lease;
        service owner on a { start(lease); owns = true; send(q, 0); recv(data); owns = false; stop(lease); }
        process heir on b { recv(q); start(grace); await (expired(grace)); owns = true; }
        process client on c { send(data, 0); if (poll(data) != OK) { %s; } }
        invariant !a.owns || !b.owns;""", caught="return", missed="abort(data)")
