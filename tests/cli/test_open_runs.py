"""What a search left open decides neither `minimal`, nor the list of kinds, nor a `safe` for every length."""
import re

import pytest
from cli_support import LITMUS, one_line, run, run_json

# A copy of the add can run again after the reset. The assertion fails with no stray, but only after the chat.
TWO_BUGS = """
param CHAT = 10; param MOST = 1;
fabric { } host a { mem got: 0..3; } host b { mem next: 0..3; }
qp counter: a <-> b; qp talk: a <-> b;
process taker on a {
  fetch_add(counter, b.next, 1, got); poll(counter);
  for (n in 0..CHAT) { send(talk, 0); poll(talk); recv(talk); }
  assert(false);
}
process owner on b {
  for (n in 0..CHAT) { recv(talk); if (n == 0) { reset(counter); } send(talk, 0); poll(talk); }
}
invariant b.next <= MOST;
"""

# The first word can be missing only with more room than the default `unplaced`.
NEEDS_ROOM = """
fabric { } host a { } host b { mem first: bool; mem rest: mod 2; mem rung: bool; }
qp mail: a <-> b; qp bell: a <-> b;
process writer on a {
  write(mail, b.first, true); poll(mail);
  for (n in 1..6) { write(mail, b.rest, n); poll(mail); }
  write(bell, b.rung, true);
}
process reader on b { await (rung); assert(first); }
final b.rest == 1;
"""

SHORT_PATHS = """
param N = 1; param BAD_SIZE = 0; param TRIES = 7;
const ONE = N == 1;
const NONE = N == 0;
fabric { when_full = wait; } host a { } host b { mem x: bool; } qp q: a <-> b; stream s: N;
process sender on a {
  if (NONE) { for (n in 1..5) { write(q, b.x, true); } }
  if (ONE && BAD_SIZE > 0) {
    var room: 0..TRIES;
    while (room < TRIES && has_room(q)) { write(q, b.x, true); room += 1; }
    assert(room != BAD_SIZE);
  }
  for (n in 1..N) { deliver(s, n); }
}
process reaper on a { if (NONE) { poll(q); } }
"""

MOTH = """
param N = 1; param STARVES = true;
const ONE = N == 1;
fabric { } host a { mem lit: bool; } stream s: N;
process sender on a { for (n in 1..N) { deliver(s, n); } }
service lamp on a { loop { lit = true; mfence; lit = !STARVES; mfence; progress; } }
service moth on a { if (ONE) { loop { await (lit); fair progress; } } }
exempt moth when !ONE;
"""


@pytest.fixture
def file_of(tmp_path):
    def write(text):
        (tmp_path / "a.ring").write_text(text)
        return tmp_path / "a.ring"
    return write


def check(*arguments, status):
    return run_json("check", *arguments, "--workers=1", status=status)[0]


def all_kinds(*arguments):
    text = run("check", *arguments, "--all-kinds", status=1).stdout
    return set(re.findall(r"^violation \((\w+)\)", text, re.M)), one_line(text)


@pytest.mark.parametrize("steps", ["--exhaustive", "--reference", "--small-steps"])
def test_a_stray_gives_the_shortest_violation(file_of, steps):
    found = check(file_of(TWO_BUGS), steps, status=1)["violation"]
    assert (found["kind"], found["minimal"]) == ("invariant", True)


def test_a_search_for_hangs_does_not_deepen_a_strays_violation(file_of):
    file = file_of(TWO_BUGS.replace("assert(false);", "await (got == 3);") + "stream owed: 1;")
    found, told = (check(file, *more, status=1)["violation"] for more in ([], ["-Dfabric.copies.counter=8"]))
    assert (found["kind"], found["depth"]) == ("invariant", told["depth"])


def test_a_harmless_stray_leaves_the_trace_minimal(file_of):
    found = check(file_of(TWO_BUGS), "-DMOST=3", status=1)["violation"]
    assert (found["kind"], found["minimal"]) == ("assertion", True)


def test_all_kinds_has_those_that_need_a_stray(file_of):
    assert all_kinds(file_of(TWO_BUGS), "-DCHAT=0")[0] == {"assertion", "invariant"}


def test_all_kinds_has_those_that_need_more_room(file_of):
    assert all_kinds(file_of(NEEDS_ROOM))[0] == {"assertion", "final"}


def test_all_kinds_says_that_an_endless_bound_may_hide_one(file_of):
    text = NEEDS_ROOM + """host c { mem beat: mod 2; } qp pulse: a <-> c;
        service beater on a { loop { for (n in 0..1) { write(pulse, c.beat, n); poll(pulse); } } }
        process listener on c { await (beat == 1); assert(false); }"""
    assert "Other kinds of violation may need more room" in all_kinds(file_of(text))[1]


def test_any_length_asks_for_a_size_that_only_one_length_can_see(file_of):
    assert "`depth = 4;`" in check(file_of(SHORT_PATHS), "-DN=any", "-DBAD_SIZE=5", status=3)["reason"]


def test_a_raise_for_one_length_passes_no_size_that_another_can_see(file_of):
    found = check(file_of(SHORT_PATHS), "-DN=any", "-DBAD_SIZE=4", status=1)["violation"]
    assert (found["kind"], found["with"]) == ("assertion", "N=1")


def test_any_length_heeds_a_fair_goal_of_one_length(file_of):
    file = file_of(MOTH)
    assert check(file, "-DN=any", status=1)["violation"]["kind"] == "starved"
    check(file, "-DN=any", "-DSTARVES=false", status=0)


def test_any_length_tells_what_only_one_length_assumes_or_misses(file_of):
    file = file_of("""param N = 1; const ONE = N == 1; fabric { } host a { mem lit: bool; } stream s: N;
        process sender on a { if (ONE) { assume(lit);
          cover("lit"); }
          for (n in 1..N) { deliver(s, n); } }""")
    coverage = check(file, "-DN=any", "--require-covers", status=3)["coverage"]
    assert [(item["line"], item["held"], item["cut"]) for item in coverage["assumed"]] == [(2, False, True)]
    assert [item["line"] for item in coverage["unreached_statements"]] == [3]
    assert coverage["covers"] == [{"name": "lit", "reached": False}]


@pytest.mark.parametrize("waits", ["N == 0", "N != 1"])
def test_a_raise_for_one_length_gives_no_room_to_another(file_of, waits):
    file = file_of("""param N = 2; const WAITS = %s; fabric { } host a { } host b { mem x: bool; }
        qp q: a <-> b { frees = WAITS ? ack : poll; } stream s: N;
        process sender on a { for (n in 1..6) { write(q, b.x, true); } for (n in 1..N) { deliver(s, n); } }
        """ % waits)
    found = check(file, "-DN=any", status=1)["violation"]
    assert (found["kind"], found["with"]) == ("overflow", "N=1")


def test_all_kinds_has_each_kind_though_all_need_more_room(file_of):
    second = "process copier on b { await (rung); var one: 1..1 = first; } final b.rest == 0;"
    assert all_kinds(file_of(NEEDS_ROOM.replace("final b.rest == 1;", second)))[0] == {"assertion", "range"}


FILL = "if (!has_room(q)) { poll(q); open -= 1; } write(q, rx.slot, true); open += 1;"
NOTIFY = "send(r, 0); if (poll(r) != OK) { reset(r); } else { sent += 1; }"


@pytest.mark.parametrize(("body", "limit"), [(FILL, "open < 5"), (NOTIFY, "sent < 5"),
                                             (FILL + NOTIFY, "open < 5 || sent < 5")],
                         ids=["depth", "notices", "both"])
def test_no_size_of_a_visible_bound_gives_a_shorter_trace_than_a_minimal_one(file_of, body, limit):
    file = file_of(f"""fabric {{ }} host tx {{ }} host rx {{ mem slot: bool; }}
        qp q: tx <-> rx; qp r: tx <-> rx {{ rnr = fail; }}
        process p on tx {{
          var open: 0..12; var sent: 0..12;
          for (n in 1..8) {{ {body} assert({limit}, "too many"); }}
          assert(false);
        }}""")
    found = check(file, status=1)["violation"]
    roomy = check(file, "-Dfabric.depth=5", "-Dfabric.notices=5", status=1)["violation"]
    assert roomy["depth"] < found["depth"] and found["doubt"] == "default_bound"


# The first assertion fails only with the default `depth`. With more, the sender goes on as a test says.
BY_SIZE = """fabric { loss = 1; } host tx { } host rx { mem x: bool; mem y: 0..2; mem w[12]: bool; }
    qp q: tx <-> rx { reliable = true; } qp p: tx <-> rx;
    qp c: tx <-> rx { reliable = true; depth = 8; unplaced = 8; }
    process sender on tx {
      %s
      for (i in 1..4) { write(q, rx.x, 1, signaled = false); }
      if (!has_room(q)) { for (i in 1..12) { choose { when (true) { } } } assert(false, "full"); }
      %s
    }
    service owner on rx { %s }"""
SHORTER_WITH_ROOM = {
    "strays": (BY_SIZE % ("write(p, rx.y, 1); poll(p); send(c, 0);",
                          "write(c, rx.w[0], {1 for i in 0..11}); flush(c);"
                          "poll(c); poll(c); poll(c); assert(false);",
                          "recv(c); reset(p); await (w[0] && w[11]);"), "posts.q=5"),
    "late receives": ("""fabric { } host tx { } host rx { mem x: bool; mem z: bool; }
        qp q: tx <-> rx { rnr = fail; } qp c: tx <-> rx;
        process sender on tx { for (i in 1..5) { send(q, 0); poll(q); } write(c, rx.z, 1); send(c, 0); }
        service owner on rx {
          var got: 0..5;
          await (z); while (has_notice(q)) { recv(q); got += 1; }
          if (got == 4) { x = true; }
          recv(c); reset(c);
        }
        invariant !rx.x;""", "notices.q=5"),
    "notices outnumber receives": ("""fabric { } host tx { } host rx { mem w[12]: bool; }
        qp q: tx <-> rx { rnr = fail; unplaced = 16; } stream s: 20;
        process sender on tx {
          send(q, 0, signaled = false); send(q, 0); poll(q);
          write(q, rx.w[0], {1 for i in 0..11}); send(q, 0); send(q, 0); send(q, 0);
        }
        service owner on rx { await (w[11]); await (has_notice(q)); assert(!w[0]); }
        process other on rx {
          for (i in 1..8) { choose { when (true) { deliver(s, i); } } } assert(false);
        }""", "notices.q=5"),
    "a way out finds the queue full": ("""fabric { } host tx { mem never: bool; } host rx { mem x: bool; }
        qp q: tx <-> rx;
        process sender on tx {
          var sent: 0..7;
          while (sent < 7 && has_room(q)) { write(q, rx.x, 1, signaled = false); sent += 1; }
          assert(sent != 4);
          if (sent == 7) { await (never); }
        }""", "depth=7"),
}


@pytest.mark.parametrize("case", SHORTER_WITH_ROOM)
def test_every_way_to_find_a_queue_full_leaves_the_trace_in_doubt(file_of, case):
    text, room = SHORTER_WITH_ROOM[case]
    found = check(file_of(text), status=1)["violation"]
    roomy = check(file_of(text), f"-Dfabric.{room}", status=1)["violation"]
    assert roomy["depth"] < found["depth"] and found["doubt"] == "default_bound"


def test_the_search_for_a_late_hang_forgets_no_full_bound(file_of):
    file = file_of("""fabric { } host tx { mem credit: bool; } host rx { }
        qp q: tx <-> rx { rnr = fail; } qp side: tx <-> rx { rnr = fail; notices = 4; }
        service p on tx {
          var sent: 0..12; var is_full: bool;
          loop {
            if (is_full) { send(side, 0); if (poll(side) != OK) { await (credit); } }
            else { send(q, 0); if (poll(q) != OK) { is_full = true; } else { sent += 1; } assert(sent < 5); }
            progress;
          }
        }""")
    assert check(file, status=1)["violation"]["doubt"] == "default_bound"


def test_queues_that_fill_at_any_size_leave_the_trace_in_doubt(file_of):
    file = file_of("""fabric { } host a { mem x: 0..9; } host b { mem y: bool; } qp q[i in 2]: a <-> b;
        service fill[i in 2] on a { loop { if (!has_room(q[i])) { poll(q[i]); } write(q[i], b.y, true); } }
        process w on a { for (i in 1..6) { x = i; mfence; } }
        process r on a { await (x == 6); assert(false); }""")
    assert check(file, status=1)["violation"]["doubt"] == "default_bound"


def test_no_private_stores_make_a_minimal_trace_longer(file_of):
    file = file_of("""fabric { crashes = 1; } host a crashes { mem log[8]: bool persistent; }
        process p on a { for (i in 0..7) { log[i] = true; } assert(false); }""")
    found = check(file, status=1)["violation"]
    roomy = check(file, "-Dfabric.stores=8", status=1)["violation"]
    assert (found["minimal"], found["depth"]) == (True, roomy["depth"])


def test_no_unwatched_bound_makes_a_minimal_trace_longer(file_of):
    text = """fabric { } host a { } host b { mem y: mod 2; mem x: 0..2; } qp q: a <-> b; qp side: a <-> b;
        stream messages: 1;
        process p on a {
          for (i in 1..6) { write(q, b.y, i); poll(q); }
          for (j in 0..1) { send(side, 0); poll(side); recv(side); }
          deliver(messages, 2);
        }
        process r on b {
          for (j in 0..1) { recv(side); if (j == 0) { reset(q); reset(q); } send(side, 0); poll(side); }
        }
        invariant b.x + b.y < 4;"""
    found = check(file_of(text), status=1)["violation"]
    roomy = check(file_of(text), "-Dfabric.unplaced=10", status=1)["violation"]
    assert (found["minimal"], found["depth"]) == (True, roomy["depth"])


@pytest.mark.parametrize("error", ["LINK", "DEATH"])
def test_a_write_passes_a_revoked_read_after_its_path_has_failed(error):
    result = check(LITMUS / "write-passes-a-revoked-read.ring", f"-DERROR={error}", status=1)
    assert result["violation"]["kind"] == "final"


def test_random_runs_meet_that_write_after_a_death():
    file = LITMUS / "write-passes-a-revoked-read.ring"
    result, = run_json("simulate", file, "-DERROR=DEATH", "--runs", "1000000", status=1)
    assert result["violation"]["kind"] == "final"


def test_all_kinds_says_that_it_sought_no_cycle(file_of):
    assert "`starved` is sought only" in all_kinds(file_of(MOTH + "process bad on a { assert(lit); }"))[1]
