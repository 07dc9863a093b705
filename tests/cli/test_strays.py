"""Under `reuse = same`, a variant is not `safe` where a request could run twice or get another's answer."""
import pytest
from cli_support import LITMUS, run, run_json

RING = """param WAITS = false; fabric { cpu = sc; }
    host tx { mem ready: bool; mem seen: bool; mem got: 0..1; mem sure: bool; }
    host rx { mem asked: bool; mem x: 0..1; mem y: 0..1; } qp q: tx <-> rx; qp side: tx <-> rx;
    fn wait() { if (WAITS) { close(q); await (drained(q)); } }
    fn ask() { write(side, rx.asked, true); }
    process sender on tx { %s }
    process receiver on rx { %s await (asked); reset(q); write(side, tx.ready, true); }
    final %s;"""
SEEN = "await (x != 0); write(side, tx.seen, true);"

CASES = {
    "an atomic gets the result of another word": (
        "compare_swap(q, rx.y, 1, 1, got); wait(); reset(q); ask(); await (ready); "
        "fetch_add(q, rx.x, 1, got); sure = poll(q) == OK && got == 0;", "", "!tx.sure || rx.x == 1"),
    "an atomic gets a result from before the reset": (
        "reset(q); ask(); if (WAITS) { await (ready); } fetch_add(q, rx.x, 1, got); sure = poll(q) == OK;",
        "", "!tx.sure || rx.x == 1"),
    "a read gets the response to one that was served": (
        "read(q, rx.y, got); write(q, rx.x, 1); await (seen); wait(); reset(q); ask(); await (ready); "
        "read(q, rx.x, got); sure = poll(q) == OK;", SEEN, "!tx.sure || tx.got == 1"),
    "an unacknowledged atomic runs again": (
        "fetch_add(q, rx.x, 1, got); await (seen); wait(); ask();", SEEN, "rx.x == 1"),
    "a copy of a failed atomic runs again": (
        "fetch_add(q, rx.x, 1, got); await (seen); close(q); wait(); ask();", SEEN, "rx.x == 1"),
    "a copy of an acknowledged atomic runs again": (
        "fetch_add(q, rx.x, 1, got); poll(q); wait(); ask();", "", "rx.x == 1"),
    "a write takes the acknowledgement of one from before the reset": (
        "write(q, rx.x, 1); await (seen); wait(); reset(q); ask(); await (ready); "
        "write(q, rx.y, 1); sure = poll(q) == OK;", SEEN, "!tx.sure || rx.y == 1"),
}

UNFOLLOWED = {"an atomic gets the result of another word", "a read gets the response to one that was served"}


@pytest.mark.parametrize("case", CASES)
@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_a_stray_keeps_a_variant_from_safe_until_it_is_mended(tmp_path, case, engine):
    (tmp_path / "a.ring").write_text(RING % CASES[case])
    result, = run_json("check", tmp_path / "a.ring", *engine, status=3 if case in UNFOLLOWED else 1)
    if case in UNFOLLOWED:
        assert result["verdict"] == "incomplete" and "after a reset of q" in result["reason"]
    elif not engine:
        assert result["raised"] == {"copies.q": 8}, "the violation needs no stray"
    run_json("check", tmp_path / "a.ring", *engine, "-DWAITS=true", status=0)
    run_json("check", tmp_path / "a.ring", *engine, "-Dfabric.reuse=fresh", status=0)


@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_what_is_sent_between_the_two_resets_leaves_strays_too(tmp_path, engine):
    """A write fails if it gets the response to a read."""
    sender = ("ask(); await (ready); read(q, rx.y, got); wait(); reset(q); "
              "write(q, rx.x, 1); sure = poll(q) == OK;")
    (tmp_path / "a.ring").write_text(RING % (sender, "", "tx.sure"))
    run_json("check", tmp_path / "a.ring", *engine, status=3)
    run_json("check", tmp_path / "a.ring", *engine, "-DWAITS=true", status=0)


@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_an_end_that_resets_alone_can_take_an_old_acknowledgement(tmp_path, engine):
    """Its peer is in error, and so discards nothing."""
    sender = "write(q, rx.x, 1); await (seen); wait(); reset(q); write(q, rx.y, 1); sure = poll(q) == OK;"
    receiver = "await (x != 0); close(q); write(side, tx.seen, true); return;"
    (tmp_path / "a.ring").write_text(RING % (sender, receiver, "!tx.sure || rx.y == 1"))
    run_json("check", tmp_path / "a.ring", *engine, status=1)
    run_json("check", tmp_path / "a.ring", *engine, "-DWAITS=true", status=0)


@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_a_wrong_key_puts_the_peer_of_such_an_end_in_error_too(tmp_path, engine):
    sender = ("write(q, rx.x, 1); write(q, rx.asked, true, key = 1); await (seen); wait(); reset(q); "
              "write(q, rx.y, 1); sure = poll(q) == OK;")
    receiver = "await (failed(q)); write(side, tx.seen, true); return;"
    text = RING.replace("qp q:", "region buffer on rx { asked } qp q:")
    (tmp_path / "a.ring").write_text(text % (sender, receiver, "!tx.sure || rx.y == 1"))
    run_json("check", tmp_path / "a.ring", *engine, status=3)
    run_json("check", tmp_path / "a.ring", *engine, "-DWAITS=true", status=0)


@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
def test_a_timer_that_waits_for_quiet_outlasts_the_strays(tmp_path, engine):
    sender = "fetch_add(q, rx.x, 1, got); poll(q); await (quiet()); ask();"
    (tmp_path / "a.ring").write_text(RING % (sender, "", "rx.x == 1"))
    run_json("check", tmp_path / "a.ring", *engine, status=0)


@pytest.mark.parametrize("engine", [[], ["--literal"], ["--small-steps"], ["--all-kinds"]], ids=str)
def test_a_stray_that_can_do_no_harm_leaves_a_ring_safe(tmp_path, engine):
    """The write could run twice, and would store the same value."""
    (tmp_path / "a.ring").write_text(RING % ("write(q, rx.x, 1); poll(q); ask();", "", "rx.x == 1"))
    run_json("check", tmp_path / "a.ring", *engine, status=0)


AGAIN = "poll(q); wait(); reset(q); ask(); await (ready); "
LEFT_OUT = {
    "a copy has a later source": ("write_from(q, rx.x, got); got = 1; poll(q); wait(); ask();", []),
    "a refused notice has a copy": ("send(q, 0); poll(q); wait(); ask();", ["-Dfabric.rnr=fail"]),
    "the packets of two writes mix": ("write(q, rx.pair[0], {1, 1}); " + AGAIN + "write(q, rx.y, 1);", []),
    "they mix once the strays are gone": (
        "write(q, rx.x, 1); " + AGAIN + "await (quiet()); write(q, rx.pair[0], {1, 1});", []),
    "a forestalled word is lost": ("write(q, rx.x, 1); " + AGAIN + "write(q, rx.y, 1);", ["-Dfabric.loss=1"]),
    "a forestalled notice is refused": ("write(q, rx.x, 1); " + AGAIN + "send(q, 0);", []),
    "the requester is left ahead": ("reset(q); write(q, rx.x, 1); poll(q); wait(); ask();", []),
    "so it is once the strays are gone": ("reset(q); write(q, rx.x, 1); await (quiet()); wait(); ask();", []),
    "the copies outgrow all room": ("for (n in 1..65) { write(q, rx.x, 1); poll(q); } wait(); ask();",
                                    ["-Dfabric.unplaced=1"]),
}


@pytest.mark.parametrize("case", LEFT_OUT)
def test_what_is_not_followed_is_never_safe(tmp_path, case):
    sender, options = LEFT_OUT[case]
    text = RING.replace("mem y:", "mem pair[2]: 0..1; mem y:")
    text = text.replace("side: tx <-> rx;", "side: tx <-> rx { reliable = true; }")
    (tmp_path / "a.ring").write_text(text % (sender, "", "rx.x + rx.y < 3"))
    for engine in [], ["--literal"]:
        result, = run_json("check", tmp_path / "a.ring", *options, *engine, status=3)
        assert "after a reset of q" in result["reason"]
    run_json("check", tmp_path / "a.ring", *options, "-DWAITS=true", status=0)


@pytest.mark.parametrize("name", ["copy-runs-after-reset", "copies-keep-their-order", "copy-with-an-old-key",
                                  "old-acknowledgement-completes-a-write", "retries-outlast-the-strays"])
def test_a_job_follows_strays_without_being_told(tmp_path, name):
    text = (LITMUS / f"{name}.ring").read_text().replace(" fabric.copies.q=8", "")
    (tmp_path / "a.ring").write_text(text.replace("expect with:", "expect:"))
    run("test", tmp_path / "a.ring", status=0)


@pytest.mark.parametrize("final, status", [("rx.x == 1", 0), ("rx.y == 0", 1)])
def test_the_first_room_for_copies_decides_nothing(tmp_path, final, status):
    """Only the copy of the last write shows."""
    sender = "for (n in 1..20) { write(q, rx.x, 1); poll(q); } write(q, rx.y, 1); ask();"
    (tmp_path / "a.ring").write_text(RING % (sender, "await (y == 1); y = 0;", final))
    result, = run_json("check", tmp_path / "a.ring", "-Dfabric.unplaced=1", status=status)
    assert result["raised"] == {"copies.q": 32}


@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
@pytest.mark.parametrize("poll", ["poll(q);", ""], ids=["copy", "stale packet"])
def test_a_responder_that_resets_twice_can_still_lose_a_write(tmp_path, engine, poll):
    """The second reset can start above the new write's number, so it does not help to wait for strays."""
    sender = (f"write(q, rx.x, 1); {poll} wait(); reset(q); ask(); await (ready); "
              "write(q, rx.y, 1); sure = poll(q) == OK;")
    (tmp_path / "a.ring").write_text(RING % (sender, "await (asked); reset(q);", "!tx.sure || rx.y == 1"))
    for waits in "false", "true":
        result, = run_json("check", tmp_path / "a.ring", *engine, f"-DWAITS={waits}", status=1)
        assert result["violation"]["kind"] == "final"
    # With nothing to break, the runs that are left out still forbid `safe`.
    (tmp_path / "a.ring").write_text(RING % (sender, "await (asked); reset(q);", "rx.x + rx.y < 3"))
    result, = run_json("check", tmp_path / "a.ring", *engine, status=3)
    assert "more ways than the model can try" in result["reason"]
    run_json("check", tmp_path / "a.ring", *engine, "-DWAITS=true", status=0)


@pytest.mark.parametrize("engine", [[], ["--literal"]], ids=["fast", "literal"])
@pytest.mark.parametrize("cpu", ["sc", "tso"])
@pytest.mark.parametrize("words, status", [("1", 0), ("{1, 1}", 3)])
def test_a_long_write_can_fail_a_responder_that_is_ahead(tmp_path, engine, cpu, words, status):
    """No stray is left. The first packet passes for a duplicate, and the second then begins no write."""
    sender = ("write(q, rx.x, 1); poll(q); close(q); await (drained(q)); reset(q); "
              f"write(q, rx.pair[0], {words}); poll(q); ask();")
    text = RING.replace("mem y:", "mem pair[2]: 0..1; mem y:")
    receiver = "await (asked); assert(!failed(q)); return;"
    (tmp_path / "a.ring").write_text(text % (sender, receiver, "rx.x == 1"))
    run_json("check", tmp_path / "a.ring", *engine, f"-Dfabric.cpu={cpu}", status=status)


def test_a_write_that_took_an_old_acknowledgement_is_not_called_a_late_one(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host tx { } host rx { mem x: 0..1; mem y: 0..1; }
        qp q: tx <-> rx; qp side: tx <-> rx { path = 1; }
        process p on tx {
          write(q, rx.x, 1); reset(q); send(side, 0); recv(side); write(q, rx.y, 1); poll(q); send(side, 0);
        }
        process r on rx { recv(side); reset(q); send(side, 0); recv(side); settle(q); assert(y == 1); }""")
    result, = run_json("check", tmp_path / "a.ring", status=1)
    opening = " ".join(result["violation"]["summary"])
    assert "an old acknowledgement had completed" in opening and "not yet visible" not in opening
