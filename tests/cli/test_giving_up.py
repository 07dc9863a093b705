"""A service's `abort` that a run may put off hides no hang, whichever searches it takes to tell."""
import pytest
from cli_support import ROOT, run_json

BESIDE_A_HEARTBEAT = ROOT / "tests/litmus/abort-beside-a-heartbeat-is-a-way-out.ring"

# The sender hangs at its first error. Its way to the end is as long as the length, and delivers nothing.
ANY_LENGTH = """param MESSAGES = 3; fabric { link_failures = 1; }
may_abort link_failures > 0;
host a { mem never: bool; } host b { mem x: bool; } qp data: a <-> b;
process sender on a {
  var sent: 0..MESSAGES;
  while (sent < MESSAGES) { write(data, b.x, true); if (poll(data) != OK) { await (never); } sent += 1; }
}
service watchdog on a { var tries: 0..MESSAGES; await (failed(data)); %s abort; }"""
IDLES = "loop { choose { when (true) { } when (true) { break; } } }"
HAS_WORK = """loop { choose { when (true) { } when (true) { break; }
                              when (never) { progress(work); } } }"""
COUNTS = "loop { choose { when (true) { } when (tries < MESSAGES) { tries += 1; break; } } }"


def check(*arguments, status):
    [result] = run_json("check", *arguments, "--workers", 2, status=status)
    return result


@pytest.mark.parametrize("delay, status", [("", 0), (IDLES, 1), (COUNTS, 1)])
def test_a_proof_for_any_length_judges_such_an_abort(tmp_path, delay, status):
    (tmp_path / "a.ring").write_text(ANY_LENGTH % delay)
    result = check(tmp_path / "a.ring", "-DMESSAGES=any", status=status)
    assert (result["violation"] or {}).get("kind") == ("stuck" if status else None)


def test_a_proof_for_any_length_stands_though_a_thread_spins_until_the_abort(tmp_path):
    (tmp_path / "a.ring").write_text((ANY_LENGTH % "").replace("await (never);", "while (!never) { }"))
    check(tmp_path / "a.ring", "-DMESSAGES=any", status=0)


def test_a_proof_for_any_length_counts_no_work_that_a_service_could_have(tmp_path):
    endless = ANY_LENGTH.replace("sent += 1; }", "sent += 1; } loop { progress(work); mfence; }")
    (tmp_path / "a.ring").write_text(endless.replace("process", "service") % HAS_WORK)
    assert check(tmp_path / "a.ring", "-DMESSAGES=any", status=1)["violation"]["with"] == "MESSAGES=1"


def test_a_proof_for_any_length_holds_a_process_to_its_end(tmp_path):
    (tmp_path / "a.ring").write_text("""param N = 5; fabric { } host h { }
        service beat on h { loop { mfence; progress; } }
        process watch on h { if (N == 30) { loop { mfence; } } }""")
    assert check(tmp_path / "a.ring", "-DN=any", status=1)["violation"]["with"] == "N=30"


def test_a_proof_for_any_length_finds_the_delivery_behind_a_raised_count(tmp_path):
    (tmp_path / "a.ring").write_text("""param MESSAGES = 3; fabric { link_failures = 1; unplaced = 2; }
        may_abort link_failures > 0;
        host a { } host b { mem tail: 0..MESSAGES; } qp data: a <-> b; stream out: MESSAGES;
        process sender on a {
          for (n in 1..MESSAGES) { write(data, b.tail, n); if (poll(data) != OK) { abort; } }
        }
        service reader on b {
          var taken: 0..MESSAGES;
          loop {
            choose {
              when (true) { }
              when (failed(data)) { abort; }
              when (tail > taken) { taken += 1; deliver(out, taken); }
            }
          }
        }""")
    check(tmp_path / "a.ring", "-DMESSAGES=any", status=0)


def test_a_consumer_that_spins_and_aborts_is_proved_for_any_length(tmp_path):
    (tmp_path / "a.ring").write_text("""param MESSAGES = 3; fabric { loss = 1; unplaced = 2; }
        may_abort loss > 0;
        host a { } host b { mem tail: 0..MESSAGES; mem over: bool; } stream out: MESSAGES;
        qp data: a <-> b; qp side: a <-> b { path = 1; reliable = true; }
        process sender on a {
          var sent: 0..MESSAGES;
          while (sent < MESSAGES) {
            choose { when (has_room(data)) { write(data, b.tail, sent + 1); sent += 1; } }
            if (poll(data) != OK) { write(side, b.over, true); return; }
          }
        }
        service reader on b {
          var taken: 0..MESSAGES;
          loop { if (tail > taken) { taken += 1; deliver(out, taken); } if (over) { abort; } }
        }""")
    check(tmp_path / "a.ring", "-DMESSAGES=any", status=0)


@pytest.mark.parametrize("test, status", [("tail > taken", 0), ("tail > taken && taken < 2", 1)])
def test_a_consumer_whose_first_arm_probes_is_judged_for_any_length(tmp_path, test, status):
    (tmp_path / "a.ring").write_text("""param N = 1; fabric { link_failures = 1; unplaced = 2; } stream s: N;
        may_abort link_failures > 0;
        host tx { mem alive: bool; } host rx { mem tail: 0..N; } qp q: tx <-> rx;
        process producer on tx {
          var n: 0..N;
          while (n < N) { write(q, rx.tail, n + 1); n += 1; if (poll(q) != OK) { return; } }
        }
        service consumer on rx {
          var taken: 0..N;
          loop {
            choose {
              when (true) { write(q, tx.alive, true); if (poll(q) != OK) { abort; } }
              when (%s) { taken += 1; deliver(s, taken); }
            }
          }
        }""" % test)
    check(tmp_path / "a.ring", "-DN=any", status=status)


def test_the_search_with_larger_bounds_stops_at_a_doubtful_state(tmp_path):
    """To go on there takes many minutes."""
    (tmp_path / "a.ring").write_text("""fabric { link_failures = 1; cpu = arm; stores = 2; unplaced = 3; }
        may_abort link_failures > 0;
        host a { mem status: bool; mem beat: bool; } host b { mem x: bool; } qp data: a <-> b;
        process sender on a {
          write(data, b.x, true);
          if (poll(data) != OK) { status = true; loop { beat = false; } }
        }
        service monitor on a { write(data, b.x, true); await (beat); }
        service watchdog on a { await (status); status = false; abort; }
        service heart[2] on a { loop { beat = false; } }""")
    [larger] = check(tmp_path / "a.ring", status=0)["larger_bounds"]
    assert larger["verdict"] == "incomplete"


def test_a_violation_behind_a_watchdog_and_a_heartbeat_is_known_to_be_the_shortest():
    assert check(BESIDE_A_HEARTBEAT, "-DBROKEN=true", status=1)["violation"]["minimal"]


def test_a_violation_past_a_doubtful_state_ends_the_job_at_once():
    hasty = check(BESIDE_A_HEARTBEAT, "-DBROKEN=true", "-DREPORTS=true", status=1)
    every_step = check(BESIDE_A_HEARTBEAT, "-DBROKEN=true", "-DREPORTS=true", "--small-steps", status=1)
    assert hasty["violation"]["kind"] == every_step["violation"]["kind"] == "assertion"
    assert hasty["states"] < every_step["states"] and hasty["reason"] is None


def test_a_part_in_which_a_thread_spins_until_the_abort_is_still_proved_alone(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { link_failures = 1; }
        may_abort link_failures > 0;
        host a { mem never[6]: bool; } host b { mem x[6]: 0..4; } qp data[r in 6]: a <-> b { path = r; }
        process sender[r in 6] on a {
          for (n in 1..4) { write(data[r], b.x[r], n); if (poll(data[r]) != OK) { while (!never[r]) { } } }
        }
        service reader[r in 6] on b { for (n in 1..4) { await (x[r] >= n); } }
        service watchdog[r in 6] on a { await (failed(data[r])); abort; }""")
    assert check(tmp_path / "a.ring", "--max-states", 200_000, status=0)["parts"] == 6


@pytest.mark.parametrize("file, defines, words", [
    ("abort-on-a-broken-standby", ["BUG=NO_RECEIVE"], ["sender aborts after 1 link failure"]),
    ("abort-on-what-another-thread-saw", ["BROKEN=true"], ["`may_abort link_failures >= 1 in neighbour;`"]),
    ("progress-of-a-standby", ["SHARED=false"], ["the `progress` of standby", "`progress(NAME);`"]),
    ("progress-of-a-lane-that-another-thread-drops", ["ARM=RETRIES"],
     ["put off the `abort` at", "drops.ring:41", "`fair abort`"]),
    ("progress-of-each-lane", ["DIES=true"], ["no run reaches `progress(lane[1])`"]),
    ("progress-of-each-lane", ["DIES=true", "MESSAGES=any"], ["no run reaches `progress(lane[1])`"])])
def test_a_message_names_who_is_to_blame(file, defines, words):
    result = check(ROOT / f"tests/litmus/{file}.ring", *(f"-D{each}" for each in defines), status=1)
    assert all(each in result["violation"]["message"] for each in words)


@pytest.mark.parametrize("condition, status", [("link_failures > 0", 0), ("link_failures > 1", 1)])
def test_a_proof_for_any_length_counts_the_faults_before_an_abort(tmp_path, condition, status):
    (tmp_path / "a.ring").write_text((ANY_LENGTH % "").replace("link_failures > 0", condition))
    check(tmp_path / "a.ring", "-DMESSAGES=any", "-Dfabric.link_failures=2", status=status)


def test_a_proof_for_any_length_asks_for_each_goal():
    check(ROOT / "tests/litmus/progress-of-each-lane.ring", "-DMESSAGES=any", status=0)
