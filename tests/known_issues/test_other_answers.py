"""False alarms, missing verdicts, and input that is misread."""
from known_bugs import check, expect, known_bug


@known_bug("verdicts-31-deadlock-beside-heartbeats")
def test_a_hang_is_found_beside_a_clock_that_shares_its_words(tmp_path):
    """The states are wide, so that few fill the search for a way. The very first is stuck."""
    text = """fabric { cpu = sc; } host h { mem ticks[2]: mod %d; mem wide[400]: 0..0x100000000; }
        invariant h.wide[h.ticks[0]] == 0;
        process p on h { await (ticks[0] + ticks[1] == 800); }
        service clock[i in 2] on h { loop { ticks[i] += 1; } }"""
    options = "--exhaustive", "--max-states=100"
    assert check(tmp_path, text % 20, *options)["verdict"] == "violation"
    expect(check(tmp_path, text % 400, *options)["verdict"], right="violation", known="incomplete")


@known_bug("verdicts-new-probe-of-a-failed-path-is-undecided")
def test_a_probe_that_goes_on_over_a_failed_path_gets_a_verdict(tmp_path):
    text = """fabric { link_failures = 1; %s } host a { } host b { } qp q: a <-> b { transport = srd; }
        service prober on a { loop { send(q, 0); poll(q); } }
        service listener on b { loop { recv(q); } }
        process idle on a { }"""
    bounds = "unplaced = 2; depth = 2; notices = 2;"
    assert check(tmp_path, text % bounds, "--max-states=1500")["verdict"] == "safe"
    expect(check(tmp_path, text % "", "--max-states=1500")["verdict"], right="safe", known="incomplete")


@known_bug("verdicts-new-many-late-loads-are-undecided")
def test_nine_loads_before_a_store_get_a_verdict_on_arm(tmp_path):
    text = """fabric { cpu = arm; } host h { mem slot[10]: bool; mem head: bool; }
        process reader on h { for (i in 1..%d) { assert(!slot[i]); } head = true; }
        process writer on h { await (head); slot[0] = true; }"""
    assert check(tmp_path, text % 8)["verdict"] == "safe"
    result = check(tmp_path, text % 9)
    expect((result["verdict"], "held_loads" in result["coverage"]),
           right=("safe", False), known=("incomplete", True))


@known_bug("verdicts-new-what-the-model-assumes")
def test_an_old_response_that_can_do_no_harm_leaves_a_ring_safe(tmp_path):
    """The second read could get the response to the first, which has the same value."""
    text = """fabric { cpu = sc; } host tx { mem got: 0..1; } host rx { mem x: 0..1; } qp q: tx <-> rx;
        process sender on tx { read(q, rx.x, got); poll(q); reset(q); read(q, rx.x, got); }
        process receiver on rx { reset(q); }
        final tx.got == 0;"""
    assert check(tmp_path, text, "-Dfabric.reuse=fresh")["verdict"] == "safe"
    result = check(tmp_path, text)
    expect((result["verdict"], "after a reset of q" in str(result["reason"])),
           right=("safe", False), known=("incomplete", True))


@known_bug("verdicts-new-hang-beside-a-heartbeat-rests-on-order")
def test_a_hang_that_rests_on_order_beside_a_heartbeat_is_stuck(tmp_path):
    text = """fabric { cpu = sc; } host tx { } host rx { mem beat: mod 2; mem x: bool; } qp link: tx <-> rx;
        service heart on tx { var n: mod 2; loop { n += 1; write(link, rx.beat, n); poll(link); } }
        process listener on rx { loop { await (beat == 1); x = true; x = false; if (x) { break; } } }"""
    assert check(tmp_path, text, "-Dfabric.unplaced=5")["violation"]["kind"] == "stuck"
    expect(check(tmp_path, text, "--max-states=5000")["verdict"], right="violation", known="incomplete")


@known_bug("050-new-heartbeat-makes-minimal-slow")
def test_a_shortest_trace_beside_an_unread_heartbeat_is_minimal(tmp_path):
    text = """fabric { } host a { } host b { mem beat: mod 2; mem x: 0..8; } qp side: a <-> b; qp q: a <-> b;
        service heart on a { var t: mod 2; loop { t += 1; write(side, b.beat, t); poll(side); } }
        process p on a { for (i in 1..8) { write(q, b.x, i); poll(q); recv(q); } }
        process r on b { for (i in 1..8) { await (x == i); send(q, 0); poll(q); } assert(x != 8); }"""
    stated, plain = (check(tmp_path, text, "--reference", *bound)["violation"]
                     for bound in (["-Dfabric.unplaced.side=32"], []))
    assert stated["minimal"] and stated["depth"] == plain["depth"]
    expect(plain["minimal"], right=True, known=False)


@known_bug("050-16-lease-stops-time")
def test_a_holder_that_heeds_its_watchdog_lets_go(tmp_path):
    text = """fabric { cpu = sc; } host old { mem gone: bool; } host new { } qp q: old <-> new;
        timer lease on old; timer grace on new outlasts lease;
        process heir on new { recv(q); start(grace); await (expired(grace)); }
        service watchdog on old { await (expired(lease)); gone = true; }
        service leader on old { start(lease); send(q, 0);
          loop { choose { when (true) { } when (%s) { break; } } } stop(lease); }"""
    assert check(tmp_path, text % "gone || expired(lease)")["verdict"] == "safe"
    expect(check(tmp_path, text % "gone")["verdict"], right="safe", known="violation")
