"""`ringcheck witness`: a good run as text, as a page and as events."""
import json

import pytest
from cli_support import ROOT, one_line, run

REPLAY = ROOT / "bench/deep-bugs/standby-replay.ring"
SMALL = """fabric { loss = 1; } may_abort loss > 0;
    host tx { mem got: 0..9; } host rx { mem slot[2]: 0..9; } qp link: tx <-> rx; stream messages: 1;
    process sender on tx {
      write(link, rx.slot[1], 1, imm = 7, signaled = false);
      fetch_add(link, rx.slot[0], 2, got, id = 5);
      if (poll(link) != OK) { cover("failed"); abort; }
      if (got == 9) { cover("never"); }
    }
    process receiver on rx { recv(link); deliver(messages, slot[1]); }
    cover "added": rx.slot[0] == 2;
    """


@pytest.fixture
def small(tmp_path):
    (tmp_path / "a.ring").write_text(SMALL)
    return tmp_path / "a.ring"


def events_of(*arguments):
    lines = run("witness", *arguments, "--events", "-", status=0).stdout.splitlines()
    return [json.loads(line) for line in lines]


def test_a_run_that_finishes_logs_each_call_of_each_thread_in_order(small):
    events = events_of(small)
    sender, receiver = ({"host": "tx", "thread": "sender"}, {"host": "rx", "thread": "receiver"})
    assert [event for event in events if event["host"] == "tx"] == [
        {**sender, "event": "post", "qp": "link", "verb": "write", "remote": "slot[1]", "words": 1,
         "values": [1], "notice": 7, "id": 0, "signaled": False},
        {**sender, "event": "post", "qp": "link", "verb": "fetch_add", "remote": "slot[0]", "local": "got",
         "values": [2], "id": 5, "signaled": True},
        {**sender, "event": "completion", "qp": "link", "status": "OK", "id": 5}]
    assert [event for event in events if event["host"] == "rx"] == [
        {**receiver, "event": "notice", "qp": "link", "value": 7},
        {**receiver, "event": "delivery", "stream": "messages", "value": 1}]


def test_a_run_ends_at_its_cover_even_if_an_abort_follows(small):
    assert events_of(small, "--cover", "failed")[-1]["status"] != "OK"
    text = run("witness", small, "--cover", "failed", status=0).stdout
    assert text.startswith("witness at depth ") and '=> The run reaches the cover "failed".' in text
    assert "This is one run, and no proof." in one_line(text)
    assert "abort" not in text.replace("{ cover(\"failed\"); abort; }", "")


def test_a_cover_of_a_state_ends_with_the_write_that_makes_it_true(small):
    lines = run("witness", small, "--cover", "added", status=0).stdout.splitlines()
    end = next(index for index, line in enumerate(lines) if "=>" in line)
    assert "rx.slot[0] = 2" in lines[end - 1]


def test_a_good_run_passes_no_violation(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host h { mem x: 0..9; mem y: 0..9; } invariant h.y != 1;
        qp q: h <-> h; process p on h { x = any(0, 9); assert(x > 7); y = x - 7; send(q, x); poll(q); }""")
    assert {events_of(tmp_path / "a.ring", "--seed", seed)[0]["notice"] for seed in range(1, 5)} == {9}


def test_a_choice_that_was_only_counted_reaches_no_cover(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host h { } qp q: h <-> h;
        process p on h { var v: 0..9 = any(0, 9); if (v == 3) { cover("three"); } }""")
    for seed in range(1, 9):
        shown = run("witness", tmp_path / "a.ring", "--cover", "three", "--seed", seed, status=0)
        assert "picks any value: 3" in shown.stdout


def test_it_works_at_real_sizes_and_repeats_itself(tmp_path):
    real = [REPLAY, "-DSLOTS=128", "-DWINDOW=128", "-DMESSAGES=400", "-DFAULTS=2"]
    events = events_of(*real)
    assert [event["value"] for event in events if event["event"] == "delivery"] == list(range(1, 401))
    assert {event["status"] for event in events if event["event"] == "completion"} == {"OK"}
    for name in "ab":
        run("witness", *real, "--cover", "a replay", "--html", tmp_path / name, status=0)
    assert (tmp_path / "a").read_text() == (tmp_path / "b").read_text()
    assert int(run("witness", *real, "--cover", "a replay", status=0).stdout.split()[3].rstrip(":")) < 30
    assert '"kind":"witness"' in (tmp_path / "a").read_text()


def test_no_run_is_no_proof_and_writes_nothing(small, tmp_path):
    done = run("witness", small, "--cover", "never", "--seconds", 0.2, "--events", tmp_path / "log", status=3)
    assert 'random runs reaches the cover "never"' in done.stderr and "`ringcheck check`" in done.stderr
    assert not done.stdout and not (tmp_path / "log").exists()


@pytest.mark.parametrize("flags, message", [
    (["--cover", "fail"], 'no cover "fail"; it has "failed", "never" and "added"'),
    (["--html", "-", "--events", "-"], "names the same file"),
    (["--events", "/no/such/folder/log"], "/no/such/folder"),
])
def test_bad_input_is_named(small, flags, message):
    assert message in one_line(run("witness", small, *flags, status=2).stderr)


def none_is_good(folder, text, *flags):
    (folder / "a.ring").write_text(text)
    said = one_line(run("witness", folder / "a.ring", "--seconds", 3, *flags, status=3).stderr)
    assert "none of 0 " not in said
    return said


def test_a_run_does_not_finish_in_a_false_final_even_one_that_a_late_write_brings(tmp_path):
    text = """fabric { } host a { } host b { mem x: 0..9; } qp q: a <-> b; final b.x == %d;
        process p on a { var v: 0..9 = any(0, 9); write(q, b.x, v); }"""
    assert "Some meet one (final)" in none_is_good(tmp_path, text % 10)
    (tmp_path / "a.ring").write_text(text % 6)
    assert events_of(tmp_path / "a.ring")[0]["values"] == [6]


def test_a_run_passes_no_hang_that_only_a_fault_ends(tmp_path):
    text = """fabric { link_failures = 1; } host a { } host b { } qp q: a <-> b;
        process p on a { loop { flush(q); if (poll(q) != OK) { break; } } }"""
    assert "Some meet one (stuck)" in none_is_good(tmp_path, text)


def test_no_default_bound_makes_a_run_or_a_hang(tmp_path):
    text = """fabric { } host a { } host b { } qp q: a <-> b;
        process p on a {
          for (n in 1..6) {
            send(q, n);
            choose {
              when (has_completion(q)) { poll(q); }
              when (quiet() && !has_completion(q)) { cover("held up"); return; }
            }
          }
        }"""
    assert 'reaches the cover "held up"' in none_is_good(tmp_path, text, "--cover", "held up")
    (tmp_path / "a.ring").write_text("""fabric { } host a { } host b { } qp q: a <-> b;
        process p on a { for (n in 1..6) { send(q, n); poll(q); cover("sent"); } }""")
    run("witness", tmp_path / "a.ring", "--cover", "sent", status=0)


def test_a_hang_that_is_too_large_to_judge_is_not_taken_for_none(tmp_path):
    text = """fabric { } host h { mem go: bool; } process p on h { cover("begun"); await (go); }
        service s on h { var x: 0..250; var y: 0..250;
          loop { choose { when (x < 250) { x += 1; } when (y < 250) { y += 1; } } } }"""
    assert "is known not to hang" in none_is_good(tmp_path, text, "--cover", "begun")
