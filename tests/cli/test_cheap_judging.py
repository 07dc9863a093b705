"""What hangs cost a search by levels, in states."""
from cli_support import ROOT, run_json

# The link can fail only once, so the second poll never does.
SPARE_LINK = """fabric { link_failures = 1; } may_abort link_failures > 0;
host a { } host b { mem x: 0..3; } qp q: a <-> b; qp spare: a <-> b { path = 1; }
service sender on a {
  write(q, b.x, 1);
  if (poll(q) != OK) { write(spare, b.x, 1); if (poll(spare) != OK) { %s } }
}
process reader on b { await (x == 1); }"""

RACES = """fabric { } host a { } host b { mem x[6]: 0..2; }
qp p: a <-> b { depth = 8; unplaced = 8; } qp q: a <-> b { depth = 8; unplaced = 8; }
process writer on a {
  for (i in 0..5) { write(p, b.x[i], 1); write(q, b.x[i], 2); }
}
process reader on b { await (x[0] != 0); await (x[1] != %d); }"""

# After its posts the poster waits for ever, and the invariant makes a step of each write.
LATE_HANG = """fabric { } host a { mem never: bool; } host b { mem x: 0..3; }
qp q: a <-> b { depth = 4; unplaced = 4; } stream s: 9; invariant b.x < 3;
process poster on a { %s write(q, b.x, 1); write(q, b.x, 2); await (never); deliver(s, 9); }"""


def check(tmp_path, text, *flags, status=0):
    (tmp_path / "a.ring").write_text(text)
    return run_json("check", tmp_path / "a.ring", *flags, status=status)[0]


def test_an_abort_that_no_run_meets_costs_no_states(tmp_path):
    aborts, fails = (check(tmp_path, SPARE_LINK % end) for end in ("abort;", "assert(false);"))
    assert aborts["states"] == fails["states"]


def test_a_services_abort_does_not_multiply_the_states_of_other_threads(tmp_path):
    text = """fabric { link_failures = 1; } host tx { } host rx { mem word[6]: bool; }
        qp lane[6]: tx <-> rx { reliable = true; } qp probe: tx <-> rx { path = 1; }
        process writer[i in 6] on tx { write(lane[i], rx.word[i], true); poll(lane[i]); }
        service watchdog on tx { write(probe, rx.word[0], true); if (poll(probe) != OK) { %s; } }
        may_abort link_failures > 0;"""
    returns, aborts = (check(tmp_path, text % end) for end in ("return", "abort"))
    assert aborts["states"] <= 2 * returns["states"]


def test_only_a_race_that_is_read_is_taken_in_each_order(tmp_path):
    every_order = check(tmp_path, RACES % 0, "--without=unread-races")
    assert check(tmp_path, RACES % 0)["states"] < every_order["states"]
    for last in (1, 2):
        assert check(tmp_path, RACES % last, status=1)["violation"]["kind"] == "stuck"


def test_a_race_is_read_even_by_a_step_that_changes_nothing():
    path = ROOT / "tests/litmus/stuck-once-a-race-ends-badly-beside-a-live-goal.ring"
    [result] = run_json("check", path, "--exhaustive", status=1)
    assert result["violation"]["depth"] == 0


def test_a_trace_replays_beside_an_unread_race_with_too_many_orders_to_list(tmp_path):
    text = """fabric { } host a { } host b { mem x: 0..12; mem flag: 0..2; }
        qp lane[6]: a <-> b; qp flags: a <-> b { path = 1; reliable = true; }
        process writer on a {
          for (n in 1..12) { write(lane[n % 6], b.x, n); }
          write(flags, b.flag, 1); write(flags, b.flag, 2);
        }
        process reader on b { await (flag != 0); assert(flag != 1); }
        service auditor on b { await (flag == 2); var seen: 0..12 = x; await (x == seen + 1); }"""
    assert check(tmp_path, text, "--exhaustive", status=1)["violation"]["kind"] == "assertion"


def test_eager_deliveries_rule_out_a_shorter_hang_with_no_further_search(tmp_path):
    deliveries = " ".join(f"deliver(s, {n});" for n in range(1, 9))
    found = check(tmp_path, LATE_HANG % deliveries, "--exhaustive", "--max-states=2", status=1)["violation"]
    assert (found["kind"], found["minimal"]) == ("stuck", True)


# The peer reads the cursor only once it has an answer, which is posted behind the stores.
CURSOR = """fabric { stores = 30; } host a { mem seen: 0..8; mem credit: 0..8; }
host b { mem cursor: 0..8; mem asked: bool; }
qp q: a <-> b { depth = 8; unplaced = 8; } qp answers: a <-> b;
process keeper on b {
  for (i in 1..8) { %s cursor = i; write(q, a.credit, i); if (asked) { break; } }
  send(answers, 0);
}
process peer on a {
  write(q, b.asked, true, signaled = false); recv(answers);
  read(q, b.cursor, seen); poll(q); assert(seen >= credit);
}"""


def test_a_store_buffer_that_nobody_can_see_yet_does_not_lag(tmp_path):
    lagging = check(tmp_path, CURSOR % "", "--without", "gated-commits")
    assert check(tmp_path, CURSOR % "")["states"] < lagging["states"]


def test_only_the_last_store_before_a_post_is_a_step(tmp_path):
    one, three = (check(tmp_path, CURSOR % ("cursor = 0;" * n), "--without", "gated-commits") for n in (0, 2))
    assert one["states"] == three["states"]
