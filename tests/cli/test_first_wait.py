"""A default bound is raised at its first wait, and what follows from that for hangs and shortest traces."""
import pytest
from cli_support import ROOT, one_line, run, run_json


def check(folder, text, *arguments, status):
    (folder / "a.ring").write_text(text)
    [result] = run_json("check", folder / "a.ring", *arguments, status=status)
    return result


# It has no flow control. Only the receiver's receives hold the producer back.
OVERRUN = """param SLOTS = 6; const MESSAGES = SLOTS + 1; fabric { %s }
    host tx { } host rx { mem slot[SLOTS]: 0..MESSAGES; } qp link: tx <-> rx; stream messages: MESSAGES;
    process producer on tx {
      for (n in 0..MESSAGES - 1) { write(link, rx.slot[n %% SLOTS], n + 1, imm = 0); poll(link); }
    }
    service consumer on rx {
      var at: mod SLOTS; loop { recv(link); deliver(messages, slot[at]); at += 1; }
    }"""


@pytest.mark.parametrize("option", ["--exhaustive", "--reference", "--small-steps"])
@pytest.mark.parametrize("settings", ["", "depth = 4;", "unplaced = 5;", "stale = 3; stores = 2;"])
def test_the_default_receives_hold_no_ring_back(tmp_path, settings, option):
    assert check(tmp_path, OVERRUN % settings, option, status=1)["raised"]["notices.link"] == 8


@pytest.mark.parametrize("settings", ["notices = 4;", "depth = 9; notices = 4;"])
def test_stated_receives_do(tmp_path, settings):
    result = check(tmp_path, OVERRUN % settings, status=0)
    assert result["caveats"][0].startswith("A bound hides a violation")


def test_a_notice_that_is_refused_at_the_default_is_a_violation_but_proves_nothing(tmp_path):
    refused = check(tmp_path, (OVERRUN % "rnr = fail; unplaced = 5;").replace(
        "poll(link);", "assert(poll(link) == OK);"), status=1)
    assert refused["raised"] == {"late_receives.link": 1, "stores": 8}
    retried = (OVERRUN % "transport = srd;").replace(
        "write(link, rx.slot[n % SLOTS], n + 1, imm = 0); poll(link);",
        "loop { send(link, 0); if (poll(link) == OK) { break; } } write(link, rx.ahead, n); poll(link);"
    ).replace(
        "host rx {", "host rx { mem ahead: 0..MESSAGES;").replace(
        "recv(link); deliver(messages, slot[at]); at += 1;",
        "assert(ahead < at + 5); recv(link); deliver(messages, at + 1); at += 1;").replace(
        "mod SLOTS", "0..MESSAGES")
    assert "`notices = 4;`" in check(tmp_path, retried, status=3)["reason"]
    check(tmp_path, retried, "-Dfabric.notices=6", status=1)
    check(tmp_path, retried, "-Dfabric.notices=4", status=0)


@pytest.mark.parametrize("posts, kind", [("write(link, rx.x, 1);", "overflow"),
                                         ("assert(has_room(link)); write(link, rx.x, 1);", "assertion")])
def test_a_send_queue_still_fills_at_four(tmp_path, posts, kind):
    text = """fabric { } host tx { } host rx { mem x: 0..1; } qp link: tx <-> rx;
        process p on tx { for (n in 1..5) { %s } }""" % posts
    assert check(tmp_path, text, status=1)["violation"]["kind"] == kind


def test_a_stated_depth_does_not_freeze_the_stale_requests(tmp_path):
    text = """fabric { cpu = sc; } host tx { } host rx { mem x[3]: bool; mem go: bool; }
        qp q: tx <-> rx { unplaced = 1; depth = 1; %s } qp side: tx <-> rx;
        process sender on tx {
          for (n in 0..2) { write(q, rx.x[n], true); reset(q); } write(side, rx.go, true);
        }
        process receiver on rx {
          await (go); settle(q);
          if (forall (i in 0..2) !x[i]) { assert(exists (i in 0..2) !x[i]); }
        }"""
    assert check(tmp_path, text % "", status=1)["raised"]["stale.q"] >= 8
    check(tmp_path, text % "stale = 2;", status=0)


# The loop ends only in a round in which both loads pass LATER stores.
STORES_END_IT = """param LATER = 2; fabric { %s }
    host h { mem flag[2]: bool; mem pad[2][LATER]: bool; mem saw[2]: bool; mem at[2]: mod 4; }
    process peer[me in 2] on h {
      var round: mod 4;
      loop {
        flag[me] = true; for (i in 0..LATER - 1) { pad[me][i] = true; } saw[me] = flag[1 - me]; mfence;
        round += 1; at[me] = round; await ((at[1 - me] - round) %% 4 < 2);
        if (!saw[0] && !saw[1]) { return; }
        flag[me] = false; mfence;
        round += 1; at[me] = round; await ((at[1 - me] - round) %% 4 < 2);
      }
    }"""
# And this one only if the first write is still unplaced behind LATER others.
UNPLACED_ENDS_IT = """param LATER = 6; fabric { %s }
    host tx { mem seen: 0..2; } host rx { mem flag: bool; mem pad: bool; mem ask: bool; }
    qp data: tx <-> rx; qp bell: tx <-> rx;
    process writer on tx {
      loop {
        write(data, rx.flag, true); poll(data);
        for (i in 1..LATER) { write(data, rx.pad, true); poll(data); }
        write(bell, rx.ask, true); poll(bell); await (seen != 0);
        if (seen == 1) { return; }
        seen = 0; write(data, rx.flag, false); flush(data); poll(data); poll(data);
      }
    }
    service reader on rx {
      loop { await (ask); ask = false; write(bell, tx.seen, flag ? 2 : 1); poll(bell); }
    }"""
# It shares a queue pair with the others, and never lets a bound be.
BEATS = """service heart on tx { var n: mod 2; loop { n += 1; write(%s, rx.beat, n); poll(%s); } }
    invariant rx.beat < 2;"""


@pytest.mark.parametrize("option", ["--exhaustive", "--reference", "--literal"])
@pytest.mark.parametrize("text, stated", [(STORES_END_IT, "stores = 2;"),
                                          (UNPLACED_ENDS_IT, "unplaced = 5;")])
def test_a_default_bound_makes_no_hang(tmp_path, text, stated, option):
    check(tmp_path, text % "", option, status=0)
    assert check(tmp_path, text % stated, option, status=1)["violation"]["kind"] == "stuck"


@pytest.mark.parametrize("text, later", [(STORES_END_IT, 9), (UNPLACED_ENDS_IT, 45)])
def test_a_hang_gets_as_much_room_as_it_can_use(tmp_path, text, later):
    check(tmp_path, text % "", f"-DLATER={later}", status=0)
    hang = check(tmp_path, (text % "").replace("return;", ""), f"-DLATER={later}", status=1)["violation"]
    assert hang["kind"] == "stuck"


def test_a_hang_that_more_room_ends_is_no_violation_beside_a_heartbeat(tmp_path):
    text = (UNPLACED_ENDS_IT % "").replace("mem pad", "mem beat: mod 2; mem pad")
    text += "qp pulse: tx <-> rx; service ear on rx { await (beat == 1); }" + BEATS % ("pulse", "pulse")
    assert check(tmp_path, text, status=3)["cause"] == "default_bound"


WAITS_IN_VAIN = """fabric { } host tx { } host rx { mem beat: mod 2; mem never: bool; } qp link: tx <-> rx;
    process listener on rx { await (%s); }""" + BEATS % ("link", "link")


@pytest.mark.parametrize("awaited", ["never", "beat == 1 && never"])
def test_a_hang_beside_a_heartbeat_stays(tmp_path, awaited):
    assert check(tmp_path, WAITS_IN_VAIN % awaited, status=1)["violation"]["kind"] == "stuck"


def test_a_hang_stays_beside_notices_that_nobody_receives_any_more(tmp_path):
    text = """fabric { } host tx { } host rx { mem never: bool; } qp link: tx <-> rx;
        service heart on tx { loop { send(link, 0); poll(link); } }
        process listener on rx { recv(link); await (never); }"""
    assert check(tmp_path, text, status=1)["violation"]["kind"] == "stuck"


COUNTS_BEATS = """param LAST = 9; fabric { } host tx { } host rx { mem beat: 0..3; mem count: 0..LAST; }
    qp link: tx <-> rx;
    service heart on tx { var n: mod 2; loop { n = %s; write(link, rx.beat, n); poll(link); } }
    process listener on rx {
      for (i in 1..LAST) { count = i; mfence; if (beat == 0) { var is_low: bool = true; } }
      assert(false);
    }
    invariant rx.beat + rx.count < 100;"""


@pytest.mark.parametrize("beat", ["1 - n", "any(0, 1)"])
def test_a_violation_beside_a_heartbeat_is_kept_and_proved_the_shortest(tmp_path, beat):
    violation = check(tmp_path, COUNTS_BEATS % beat, status=1)["violation"]
    assert (violation["kind"], violation["minimal"]) == ("assertion", True)
    roomy = check(tmp_path, COUNTS_BEATS % beat, "-Dfabric.unplaced=30", status=1)["violation"]
    assert violation["depth"] == roomy["depth"]


def test_a_violation_is_not_called_the_shortest_if_more_room_is_too_much(tmp_path):
    options = "-DLAST=40", "--max-states=200000", "--exhaustive"
    violation = check(tmp_path, COUNTS_BEATS % "any(0, 1)", *options, status=1)["violation"]
    assert (violation["minimal"], violation["doubt"]) == (False, "default_bound")
    text = one_line(run("check", tmp_path / "a.ring", *options, status=1).stdout)
    assert "a default bound made a step wait" in text


# The reader fails soon if the first write lags behind seven others, and late in any case.
SOONER_WITH_ROOM = """fabric { %s }
    host tx { } host rx { mem first: bool; mem pad: bool; mem told: bool; mem n: 0..30; }
    qp data: tx <-> rx; qp bell: tx <-> rx; invariant rx.n < 30;
    process writer on tx {
      write(data, rx.first, true); poll(data);
      for (i in 1..7) { write(data, rx.pad, true); poll(data); }
      write(bell, rx.told, true); poll(bell);
    }
    process reader on rx { await (told); assert(first); for (i in 1..30) { n = i; mfence; } }"""


def test_the_shortest_violation_is_the_shortest_with_any_room(tmp_path):
    found = check(tmp_path, SOONER_WITH_ROOM % "", status=1)["violation"]
    assert (found["kind"], found["minimal"]) == ("assertion", True)
    stated = check(tmp_path, SOONER_WITH_ROOM % "unplaced = 5;", status=1)["violation"]
    assert (stated["kind"], stated["minimal"]) == ("invariant", True) and stated["depth"] > found["depth"]
    as_written = check(tmp_path, SOONER_WITH_ROOM % "", "--reference", status=1)["violation"]
    assert (as_written["kind"], as_written["minimal"]) == ("invariant", False)


# Each write that waits has one of four values, so each place multiplies the states.
GROWS = """param WRITES = 9; fabric { } host tx { } host rx { mem x: 0..3; } qp link: tx <-> rx;
    process writer on tx {
      for (i in 1..WRITES) { var v: 0..3 = any(0, 3); write(link, rx.x, v); poll(link); }
    }
    service reader on rx {
      loop { if (x == 0) { var is_low: bool = true; } await (x == 3); await (x != 3); }
    }"""


@pytest.mark.parametrize("options", [["--exhaustive"], []], ids=["levels", "proof"])
def test_no_budget_ends_a_variant_whose_waiting_ends(tmp_path, options):
    result = check(tmp_path, GROWS, "-DWRITES=12", *options, "--workers=2", status=0)
    assert result["states"] > 1_000_000 and result["bounds"]["waited"] == []


def test_a_violation_at_the_defaults_is_found_if_more_room_passes_the_jobs_limit(tmp_path):
    options = "-DWRITES=12", "--max-states=100000", "--exhaustive"
    violation = check(tmp_path, GROWS + "final rx.x != 2;", *options, status=1)["violation"]
    assert (violation["minimal"], violation["doubt"]) == (False, "default_bound")
    result = check(tmp_path, GROWS, *options, status=3)
    assert result["cause"] == "max_states" and result["states"] > 100000
    assert "states with fabric.unplaced.link=10" in result["reason"]
    assert "`unplaced = 5;`" in result["reason"]


@pytest.mark.parametrize("option, status", [("-DRINGS=2", 0), ("-DBUG=OLD_LINK_OPEN", 1)])
def test_the_answer_does_not_depend_on_the_threads(option, status):
    file = ROOT / "bench/wide-night/cursor-rewind.ring"
    one, three = (run_json("check", file, option, f"--workers={workers}", status=status)[0]
                  for workers in (1, 3))
    for key in ("verdict", "states", "digest", "raised", "violation"):
        assert one.get(key) == three.get(key)


def test_nor_on_whether_the_pilot_fits_in_memory(tmp_path):
    text = """fabric { cpu = arm; } host tx { } host rx { mem x: 0..60; mem f[4]: 0..3; mem never: bool; }
        qp link: tx <-> rx;
        process writer on tx { for (i in 1..60) { write(link, rx.x, i); poll(link); } }
        process reader on rx {
          for (i in 0..2) { f[i] = 1; } await (x == 60); if (x == 3) { never = true; }
        }
        service idle[n in 16] on rx {
          const i = n % 4;
          await (never); loop { f[i] = f[(i + 1) % 4]; f[i] = f[(i + 2) % 4]; f[i] = f[(i + 3) % 4]; }
        }"""
    result = check(tmp_path, text, "--memory=256MiB", "--workers=1", "--exhaustive", status=3)
    assert result["reason"].startswith("sizing the queues needs more than")


def test_a_missed_late_receive_is_a_way_out_on_arm(tmp_path):
    text = """fabric { cpu = arm; } host tx { mem ok: bool; mem got: bool; } host rx { mem flag: bool; }
        receives pool on rx: 1 = 0; qp q: tx <-> rx { transport = srd; receives = pool; } qp side: tx <-> rx;
        service receiver on rx {
          loop { post_recv(pool); flag = true; recv(q); flag = false; write(side, tx.ok, true); poll(side); }
        }
        process sender on tx {
          loop {
            ok = false; read(side, rx.flag, got); poll(side);
            if (got) { send(q, 0); if (poll(q) != OK) { break; } await (ok); }
          }
        }"""
    assert check(tmp_path, text, status=0)["raised"]["late_receives.q"] == 1


def test_a_post_that_waits_at_the_default_depth_protects_no_source(tmp_path):
    text = """fabric { frees = ack; signaled = false; cpu = sc; %s }
        host tx { mem source[5]: 0..6; } host rx { mem got[6]: 0..6; } qp link: tx <-> rx;
        process p on tx {
          for (n in 1..6) { source[n %% 5] = n; write_from(link, rx.got[n - 1], source[n %% 5]); }
        }
        invariant rx.got[0] < 2;"""
    assert check(tmp_path, text % "", status=1)["raised"]["posts.link"] == 8
    check(tmp_path, text % "depth = 4;", status=0)


def test_a_ring_gets_as_many_places_as_its_slots_need(tmp_path):
    text = """const SLOTS = 130; const MESSAGES = SLOTS + 1; fabric { } host tx { mem head: 0..MESSAGES; }
        host rx { mem slot[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; }
        qp link: tx <-> rx; stream all: MESSAGES;
        process producer on tx {
          for (n in 0..MESSAGES - 1) {
            await (n - head < SLOTS);
            write(link, rx.slot[n % SLOTS], n + 1, signaled = false); write(link, rx.tail, n + 1); poll(link);
          }
        }
        service consumer on rx {
          var taken: 0..MESSAGES;
          loop {
            await (tail > taken); deliver(all, slot[taken % SLOTS]); taken += 1;
            write(link, tx.head, taken); poll(link);
          }
        }"""
    assert check(tmp_path, text, status=0)["raised"]["unplaced.link"] > 256


def test_old_values_that_pile_up_for_ever_are_known_to_be_endless(tmp_path):
    text = """fabric { cpu = arm; } host tx { } host rx { mem lane: mod 2; } qp q[2]: tx <-> rx;
        process sender on tx { send(q[1], 0); }
        service turner on rx { loop { lane += 1; mfence; } }
        process receiver on rx { loop { var i: 0..1 = lane; if (has_notice(q[i])) { break; } } }"""
    assert "still waits with `stores = " in check(tmp_path, text, "--max-states=1500000", status=3)["reason"]


def test_a_heartbeat_that_may_stop_at_any_beat_is_known_to_be_endless(tmp_path):
    text = """fabric { } host tx { } host rx { mem beat: mod 2; } qp link: tx <-> rx;
        service heart on tx {
          var n: mod 2;
          loop {
            choose { when (true) { break; } when (true) { n += 1; write(link, rx.beat, n); poll(link); } }
          }
        }
        process ear on rx { if (beat == 1) { cover("heard"); } }"""
    assert "still waits with `unplaced = 320`" in check(tmp_path, text, status=3)["reason"]


# Only rx has a pool. It holds HELD notices at once, and then sends BACK to an end that may be slow.
ONE_POOL = """param HELD = 2; param BACK = 5; fabric { cpu = sc; %s }
    host tx { mem go: bool; } host rx { mem sent: bool; }
    receives pool on rx: 2; qp link: tx <-> rx { receives = pool; } qp side: tx <-> rx;
    process a on tx {
      for (n in 1..HELD) {
        send(link, 0); poll(link); write(side, rx.sent, true); poll(side); await (go); go = false;
      }
      for (n in 1..BACK) { recv(link); }
    }
    process b on rx {
      for (n in 1..HELD) {
        await (sent); sent = false; post_recv(pool); write(side, tx.go, true); poll(side);
      }
      for (n in 1..HELD) { recv(link); }
      for (n in 1..BACK) { send(link, 0); assert(poll(link) == OK); }
    }"""


@pytest.mark.parametrize("held", [2, 6])
def test_room_for_the_notices_of_a_pool_gives_its_peer_no_receives(tmp_path, held):
    text = ONE_POOL % "rnr = fail;"
    assert check(tmp_path, text, f"-DHELD={held}", status=1)["violation"]["kind"] == "assertion"
    check(tmp_path, text, f"-DHELD={held}", "-DBACK=4", status=0)


def test_the_receives_of_a_pools_peer_are_raised_by_themselves(tmp_path):
    raised = check(tmp_path, ONE_POOL % "", "-DBACK=9", status=0)["raised"]
    assert (raised["receives.link"], "notices.link" in raised) == (16, False)


# It fails only if STALE writes arrive after the last of their resets, and then resets for ever.
RECONNECTS = """param STALE = 3; fabric { cpu = sc; }
    host tx { } host rx { mem x[STALE]: bool; mem pad: bool; mem go: bool; }
    qp q: tx <-> rx { unplaced = 1; depth = 1; } qp side: tx <-> rx;
    service sender on tx {
      reset(q);
      for (n in 0..STALE - 1) { write(q, rx.x[n], true); reset(q); }
      write(side, rx.go, true); loop { write(q, rx.pad, true); reset(q); }
    }
    process receiver on rx {
      await (go); settle(q);
      if (forall (i in 0..STALE - 1) !x[i]) { assert(exists (i in 0..STALE - 1) !x[i]); }
    }"""


def test_a_stated_depth_hides_no_violation_behind_endless_stale_requests(tmp_path):
    assert check(tmp_path, RECONNECTS, status=1)["raised"]["stale.q"] >= 8
    check(tmp_path, RECONNECTS, "-Dfabric.stale=2", status=0)


def test_nor_one_that_needs_many_of_them(tmp_path):
    text = """fabric { cpu = sc; } host tx { } host rx { mem x: bool; mem go: bool; }
        qp q: tx <-> rx { unplaced = 1; depth = 1; } qp side: tx <-> rx { unplaced = 1; }
        service sender on tx {
          for (n in 1..20) { write(q, rx.x, true); reset(q); }
          write(side, rx.go, true); loop { write(q, rx.x, false); reset(q); }
        }
        service receiver on rx { await (go); for (n in 1..20) { x = false; await (x); } assert(false); }
        process idle on rx { }"""
    for stated in ["-Dfabric.stale=24"], []:
        assert check(tmp_path, text, *stated, "--trace=first", status=1)["violation"]["kind"] == "assertion"


@pytest.mark.parametrize("options", [[], ["--reference"]])
def test_endless_stale_requests_are_undecided_until_their_bound_is_stated(tmp_path, options):
    text = (ROOT / "tests/litmus/resets-for-ever.ring").read_text().replace("stale = 2;", "")
    assert "`stale = 2;`" in check(tmp_path, text, "--max-states=1000", *options, status=3)["reason"]


@pytest.mark.parametrize("later", [45, 200])
def test_an_endless_bound_makes_no_hang_that_a_long_queue_ends(tmp_path, later):
    text = (UNPLACED_ENDS_IT % "").replace("write(bell, rx.ask", """
        loop { choose { when (true) { break; } when (true) { write(data, rx.pad, true); poll(data); } } }
        write(bell, rx.ask""")
    assert check(tmp_path, text, f"-DLATER={later}", status=3)["cause"] == "default_bound"
