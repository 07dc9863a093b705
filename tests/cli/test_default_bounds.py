"""A bound that the variant does not state decides no `safe`, no `stuck` and no claim of `minimal`."""
import pytest
from cli_support import ROOT, WEAK_SAFE, one_line, run, run_json

# Both threads get in only if a flag is still buffered behind LATER stores.
RACE = """param LATER = 2;
fabric { %s }
host h { mem flag[2]: 0..1; mem pad[2]: 0..1; mem inside: 0..2; }
process p[i in 2] on h {
  flag[i] = 1;
  for (n in 1..LATER) { pad[i] = n %% 2; }
  if (flag[1 - i] == 0) { %s }
}
final h.pad[0] + h.pad[1] <= 2;
"""
EXCLUSIVE = "assert(cpu_fetch_add(inside, 1) == 0);"

# On each queue pair, the reader fails only if the first write is unplaced behind the given number of others.
LAGS = """fabric { }
host tx { } host rx { mem first[2]: 0..1; mem pad[2]: 0..1; mem told[2]: bool; }
qp data[2]: tx <-> rx { %s }
qp free: tx <-> rx;
qp bell: tx <-> rx;
process writer on tx {
  write(data[0], rx.first[0], 1); poll(data[0]);
  for (n in 1..%d) { write(data[0], rx.pad[0], n %% 2); poll(data[0]); }
  write(free, rx.first[1], 1); poll(free);
  for (n in 1..%d) { write(free, rx.pad[1], n %% 2); poll(free); }
  write(bell, rx.told[0], true); poll(bell);
}
process reader on rx { await (told[0]); assert(%s); }
final rx.pad[0] + rx.pad[1] <= 2;
"""

HEARTBEAT = """fabric { %s } host tx { } host rx { mem beat: mod 2; }
qp link: tx <-> rx;
service heart on tx { var n: mod 2 = 0; loop { n += 1; write(link, rx.beat, n); poll(link); } }
process listener on rx { await (beat == 1); }
"""


def variant(folder, text):
    (folder / "a.ring").write_text(text)
    return folder / "a.ring"


def check(*arguments, status):
    [result] = run_json("check", *arguments, "--workers", 2, status=status)
    return result


@pytest.mark.parametrize("later, stores", [(2, 8), (9, 16), (20, 32)])
def test_a_violation_behind_the_default_stores_is_the_verdict(tmp_path, later, stores):
    trace = tmp_path / "a.trace"
    file = variant(tmp_path, RACE % ("", EXCLUSIVE))
    result = check(file, f"-DLATER={later}", "--trace-out", trace, status=1)
    assert (result["raised"], result["params"]) == ({"stores": stores}, {"LATER": later})
    assert (result["violation"]["with"], result["violation"]["minimal"]) == (f"fabric.stores={stores}", True)
    assert "assertion" in run("replay", trace, status=1).stdout


@pytest.mark.parametrize("option", ["--exhaustive", "--small-steps", "--reference", "--literal"])
def test_no_choice_of_steps_lets_it_pass(tmp_path, option):
    assert check(variant(tmp_path, RACE % ("", EXCLUSIVE)), option, status=1)["raised"] == {"stores": 8}


def test_a_sweep_fails_on_it(tmp_path):
    file = variant(tmp_path, RACE % ("", EXCLUSIVE))
    results = run_json("check", file, "-DLATER=2,3", status=1)
    assert [result["verdict"] for result in results] == ["violation"] * 2
    run("check", file, "-DLATER=2,3", "--literal", status=1)


def test_a_hidden_hang_is_the_verdict(tmp_path):
    file = variant(tmp_path, RACE % ("", "if (cpu_fetch_add(inside, 1) == 1) { await(inside == 0); }"))
    assert check(file, status=1)["violation"]["kind"] == "stuck"


def test_a_stated_bound_stands_even_if_it_is_the_default(tmp_path):
    assert "raised" not in check(variant(tmp_path, RACE % ("stores = 2;", EXCLUSIVE)), status=0)
    assert "raised" not in check(variant(tmp_path, RACE % ("", EXCLUSIVE)), "-Dfabric.stores=2", status=0)


def test_only_the_queue_pairs_that_state_no_bound_are_raised(tmp_path):
    both = LAGS % ("unplaced = 3;", 4, 12, "first[0] == 1")
    assert check(variant(tmp_path, both), status=0)["raised"] == {"unplaced.free": 20}
    found = check(variant(tmp_path, LAGS % ("unplaced = 3;", 4, 12, "first[1] == 1")), status=1)
    assert found["violation"]["with"] == "fabric.unplaced.free=20"


@pytest.mark.parametrize("reply", ["",
                                   "process a on rx { send(link, 1); } process b on tx { recv(link); }"])
def test_the_notices_of_a_pool_are_raised_too(tmp_path, reply):
    text = """fabric { %s } host tx { } host rx { mem last: 0..6; }
        receives pool on rx: 1; qp link: tx <-> rx { receives = pool; }
        process sender on tx { for (n in 1..6) { write(link, rx.last, n, imm = n); poll(link); } }
        process hoarder on rx {
          var posted: 1..6 = 1;
          while (posted < 6 && last == posted) { post_recv(pool); posted += 1; }
          assert(last < 6);
          for (n in 1..6) { recv(link); if (n == posted && n < 6) { post_recv(pool); posted += 1; } }
        }""" + reply
    assert check(variant(tmp_path, text % ""), status=1)["raised"]["notices.link"] == 8
    check(variant(tmp_path, text % "depth = 4;"), status=1)
    check(variant(tmp_path, text % "notices = 4;"), status=0)


def test_the_stale_requests_of_many_resets_are_raised_too(tmp_path):
    # The receiver fails only if all nine writes arrive after the sender's last reset.
    path = variant(tmp_path, """fabric { cpu = sc; } host tx { } host rx { mem x[9]: bool; mem go: bool; }
        qp q: tx <-> rx { unplaced = 1; } qp side: tx <-> rx;
        process sender on tx {
          reset(q);
          for (n in 0..8) { write(q, rx.x[n], true); reset(q); } write(side, rx.go, true);
        }
        process receiver on rx {
          await (go); settle(q);
          if (forall (i in 0..8) !x[i]) { assert(exists (i in 0..8) !x[i]); }
        }""")
    assert check(path, status=1)["raised"] == {"stale.q": 16}


@pytest.mark.parametrize("srd", [0, 1])
def test_a_missed_receive_is_searched_again_with_late_ones(tmp_path, srd):
    path = ROOT / "tests/litmus/load-passes-late-receive.ring"
    options = [f"-DSRD={srd}", "--trace-out", tmp_path / "late.trace"]
    assert check(path, *options, status=1)["raised"] == {"late_receives.q": 1}
    run("replay", tmp_path / "late.trace", status=1)
    check(path, *options, "--literal", status=1)
    assert check(path, *options, "-DFENCE=1", status=0)["raised"] == {"late_receives.q": 1}


@pytest.mark.parametrize("cpu", ["tso", "arm"])
def test_a_recv_behind_a_post_recv_is_searched_again_with_late_receives(cpu):
    command = [ROOT / "tests/litmus/unshared-recv-is-no-fence.ring", f"-Dfabric.cpu={cpu}"]
    result = check(*command, status=1)
    assert (result["violation"]["kind"], result["raised"]["late_receives.link"]) == ("final", 1)
    check(*command, "-DFENCE=true", status=0)


@pytest.mark.parametrize("name, status", [("follows-stores", 0), ("can-be-missed", 1)])
@pytest.mark.parametrize("steps", [[], ["--literal"]])
def test_a_job_makes_the_receive_of_a_recv_late_where_that_matters(name, status, steps):
    result = check(ROOT / f"tests/litmus/returned-receive-{name}.ring", *steps, status=status)
    assert result["raised"]["late_receives.q"] == 1


@pytest.mark.parametrize("srd", ["false", "true"])
def test_a_job_lets_a_load_pass_a_recv_that_follows_no_store(srd):
    command = [ROOT / "tests/litmus/returned-receive-can-be-missed.ring", "-DSTORES=false", f"-DSRD={srd}"]
    assert check(*command, status=1)["raised"]["late_receives.q"] == 1
    check(*command, "-DFENCE=true", status=0)


@pytest.mark.parametrize("pool", ["false", "true"])
@pytest.mark.parametrize("by_read", ["false", "true"])
def test_a_job_lets_a_late_receive_ring_after_its_adapter_has_seen_the_doorbell(pool, by_read):
    path = ROOT / "tests/litmus/efa-late-receive-stays-unseen.ring"
    command = [path, f"-DPOOL={pool}", f"-DBY_READ={by_read}"]
    check(*command, status=1)
    check(*command, "-DFENCE=true", status=0)


@pytest.mark.parametrize("name, options, late", [("poll", [], "inbox"), ("signal", [], "inbox")])
def test_a_job_has_late_receives_where_they_hide_something_though_none_is_missed(name, options, late):
    command = [ROOT / f"tests/litmus/late-receive-hides-a-{name}.ring", *options]
    assert check(*command, status=1)["raised"][f"late_receives.{late}"] == 1
    check(*command, "-DFENCE=true", status=0)


def test_a_pool_that_is_never_missed_needs_late_receives_only_on_arm():
    path = ROOT / "tests/litmus/credit-follows-late-receive.ring"
    assert "raised" not in check(path, "-DSTORE=1", status=0)
    assert check(path, "-DSTORE=1", "-Dfabric.cpu=arm", status=1)["raised"] == {"late_receives.q": 1}


def test_an_option_for_one_queue_pair_repeats_the_search(tmp_path):
    file = variant(tmp_path, LAGS % ("", 6, 0, "first[0] == 1"))
    assert check(file, status=1)["raised"] == {"unplaced.data[0]": 10}
    assert "raised" not in check(file, "-Dfabric.unplaced.data[0]=10", status=1)
    assert "unknown queue pair 'date'" in run("check", file, "-Dfabric.unplaced.date=10", status=2).stderr


def test_a_trace_with_a_raised_bound_is_tried_on_an_edited_variant(tmp_path):
    text, trace = LAGS % ("", 0, 6, "first[1] == 1"), tmp_path / "a.trace"
    check(variant(tmp_path, text), "--trace-out", trace, status=1)
    run("replay", trace, "--on", variant(tmp_path, text + "// The same."), status=1)
    mended = text.replace("free", "renamed").replace("first[1] == 1", "first[1] <= 1")
    run("replay", trace, "--on", variant(tmp_path, mended), status=0)


def test_the_safe_stands_once_no_step_waits():
    result = check(WEAK_SAFE, status=0)
    assert (result["raised"], result["params"]) == ({"unplaced.q": 8}, {"N": 2})
    assert result["bounds"]["waited"] == []
    assert "this search had `-D fabric.unplaced.q=8`" in one_line(run("check", WEAK_SAFE, status=0).stdout)


def test_what_only_more_room_reaches_is_covered(tmp_path):
    text = RACE % ("", "cpu_fetch_add(inside, 1);") + 'cover "both": h.inside == 2;'
    check(variant(tmp_path, text), "--require-covers", status=0)


def test_endless_waiting_is_undecided_until_the_bound_is_stated(tmp_path):
    result = check(variant(tmp_path, HEARTBEAT % ""), status=3)
    assert result["verdict"] == "incomplete" and "state it, as with `unplaced = 5;`" in result["reason"]
    assert "still waits with `unplaced = 320` on link" in result["reason"]
    check(variant(tmp_path, HEARTBEAT % "unplaced = 5;"), status=0)


@pytest.mark.parametrize("more, status", [
    ("", 0), ("final h.ticks[0] < 2;", 0), ("invariant h.ticks[0] + h.other < 2;", 3),
    ("process watcher on h { await (ticks[1] == 1); }", 3)])
def test_a_clock_that_nothing_reads_needs_no_bound(tmp_path, more, status):
    text = """fabric { } host h { mem ticks[2]: mod 2; mem other: 0..1; } process p on h { }
        service clock[i in 2] on h { loop { ticks[i] += 1; } }"""
    result = check(variant(tmp_path, text + more), status=status)
    assert ("raised" in result) == (status != 0)


def test_a_probe_that_nothing_reads_needs_no_bound(tmp_path):
    text = (HEARTBEAT % "").replace("await (beat == 1);", "")
    assert "raised" not in check(variant(tmp_path, text), status=0)


def test_a_search_that_outgrows_its_budget_is_undecided(tmp_path):
    text = (HEARTBEAT % "").replace("n += 1;", "n = any(0, 1);").replace("await (beat == 1);", """
        var seen: 0..1 = 0; while (beat == 0) { seen = beat; }""")
    result = check(variant(tmp_path, text + "invariant rx.beat < 2;"), status=3)
    assert "state it, as with `unplaced = 5;`" in result["reason"] and "320" not in result["reason"]


def test_a_state_that_would_be_too_wide_is_undecided(tmp_path):
    file = variant(tmp_path, """fabric { } host h { mem m[16384]: 0..1 << 40; }
        process p on h { var own[16378]: 0..1 << 40;
          for (i in 0..11) { own[i] = m[16383 - i]; m[i] = own[i] + 1; } } invariant h.m[0] != 7;""")
    assert "bytes" in run("check", file, "-Dfabric.stores=8", status=2).stderr
    assert "still waits with `stores = 6`" in check(file, status=3)["reason"]


@pytest.mark.parametrize("broken_at", ["MESSAGES == 0", "MESSAGES > 3"])
def test_a_proof_for_any_length_raises_them_too(tmp_path, broken_at):
    race = RACE % ("", f"if (BROKEN) {{ {EXCLUSIVE} }}")
    text = f"param MESSAGES = 0; const BROKEN = {broken_at};\n{race}"
    found = check(variant(tmp_path, text), "-DMESSAGES=any", status=1)
    assert found["violation"]["with"] == f"MESSAGES={found['length']['searched']} fabric.stores=8"


def test_parts_are_raised_too():
    result = check(ROOT / "bench/wide-night/cursor-rewind.ring", "-DRINGS=2", status=0)
    assert result["method"] == "parts" and result["raised"].keys() == {"unplaced.link[1]", "unplaced.link[3]"}
    assert all(wait["bound"] == "depth" for wait in result["bounds"]["waited"])


# The header can be late only behind five more writes on its queue pair, which %s picks.
LATE_HEADER = """param MESSAGES = 3; const SHORT = MESSAGES <= 1; const LANES = %s;
fabric { } host tx { mem head: 0..MESSAGES; } host rx { mem body[6]: bool; mem tail: 0..MESSAGES; }
qp bulk[LANES]: tx <-> rx; qp link: tx <-> rx; stream messages: MESSAGES;
process producer on tx {
  if (%s) { for (i in 0..5) { write(bulk[LANES - 1], rx.body[i], true); poll(bulk[LANES - 1]); } }
  for (n in 1..MESSAGES) { await (head == n - 1); write(link, rx.tail, n); poll(link); }
}
process consumer on rx {
  for (n in 1..MESSAGES) {
    await (tail >= n);
    %s
    deliver(messages, n); write(link, tx.head, n); poll(link);
  }
}"""


@pytest.mark.parametrize("lanes, sends, lane", [("1", "SHORT", 0), ("SHORT ? 2 : 1", "SHORT", 1),
                                                ("SHORT ? 1 : 2", "true", 0)])
def test_a_short_length_with_code_or_queue_pairs_of_its_own_is_raised_too(tmp_path, lanes, sends, lane):
    use = "if (SHORT) { assert(body[0]); } else { await (body[0] || !%s); }" % sends
    result = check(variant(tmp_path, LATE_HEADER % (lanes, sends, use)), "-DMESSAGES=any", status=1)
    assert result["violation"]["with"] == f"MESSAGES=1 fabric.unplaced.bulk[{lane}]=10"


def test_a_length_is_raised_before_the_next_is_searched(tmp_path):
    file = variant(tmp_path, LATE_HEADER % ("1", "true", "assert(body[0] && n < 3);"))
    result = check(file, "-DMESSAGES=any", status=1)
    assert result["violation"]["with"] == "MESSAGES=1 fabric.unplaced.bulk[0]=10"


def test_a_length_that_never_stops_waiting_is_not_called_safe_and_hides_no_later_bug(tmp_path):
    counter = """param MESSAGES = 3; process counter on tx { for (n in 1..MESSAGES) { assert(n < 2); } }"""
    result = check(variant(tmp_path, HEARTBEAT % "" + counter), "-DMESSAGES=any", status=1)
    assert (result["violation"]["with"], result["length"]["skipped"]) == ("MESSAGES=2", True)


def test_what_only_a_short_length_assumes_is_named_and_weakened(tmp_path):
    file = variant(tmp_path, """param MESSAGES = 3; const SHORT = MESSAGES <= 1;
        fabric { } host tx { } host rx { mem body: bool; } qp link: tx <-> rx;
        process producer on tx { if (SHORT) { write(link, rx.body, true); send(link, 0); } }
        process consumer on rx { if (SHORT) { recv(link); assert(body); } }""")
    short, every = (check(file, f"-DMESSAGES={length}", "--assumptions", status=0) for length in (1, "any"))
    assert set(short["assumptions"]) <= set(every["assumptions"])
    assert {"notice"} <= {item["setting"] for item in every["weakenings"] if item["verdict"] == "violation"}


def test_the_bound_of_one_queue_pair_is_not_cleared_unraised(tmp_path):
    file = variant(tmp_path, LAGS % ("", 2, 0, "first[0] == 1"))
    result = check(file, "-Dfabric.unplaced.data[0]=1", status=0)
    assert [larger["verdict"] for larger in result["larger_bounds"]] == ["violation"]


def test_a_replay_takes_the_users_bound_and_not_the_raised_one(tmp_path):
    file = variant(tmp_path, LAGS % ("", 6, 0, "first[0] == 1"))
    check(file, "--trace-out", tmp_path / "a.trace", status=1)
    run("replay", tmp_path / "a.trace", "-Dfabric.unplaced=1", status=0)


# Each send has a receive, and the notices are reaped only at the end.
REAPER = """param N = 5; fabric { %s }
host tx { mem credit: 0..N; } host rx { mem sent: 0..N; mem note: bool; }
receives pool on rx: 2 = 0; qp link: tx <-> rx { receives = pool; transport = %s; } qp side: tx <-> rx;
process sender on tx {
  for (n in 1..N) {
    await (credit == n); send(link, 0); assert(poll(link) == OK); write(side, rx.sent, n); poll(side);
  }
}
process reaper on rx {
  for (n in 1..N) { post_recv(pool); mfence; write(side, tx.credit, n); poll(side); await (sent == n); }
  for (n in 1..N) { recv(link); }
}"""


@pytest.mark.parametrize("options", [[], ["--literal"], ["--small-steps"], ["-Dfabric.stale.link=8"]])
@pytest.mark.parametrize("transport", ["rc", "srd"])
def test_the_default_bound_on_notices_invents_no_violation(tmp_path, transport, options):
    result = check(variant(tmp_path, REAPER % ("", transport)), *options, status=0)
    assert result["raised"]["notices.link"] == 8
    check(variant(tmp_path, REAPER % ("depth = 4;", transport)), *options, status=0)
    check(variant(tmp_path, REAPER % ("notices = 4;", transport)), *options, status=1)


# The consumer gives each receive back at once, and takes the notices at the end.
HOARDER = """param K = 6; param BUG = 0; fabric { } host tx { } host rx { mem told: 0..K; } stream all: K;
    receives pool on rx: 2; qp link: tx <-> rx { receives = pool; } qp side: tx <-> rx;
    process sender on tx {
      for (n in 1..K) {
        send(link, n); poll(link); write(side, rx.told, n); flush(side); poll(side); poll(side);
      }
    }
    process taker on rx {
      for (n in 1..K) { await (told >= n); assert(!BUG); post_recv(pool); }
      for (n in 1..K) { deliver(all, recv(link)); }
    }"""


def test_a_hang_at_the_most_notices_is_undecided(tmp_path):
    text = """param K = 6; fabric { } host tx { } host rx { } qp link: tx <-> rx;
        process sender on tx { for (n in 1..K) { send(link, 0); poll(link); } }"""
    result = check(variant(tmp_path, text), "-DK=5000", "-Dfabric.notices.link=4096", status=3)
    assert "`notices = 4096` on link" in result["reason"]


def test_a_replay_on_the_fix_invents_no_violation(tmp_path):
    trace = tmp_path / "a.trace"
    check(variant(tmp_path, HOARDER), "-DBUG=1", "--trace-out", trace, status=1)
    run("replay", trace, "-DBUG=0", status=0)


def test_a_replay_on_a_variant_needs_no_step_that_passes_a_limit(tmp_path):
    path = variant(tmp_path, """fabric { cpu = sc; } host tx { mem size: 0..20000000 = 20000000; }
        host rx { mem x: bool; } qp link: tx <-> rx; final !rx.x;
        process writer on tx { write(link, rx.x, true); }
        service picker on tx { var n: 0..20000000 = size; n = any(0, n); }""")
    check(path, "--trace-out", tmp_path / "a.trace", status=1)
    run("replay", tmp_path / "a.trace", "--on", path, status=1)


def test_the_search_with_a_larger_depth_keeps_what_was_raised(tmp_path):
    logger = """qp log: tx <-> rx { depth = 1; }
        process logger on tx { write(log, rx.note, true); if (!has_room(log)) { poll(log); } }"""
    result = check(variant(tmp_path, REAPER % ("", "rc") + logger), "-DN=9", status=0)
    assert [each["verdict"] for each in result["larger_bounds"] if "depth" in each["settings"]] == ["safe"]


def test_a_larger_depth_is_not_called_safe_if_a_default_waits_there(tmp_path):
    gate = """host far { } qp gate: far <-> h { depth = 1; when_full = wait; }
        process opener on far {
          write(gate, h.open, false); if (has_room(gate)) { write(gate, h.open, true); }
        }"""
    race = (RACE % ("", EXCLUSIVE)).replace("host h {", "host h { mem open: bool;")
    race = race.replace("process p[i in 2] on h {", "service p[i in 2] on h { await (open);")
    file = variant(tmp_path, race + gate)
    assert [larger["verdict"] for larger in check(file, status=0)["larger_bounds"]] == ["incomplete"]
    check(file, "-Dfabric.depth=8", status=1)


PASSES_A_STORE = """fabric { } host tx { } host rx { mem marked: bool; }
    receives pool on rx: 1 = 0; qp link: tx <-> rx { receives = pool; }
    process sender on tx { send(link, 0); }
    process filler on rx { %s }
    process taker on rx { recv(link); assert(marked); }"""


@pytest.mark.parametrize("cpu", ["tso", "arm"])
@pytest.mark.parametrize("late", [[], ["-Dfabric.late_receives.link=1"]])
def test_a_receive_stays_behind_its_threads_stores(tmp_path, cpu, late):
    options = f"-Dfabric.cpu={cpu}", *late
    check(variant(tmp_path, PASSES_A_STORE % "marked = true; post_recv(pool);"), *options, status=0)
    check(variant(tmp_path, PASSES_A_STORE % "post_recv(pool); marked = true;"), *options, status=1)


@pytest.mark.parametrize("cpu, raised", [("tso", {"late_receives.link": 1}), ("arm", None)])
def test_a_load_passes_a_store_across_a_receive(tmp_path, cpu, raised):
    """The first round has such a run only by an old value, so on x86 the second must follow."""
    text = """fabric { } host tx { } host rx { mem x: bool; mem y: bool; mem saw: 0..2; }
        receives pool on rx: 1 = 0; qp link: tx <-> rx { receives = pool; }
        process filler on rx { x = true; %s post_recv(pool); if (y) { cpu_fetch_add(saw, 1); } }
        process other on rx { y = true; mfence; if (x) { cpu_fetch_add(saw, 1); } }
        final rx.saw > 0;"""
    result = check(variant(tmp_path, text % ""), f"-Dfabric.cpu={cpu}", status=1)
    assert (result["violation"]["kind"], result.get("raised")) == ("final", raised)
    assert "raised" not in check(variant(tmp_path, text % "mfence;"), f"-Dfabric.cpu={cpu}", status=0)


@pytest.mark.parametrize("receives", [1, 2, 4])
def test_all_kinds_has_one_that_needs_a_late_receive(tmp_path, receives):
    text = """fabric { } host tx { } host rx { mem x: bool; mem y: bool; mem saw: 0..2; }
        receives pool on rx: 4 = 0; qp link: tx <-> rx { receives = pool; }
        process filler on rx { x = true; %s if (y) { cpu_fetch_add(saw, 1); } }
        process other on rx { y = true; mfence; if (x) { cpu_fetch_add(saw, 1); } }
        process gambler on tx { var luck: 0..1 = any(0, 1); assert(luck == 0); }
        final rx.saw > 0;"""
    result = check(variant(tmp_path, text % ("post_recv(pool); " * receives)), "--all-kinds", status=1)
    assert {violation["kind"] for violation in result["violations"]} == {"assertion", "final"}


def test_all_kinds_is_safe_only_if_the_first_round_is(tmp_path):
    text = """fabric { } host tx { } host rx { mem x: bool; mem y: bool; mem saw: 0..2; }
        receives pool on rx: 1 = 0; qp link: tx <-> rx { receives = pool; } qp old: tx <-> rx;
        process filler on rx { post_recv(pool); x = true; recv(old); if (y) { cpu_fetch_add(saw, 1); } }
        process sender on tx { send(old, 0); }
        process other on rx { y = true; mfence; if (x) { cpu_fetch_add(saw, 1); } }
        final rx.saw > 0;"""
    assert check(variant(tmp_path, text), "--all-kinds", status=1)["violation"]["kind"] == "final"


def test_the_room_for_late_receives_decides_no_safe_of_all_kinds(tmp_path):
    text = """fabric { } host tx { } host rx { mem x: bool; mem y: bool; mem pad: 0..9; mem saw: 0..2; }
        receives pool on rx: 1 = 0; qp link: tx <-> rx { receives = pool; }
        process filler on rx {
          x = true; for (i in 1..9) { pad = i; } post_recv(pool); if (y) { cpu_fetch_add(saw, 1); }
        }
        process other on rx { y = true; mfence; if (x) { cpu_fetch_add(saw, 1); } }
        final rx.saw > 0;"""
    check(variant(tmp_path, text), "-Dfabric.stores=8", status=0)
    assert check(variant(tmp_path, text), "--all-kinds", status=1)["raised"]["stores"] == 16


def test_the_first_round_lets_a_store_pass_a_load_across_a_receive_on_arm(tmp_path):
    text = """fabric { cpu = arm; } host tx { } host rx { mem slot: bool; mem freed: bool; mem count: 0..1; }
        receives pool on rx: 1 = 0; qp link: tx <-> rx { receives = pool; }
        process reader on rx { count = 1; var was: bool = slot; post_recv(pool); freed = true; assert(!was); }
        process writer on rx { await (freed); mfence; slot = true; }"""
    assert "raised" not in check(variant(tmp_path, text), "--reference", status=1)
    check(variant(tmp_path, text), status=1)


def test_a_receive_that_passes_a_store_is_no_way_out_of_a_hang(tmp_path):
    text = """fabric { } host tx { } host rx { mem marked: bool; }
        receives pool on rx: 1 = 0; qp link: tx <-> rx { receives = pool; depth = 1; when_full = wait; }
        service sender on tx { loop { send(link, 0); poll(link); } }
        service filler on rx { loop { %s mfence; await (!marked); } }
        process taker on rx { loop { recv(link); if (!marked) { break; } marked = false; } }"""
    result = check(variant(tmp_path, text % "marked = true; post_recv(pool);"), status=1)
    assert result["violation"]["kind"] == "stuck"
    assert "raised" not in check(variant(tmp_path, text % "post_recv(pool); marked = true;"), status=0)


# The loop ends only in a round in which each thread misses the other's store.
WAY_OUT = """param N = 1; param FENCE = false; param DEAD = false; fabric { } host tx { }
    host rx { mem x: bool; mem y: bool; mem go: bool; mem done: bool; mem saw: bool; }
    receives pool on rx: N = 0; qp link: tx <-> rx { receives = pool; }
    service sender on tx { loop { send(link, 0); poll(link); } }
    service rival on rx { loop { await (go); go = false; y = true; mfence; saw = x; done = true; } }
    process trier on rx {
      if (DEAD) { await (done); }
      loop {
        go = true; x = true; for (i in 1..N) { post_recv(pool); } if (FENCE) { mfence; } var seen: bool = y;
        await (done); for (i in 1..N) { recv(link); }
        if (!seen && !saw) { break; }
        x = false; y = false; done = false;
      }
    }"""


@pytest.mark.parametrize("option", ["-DN=1", "-DN=2", "--small-steps", "--literal"])
def test_a_load_that_passes_a_store_across_a_receive_is_a_way_out(tmp_path, option):
    path = variant(tmp_path, WAY_OUT)
    check(path, option, status=0)
    assert check(path, option, "-DFENCE=true", status=1)["violation"]["kind"] == "stuck"


def test_replay_on_a_safe_variant_finds_no_hang_that_late_receives_end(tmp_path):
    check(variant(tmp_path, WAY_OUT), "-DDEAD=true", "--trace-out", tmp_path / "a.trace", status=1)
    run("replay", tmp_path / "a.trace", "-DDEAD=false", status=0)


def test_replay_finds_a_hang_that_late_receives_do_not_end(tmp_path):
    path = variant(tmp_path, WAY_OUT.replace("if (!seen && !saw)", "if (seen && !seen)"))
    check(path, "-DDEAD=true", "--trace-out", tmp_path / "a.trace", status=1)
    run("replay", tmp_path / "a.trace", "-DDEAD=false", status=1)


def test_a_deadlock_behind_a_receive_needs_no_late_receives(tmp_path):
    text = PASSES_A_STORE % "marked = true; post_recv(pool); await (!marked);"
    result = check(variant(tmp_path, text), status=1)
    assert (result["violation"]["kind"], result.get("raised")) == ("stuck", None)


def test_random_runs_have_late_receives(tmp_path):
    run("simulate", ROOT / "tests/litmus/load-passes-late-receive.ring", "--runs=100000", status=1)
    path = variant(tmp_path, PASSES_A_STORE % "marked = true; post_recv(pool);")
    assert run_json("simulate", path, "--runs=2000", status=3)[0]["violation"] is None


def test_late_receives_crowd_no_store_out_of_random_runs(tmp_path):
    text = """fabric { %s } host tx { } host rx { mem x: bool; mem y: bool; mem saw: 0..2; }
        receives pool on rx: 2 = 0; qp link: tx <-> rx { receives = pool; }
        process filler on rx {
          x = true; post_recv(pool); post_recv(pool); if (y) { cpu_fetch_add(saw, 1); }
        }
        process other on rx { y = true; mfence; if (x) { cpu_fetch_add(saw, 1); } }
        final rx.saw > 0;"""
    run("simulate", variant(tmp_path, text % ""), "--runs=20000", status=1)
    run("simulate", variant(tmp_path, text % "stores = 2;"), "--runs=20000", status=3)


def test_a_late_receive_can_outlive_the_reset_of_another_thread(tmp_path):
    text = """fabric { } host tx { } host rx { mem begun: bool; mem early: bool; mem over: bool; }
        receives pool on rx: 1 = 0; qp link: tx <-> rx { receives = pool; }
        process filler on rx { post_recv(pool); %s early = !begun; over = true; }
        process resetter on rx { begun = true; reset(link); await (over); if (early) { post_recv(pool); } }"""
    assert check(variant(tmp_path, text % ""), status=1)["violation"]["kind"] == "overflow"
    check(variant(tmp_path, text % "mfence;"), status=0)


def test_a_stated_send_queue_does_not_bound_the_receives(tmp_path):
    (tmp_path / "a.ring").write_text("""
        fabric { } host tx { mem acked: 0..3; } host rx { mem awake: bool; } qp q: tx <-> rx { depth = 2; }
        process sender on tx { for (n in 1..3) { send(q, 0); poll(q); acked = n; } }
        process receiver on rx { awake = true; mfence; for (n in 1..3) { recv(q); } }
        invariant tx.acked < 3 || rx.awake;""")
    result, = run_json("check", tmp_path / "a.ring", status=1)
    assert result["raised"]["notices.q"] > 2
    run("check", tmp_path / "a.ring", "-Dfabric.notices=2", status=0)


@pytest.mark.parametrize("steps", ["--reference", "--literal", "--small-steps"])
def test_chosen_steps_report_what_only_a_later_round_covers(tmp_path, steps):
    (tmp_path / "a.ring").write_text("""fabric { }
        host a { mem x: bool; mem y: bool; mem missed[2]: bool; } host b { }
        receives pool on a: 2 = 1; qp q: a <-> b { receives = pool; }
        process one on a { x = true; post_recv(pool); missed[0] = !y; }
        process other on a { y = true; mfence; missed[1] = !x; }
        cover "both miss": a.missed[0] && a.missed[1];""")
    run("check", tmp_path / "a.ring", steps, "--require-covers", status=0)
