"""`minimal` holds of hangs that merged steps show late, or leave undecided."""
from itertools import permutations

import pytest
from cli_support import ROOT, run_json

# The waiter is lost once it has passed its fence with the flag set, however many loads follow.
ARM = """param N = 1; fabric { cpu = arm; } host tx { }
host rx { mem flag: bool; mem other: 0..1; mem zero: 0..1; mem go: bool; }
qp q: tx <-> rx;
service setter on %s
service neighbour on rx { other = 1; }
process waiter on rx {
  choose {
    when (true) { %s }
    when (true) { go = true; load_fence; for (i in 1..20) { assert(other + zero < 2); } await (!flag); }
  }
}"""
REMOTE = "tx { write(q, rx.flag, true); }"
# The flag comes only after the step that the fence is merged with.
ANSWERING = "rx { await (go); flag = true; }"
LATER_ASSERTION = "for (i in 1..12) { assert(other < 2); } assert(false);"
WATCHDOG = [ROOT / "tests/litmus/abort-beside-a-heartbeat-is-a-way-out.ring",
            "-DBROKEN=true", "-DREPORTS=true"]


def violation(*arguments):
    [result] = run_json("check", *arguments, "--workers", 2, status=1)
    return result["violation"]


@pytest.mark.parametrize("setter", [REMOTE, ANSWERING])
@pytest.mark.parametrize("other_arm", ["", LATER_ASSERTION])
@pytest.mark.parametrize("options", [[], ["--exhaustive"]])
def test_a_shortest_hang_on_arm_needs_no_loads_that_come_after_it(tmp_path, setter, other_arm, options):
    (tmp_path / "a.ring").write_text(ARM % (setter, other_arm))
    found, literal = violation(tmp_path / "a.ring", *options), violation(tmp_path / "a.ring", "--literal")
    assert found["kind"] == literal["kind"] == "stuck"
    assert found["minimal"] and found["depth"] <= literal["depth"]


def test_that_holds_for_any_length(tmp_path):
    counter = "process counter on tx { for (n in 1..N) { mfence; } }"
    (tmp_path / "a.ring").write_text(ARM % (REMOTE, "") + counter)
    found = violation(tmp_path / "a.ring", "-DN=any")
    literal = violation(tmp_path / "a.ring", "-D" + found["with"], "--literal")
    assert found["minimal"] and found["depth"] <= literal["depth"]


@pytest.mark.parametrize("cpu", ["sc", "arm"])
def test_a_violation_behind_a_watchdog_that_posts_and_a_heartbeat_is_known_to_be_the_shortest(cpu):
    assert violation(*WATCHDOG, f"-Dfabric.cpu={cpu}", "-Dfabric.stores=2")["minimal"]


def test_a_limit_in_the_search_for_a_hang_keeps_the_violation():
    [whole] = run_json("check", *WATCHDOG, "--exhaustive", status=1)
    found = violation(*WATCHDOG, "--exhaustive", "--max-states", whole["states"])
    assert (found["kind"], found["depth"]) == ("assertion", whole["violation"]["depth"])
    assert not found["minimal"] and found["doubt"] == "undecided_hang"


# The sender is lost once it has picked its arm. The posts join that step, and each write takes another.
BUSY = """fabric { cpu = sc; %s } host tx { mem never: bool; } host rx { mem x: 0..3; }
qp q: tx <-> rx;
invariant rx.x < 3;
process sender on tx {
  var first: 0..1;
  choose {
    when (true) { %s }
    when (true) { %s write(q, rx.x, first); write(q, rx.x, 2); write(q, rx.x, 1); await (never); }
  }
}"""


@pytest.mark.parametrize("faults", ["", "loss = 1;"])
@pytest.mark.parametrize("other_arm", ["", "choose { when (true) { } when (true) { assert(false); } }"])
@pytest.mark.parametrize("follower", ["", "first = any(0, 1);"])
def test_a_shortest_hang_needs_no_writes_that_are_posted_after_it(tmp_path, faults, other_arm, follower):
    (tmp_path / "a.ring").write_text(BUSY % (faults, other_arm, follower))
    found = violation(tmp_path / "a.ring")
    assert (found["kind"], found["depth"], found["minimal"]) == ("stuck", 1, True)


# Each state has a way out, but from the first ones it takes hundreds of steps.
FAR = """fabric { } host tx { } host rx { mem x: 0..150; }
qp q: tx <-> rx;
invariant rx.x < 150;
process counter on tx { var n: 0..150; while (n < 150) { %s } }"""


@pytest.mark.parametrize("body", [
    "n = n + 1; write(q, rx.x, n); poll(q);",
    "choose { when (true) { } when (true) { n = n + 1; write(q, rx.x, n); poll(q); } }",
])
def test_a_long_way_out_needs_no_search_for_a_hang(tmp_path, body):
    (tmp_path / "a.ring").write_text(FAR % body)
    [whole] = run_json("check", tmp_path / "a.ring", "--exhaustive", status=1)
    # A search with every step would not fit in this limit.
    found = violation(tmp_path / "a.ring", "--exhaustive", "--max-states", whole["states"])
    assert (found["kind"], found["minimal"]) == ("invariant", True)


# The wide state shortens both the long walk and the chain.
TWO_WAYS = """fabric { cpu = sc; } host tx { mem pad[200]: 0..1000000000; } host rx { mem x: 0..2; }
qp q: tx <-> rx;
invariant rx.x < 2 && tx.pad[rx.x] != 1;
process sender on tx {
  var n: 0..1000; var trap: 0..1000000000;
  choose {
    when (true) { write(q, rx.x, 1); poll(q); write(q, rx.x, 2); }
    when (true) { %s }
    when (true) { %s }
  }
}"""
ROUND = "n += 1; write(q, rx.x, n % 2); poll(q);"
NOT_QUIET = "write(q, rx.x, 1); write(q, rx.x, 0);" * 2 + "poll(q);" * 4
ONLY_THE_CHAIN_ENDS = f"{NOT_QUIET} while (n < 1000) {{ {ROUND} }}"
ONLY_THE_WALK_ENDS = f"""{NOT_QUIET} while (n < 200) {{ {ROUND} choose {{
  when (true) {{ }}
  when (n > 20) {{ while (trap < 1000000000) {{ trap += 2; pad[trap % 200] = trap; }} }}
}} }}"""


@pytest.mark.parametrize("arms", permutations([ONLY_THE_CHAIN_ENDS, ONLY_THE_WALK_ENDS]))
def test_minimal_does_not_depend_on_which_state_was_judged_first(tmp_path, arms):
    (tmp_path / "a.ring").write_text(TWO_WAYS % arms)
    check = ["check", tmp_path / "a.ring", "--exhaustive", "--workers", 1]
    [whole] = run_json(*check, status=1)
    [limited] = run_json(*check, "--max-states", whole["states"], status=1)
    assert limited["violation"]["minimal"]


def test_an_event_that_wakes_a_thread_puts_off_none_that_fails(tmp_path):
    path = tmp_path / "a.ring"
    path.write_text("""
        fabric { }
        host a { mem one: 0..1 = 1; mem old: 0..1; }
        host b { mem x: 0..1; mem two: 0..2 = 2; }
        qp p: a <-> b; qp q: a <-> b;
        process poster on a { write_from(p, b.x, one); read(q, b.two, old); poll(p); }""")
    found = violation(path)
    assert (found["kind"], found["depth"], found["minimal"]) == ("range", 1, True)


# The lane is lost with the link. The `abort` is out of reach, and the operator's end is no way out.
BESIDE_AN_ABORT = """fabric { link_failures = 1; } may_abort link_failures > 0;
host a { mem never: bool; mem x: 0..1; } host b { }
qp q: a <-> b;
process lane on a { flush(q); if (poll(q) != OK) { await (never); } }
process operator on a { for (i in 1..12) { await (x < 2); } }
service neighbour on a { x = 1; }
service watchdog on a { loop { choose { when (never) { abort; } when (true) { } } } }"""


def test_a_hang_beside_an_abort_does_not_wait_for_the_end_of_another_process(tmp_path):
    (tmp_path / "a.ring").write_text(BESIDE_AN_ABORT)
    found, literal = violation(tmp_path / "a.ring"), violation(tmp_path / "a.ring", "--literal")
    assert found["kind"] == literal["kind"] == "stuck"
    assert found["minimal"] and found["depth"] <= literal["depth"]


BEHIND_A_DRAIN = """
fabric { loss = 1; cpu = arm; }
host a { mem s[2]: mod 3 = 1; mem t: mod 3; }
host b { mem x: mod 3 device; mem m[2]: mod 3 device; }
qp p: a <-> b { path = 0; depth = 4; placement = any; arrival = ordered; frees = ack; atomics = ordered; }
qp q: a <-> b { path = 0; depth = 4; placement = word; frees = ack; atomics = ordered; reuse = fresh; }
stream messages: 1;
process first on a {
  var u: 0..4;
  var v: 0..4;
  var w: 0..4;
  write(p, b.x, 1, imm = 1, fence = true);
  u = any(0, 1);
  reset(q);
  close(q);
  w = any(0, 1);
  fetch_add(p, b.x, 1, a.s[0], signaled = false);
  choose { when (u + 5 * v + 25 * w != 77) { } }
}
process watcher on b {
  var u: 0..4;
  var v: 0..4;
  var w: 0..4;
  w = has_notice(q);
  await (b.m[1] != 1);
  choose { when (u + 5 * v + 25 * w != 2) { } }
  await (b.x != 1);
  deliver(messages, 1);
}
"""


def test_a_hang_behind_a_write_to_device_memory_is_met_in_its_first_level(tmp_path):
    (tmp_path / "a.ring").write_text(BEHIND_A_DRAIN)
    usual, plain = (run_json("check", tmp_path / "a.ring", *options, status=1)[0]["violation"]
                    for options in ([], ["--without", "due-deliveries"]))
    assert usual["minimal"] and usual["depth"] == plain["depth"]


# An invariant makes each word's step one of its own. The hang needs none of them, only a loss.
BESIDE_WATCHED_WORDS = {
    "placed": """qp bulk: tx <-> rx { reliable = true; placement = word; } qp q: tx <-> rx { path = 1; }
        process p on tx { write(bulk, rx.m[0], {1 for i in 0..9}); recv(q); }
        service s on rx { send(q, 1); }
        invariant rx.m[9] <= rx.m[0];""",
    "fetched": """qp q: tx <-> rx;
        process p on tx { write_from(q, rx.m[0], m[0], words = 8, imm = 1); if (poll(q) == OK) { m[0] = 1; } }
        process r on rx { recv(q); assert(m[0] == 0); }
        invariant tx.m[0] < 2;"""}


@pytest.mark.parametrize("words", BESIDE_WATCHED_WORDS)
@pytest.mark.parametrize("options", [[], ["--exhaustive"]])
def test_a_hang_behind_a_time_out_waits_for_no_watched_word(tmp_path, words, options):
    hosts = "fabric { loss = 1; } host tx { mem m[10]: 0..2; } host rx { mem m[10]: 0..2; }"
    (tmp_path / "a.ring").write_text(hosts + BESIDE_WATCHED_WORDS[words])
    found, literal = violation(tmp_path / "a.ring", *options), violation(tmp_path / "a.ring", "--literal")
    assert found["kind"] == literal["kind"] == "stuck" and found["depth"] <= literal["depth"]
    assert found["minimal"] or not options  # Random runs may keep a trace that counts fewer, larger steps.
