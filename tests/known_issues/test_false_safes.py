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
def test_a_dead_adapter_can_place_one_write_and_lose_the_next(expect_both_broken):
    expect_both_broken("""fabric { nic_failures = 1; dead_adapter = flushes; cpu = sc; }
        host a { mem done: bool; } host b { mem x: 0..2; mem y: bool; mem saw: bool; } qp q: a <-> b;
        process p on a { write(q, b.x, 1, signaled = false); write(q, b.y, true); done = poll(q) == OK; }
        process r on b { if (failed(q)) { saw = true; x = 2; } }
        final !(a.done && b.saw && b.x == 1 && %s);""", caught="b.y", missed="!b.y")
