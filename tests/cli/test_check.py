"""`check`, `replay`, `simulate` and `completion`: what they print, and how they end."""
import os
import pty
import select
import signal
import subprocess

import pytest
from cli_support import (BINARY, BLIND_RETRY, LANES, LITMUS, LONG_TRACE, MARKUP_NAME, MARKUP_VARIANT, ROOT,
                         WEAK_SAFE, one_line, run, run_json)

ENGINES = pytest.mark.parametrize("engine", [[], ["--reference"]], ids=["fast", "reference"])
STANDBY = ROOT / "examples/standby-replay.ring"


@ENGINES
def test_a_violation_opens_with_what_happened(engine):
    text = one_line(run("check", BLIND_RETRY, *engine, status=1).stdout)
    assert text.startswith("violation (")
    opening, trace = text.split("Trace of")
    assert "fetch_add" in opening and "acknowledgement was lost" in opening
    assert "line 25: fetch_add(link[active], rx.tail, 1, old);" in trace
    assert "it ran, and only the acknowledgement was lost" in trace


@ENGINES
def test_wrapping_is_told_for_each_word_and_variable(engine, tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { }
        host tx { mem sink: mod 1; } host rx { mem tail: mod 4; mem phase: mod 2; mem head: mod 4; }
        qp q: tx <-> rx;
        process sender on tx { for (n in 1..3) { fetch_add(q, rx.tail, 1, sink); write(q, rx.phase, n);
                                                 poll(q); poll(q); } }
        process receiver on rx { var taken: mod 4; var turn: mod 2;
          while (taken < 3) { await (tail != taken); taken += 1; turn += 1; head = taken; }
          assert(turn == 1 && phase < 2); }""")
    result, = run_json("check", tmp_path / "a.ring", *engine, status=0)
    assert {mod["name"]: mod["wrapped"] for mod in result["coverage"]["mods"]} == {
        "rx.tail": False, "rx.phase": True, "taken": False, "turn": True}
    assert "No `mod` value wrapped by arithmetic in rx.tail and taken." in result["caveats"]
    assert "a wrap of rx.phase" in one_line(run("check", tmp_path / "a.ring", *engine, status=0).stdout)


@pytest.mark.parametrize("engine", [[], ["--reference"]])
@pytest.mark.parametrize("statement, wrapped", [
    ("e.lap += n;", True),
    ("e = Entry(lap = n, turn = n - 2);", True),
    ("await (e == Entry(lap = n));", True),
    ("e.lap = n - 1;", False),
    ("e = n == 2 ? Entry(lap = n - 1) : Entry(lap = n + 4 / (n - 2));", False),
])
def test_the_wrap_of_a_field_counts(engine, statement, wrapped, tmp_path):
    (tmp_path / "a.ring").write_text(f"""
        struct Entry {{ lap: mod 2; turn: mod 4; }} fabric {{ }} host h {{ mem e: Entry; }}
        process p on h {{ var n: mod 8; n += 2; {statement} }}
        invariant h.e != Entry(lap = h.e.lap + 2, turn = 3);""")
    result, = run_json("check", tmp_path / "a.ring", *engine, status=0)
    assert {"name": "Entry.lap", "wrapped": wrapped} in result["coverage"]["mods"]
    assert ("No `mod` value wrapped by arithmetic." in result["caveats"]) != wrapped


def test_the_wrap_of_a_sink_does_not_count():
    result, = run_json("check", ROOT / "bench/coupled-night/faa-revoke.ring", "-DBUG=2", "-DMESSAGES=3",
                       status=0)
    assert "No `mod` value wrapped by arithmetic." in result["caveats"]


@ENGINES
def test_a_weak_safe_says_so_right_under_the_verdict(engine):
    lines = run("check", WEAK_SAFE, *engine, status=0).stdout.split("\n\n")[0].splitlines()
    assert lines[0].startswith("safe: ")
    wanted = ['"third slot" was never reached', "No fault fired", "1 of 5 statements", "No slot was reused",
              "No `mod` value wrapped", "No value was seen to wrap"]
    if engine:  # The reference checker tries no larger bound.
        wanted.append("`unplaced = 1` made a step wait")
    assert len(lines) == 1 + len(wanted)
    for line, words in zip(lines[1:], wanted):
        assert words in line


@ENGINES
def test_a_thorough_safe_has_no_caveat(engine):
    command = ["check", ROOT / "bench/failover-ring.ring", "-DSLOTS=2", "-DMESSAGES=3", *engine]
    assert run_json(*command, status=0)[0]["caveats"] == []
    text = run(*command, status=0).stdout
    assert "`mod`" not in text and "drained" not in text
    assert "link_failures=1" in text and "Assumes:" in text


def test_required_covers():
    assert "third slot" in run("check", WEAK_SAFE, "--require-covers", status=3).stderr
    run("check", WEAK_SAFE, "--require-covers", "-DN=3", status=0)


@ENGINES
@pytest.mark.parametrize("limit", [["--max-states", "1e2"], ["--max-depth", "5"]])
def test_a_limit_gives_incomplete(engine, limit):
    [result] = run_json("check", LANES, *engine, *limit, status=3)
    assert result["verdict"] == "incomplete" and "limit" in result["reason"]
    assert result["caveats"] == [] and not result["coverage"]["complete"]


def test_options_that_must_not_change_the_answer():
    variant = ["check", ROOT / "bench/failover-ring.ring", "-DSLOTS=2", "-DMESSAGES=3"]
    options = (["--workers", 1], ["--workers", 3])
    results = [run_json(*variant, *option, status=0)[0] for option in options]
    assert len({(result["states"], result["digest"]) for result in results}) == 1


def test_literal_and_repaired_losses_add_states():
    path = LITMUS / "retransmitted-atomic-runs-once.ring"
    options = ("--reference", "--literal", "--retransmit")
    merged, literal, repaired = (run_json("check", path, option, status=0)[0] for option in options)
    assert merged["states"] < literal["states"] < repaired["states"]
    assert (literal["collision_probability"], literal["fingerprint_bits"]) == (0, None)


def interrupted_after(progress, *arguments):
    """What `check` prints when it is interrupted once its terminal has shown that text."""
    terminal, its_other_end = pty.openpty()
    command = [BINARY, "check", *arguments, "--exhaustive", "--workers", "2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=its_other_end, text=True,
                          env={**os.environ, "TERM": "xterm"}) as process:
        try:
            shown = b""
            while progress not in shown:
                assert select.select([terminal], [], [], 60)[0]
                shown += os.read(terminal, 4096)
        finally:
            process.send_signal(signal.SIGINT)
        text = process.communicate(timeout=60)[0]
    os.close(terminal)
    os.close(its_other_end)
    assert process.returncode == 3
    return text


@ENGINES
def test_progress_on_a_terminal_then_an_interrupt(engine):
    text = interrupted_after(b"states/s", LANES, "-DLANES=5", "-DSTATES=100", *engine)
    assert text.startswith("incomplete: ") and "interrupted" in text


def test_progress_gives_the_likely_size():
    ring = [ROOT / "examples/pull-credits.ring", "-DSLOTS=32", "-DDEPTH=32", "-DMESSAGES=1000000"]
    assert "interrupted" in interrupted_after(b" states of about ", *ring, "--max-depth", "1e8")


@pytest.mark.parametrize("arguments, message", [
    (["check"], "FILE"),
    (["chek", LANES], "did you mean 'check'"),
    (["check", LANES, "LANES=2"], "`-D LANES=2`"),
    (["check", "absent.ring"], "absent.ring"),
    (["check", LANES, "-D", "LANE=2"], "LANE"),
    (["check", LANES, "-D", "LANES"], "NAME=VALUE"),
    (["simulate", LANES, "-D", "LANES=2,3"], "submit"),
    (["check", LANES, "-DLANES=2", "-DLANES=3"], "twice"),
    (["check", LANES, "--workers", "0"], "--workers"),
    (["check", LANES, "--max-states", "-1"], "--max-states"),
    (["check", LANES, "--max-states", "nan"], "--max-states"),
    (["check", LANES, "--html", "absent/page.html"], "absent/page.html"),
    (["check", LANES, "--trace-out", "other.ring"], "variant"),
    (["check", LANES, "--json", "--html", "-"], "--json"),
    (["replay", "absent.trace"], "absent.trace"),
    (["replay", __file__], "does not replay"),
    (["replay", LANES], "not a trace"),
    (["replay", "a.trace", "b.ring"], "`--on b.ring`"),
    (["nightly", LANES], "not a manifest"),
    (["status", "--cluster", "."], "is a folder"),
    (["status"], "RINGCHECK_CLUSTER"),
    (["wait", "seven"], "seven"),
])
def test_bad_input(arguments, message, tmp_path):
    done = run(*arguments, status=2, cwd=tmp_path)
    assert done.stdout == "" and message in done.stderr


def test_an_error_names_the_path_as_given(tmp_path):
    (tmp_path / "rings").mkdir()
    (tmp_path / "rings/bad.ring").write_text("fabric { }\nhost h { mem x 0..1; }\n")
    lines = run("check", "rings/bad.ring", status=2, cwd=tmp_path).stderr.splitlines()
    assert lines[0].startswith("rings/bad.ring:2:16: error: ")
    assert lines[1] == "host h { mem x 0..1; }"


def test_users_text_cannot_steer_the_terminal(tmp_path):
    (tmp_path / MARKUP_NAME).write_text(MARKUP_VARIANT)
    for command in (["check", MARKUP_NAME, "--trace-out", "t"], ["replay", "t"], ["replay", "t", "--json"]):
        done = run(*command, status=1, cwd=tmp_path)
        assert "[2J" in done.stdout and "\x1b" not in done.stdout + done.stderr


def test_a_long_trace_is_folded_around_its_fault(tmp_path):
    folded = run("check", LONG_TRACE, "--trace-out", tmp_path / "t", status=1).stdout
    assert len(folded.splitlines()) < 150
    assert "events with no fault" in folded and "times out on link[0]" in folded
    whole = run("replay", tmp_path / "t", "--full", status=1).stdout
    assert len(whole.splitlines()) > 3000 and "events with no fault" not in whole


def test_a_stuck_trace_marks_its_continuation():
    text = run("check", LITMUS / "stuck-on-unpolled-completions.ring", "--literal", status=1).stdout
    assert "continuation" in text and "=> stuck" in text


def test_a_changed_trace_does_not_replay(tmp_path):
    trace = tmp_path / "t"
    [found] = run_json("check", BLIND_RETRY, "--trace-out", trace, status=1)
    assert run_json("replay", trace, status=1)[0]["violation"] == {
        **found["violation"], "minimal": False, "doubt": "not_searched_for"}
    assert found["violation"]["minimal"]
    trace.write_text(trace.read_text().replace("loss = 1", "loss = 2"))
    assert run("replay", trace, "--json", status=2).stdout == ""


def test_replay_on_a_fix(tmp_path):
    trace, fixed = tmp_path / "t", tmp_path / "fixed.ring"
    run("check", BLIND_RETRY, "-DMESSAGES=2", "--trace-out", trace, status=1)
    assert run_json("replay", trace, "--on", BLIND_RETRY, status=1)[0]["outcome"] == "violates"
    fixed.write_text(BLIND_RETRY.read_text().replace("active = 1;", "abort;") + "may_abort faults > 0;")
    [answer] = run_json("replay", trace, "--on", fixed, status=0)
    assert answer["outcome"] == "blocked" and answer["params"]["MESSAGES"] == 2
    assert "stops being possible" in run("replay", trace, "--on", fixed, status=0).stdout


def test_replay_searches_on_from_a_block_and_shows_variables(tmp_path):
    ring, trace = tmp_path / "count.ring", tmp_path / "t"
    ring.write_text("""param FIRST = 2; fabric { } host tx { } host rx { mem x: 0..3; } qp q: tx <-> rx;
        process p on tx { var n: 0..3 = FIRST; while (n < 3) { write(q, rx.x, n); n += 1; poll(q); } }
        invariant rx.x != 2;""")
    run("check", ring, "--trace-out", trace, status=1)
    assert "posts #1 write(q, rx.x, 2); now n = 3" in run("replay", trace, status=1).stdout
    [answer] = run_json("replay", trace, "-DFIRST=1", status=1)
    assert answer["outcome"] == "violates" and answer["event"] == 1
    assert answer["violation"]["kind"] == "invariant" and "a search on from there" in answer["explanation"]


def test_all_kinds(tmp_path):
    [result] = run_json("check", BLIND_RETRY, "--all-kinds", "--trace-out", tmp_path / "bug.trace", status=1)
    kinds = [violation["kind"] for violation in result["violations"]]
    assert sorted(kinds) == ["corrupt", "duplicate", "stuck"]
    for name, kind in [("bug.trace", kinds[0]), *((f"bug.{kind}.trace", kind) for kind in kinds[1:])]:
        assert run_json("replay", tmp_path / name, status=1)[0]["violation"]["kind"] == kind


def test_simulate_finds_a_bug_by_its_seed_and_never_says_safe(tmp_path):
    for name in "ab":
        run("simulate", STANDBY, "-DBUG=NO_CLOSE", "--seed=7", "--runs=1e5", "--trace-out", tmp_path / name,
            status=1)
    assert (tmp_path / "a").read_bytes() == (tmp_path / "b").read_bytes()
    run("replay", tmp_path / "a", status=1)
    [result] = run_json("simulate", LANES, "--runs", 20, status=3)
    assert result["verdict"] == "incomplete" and result["runs"]["done"] == 20


@pytest.mark.parametrize("typed, offered", [("subm", "submit"), ("check --all", "--all-kinds")])
def test_completion(typed, offered):
    script = run("completion", "bash", status=0).stdout
    script += f"COMP_WORDS=(ringcheck {typed}); COMP_CWORD={len(typed.split())}\n"
    script += '_ringcheck; echo "${COMPREPLY[@]}"'
    assert subprocess.check_output(["bash", "-c", script], text=True).split() == [offered]


def test_version_names_the_build():
    assert "(build " in run("--version", status=0).stdout


def test_an_endless_ring_needs_progress(tmp_path):
    marked = ROOT / "tests/litmus/progress-endless-ring.ring"
    [result] = run_json("check", marked, "-DCREDIT=1", status=0)
    assert (result["progress_reached"], result["done_reached"]) == (True, False)
    assert not any("No run" in caveat for caveat in result["caveats"])
    unmarked = tmp_path / "unmarked.ring"
    unmarked.write_text(marked.read_text().replace("progress;", ""))
    for command in (["check"], ["check", "--reference"], ["simulate"]):
        assert "add 'progress;'" in run(*command, unmarked, status=2).stderr


def test_an_old_trace_of_services_alone_replays():
    assert "assertion" in run("replay", ROOT / "tests/report/golden/services.trace", status=1).stdout


def test_an_option_that_tests_the_engine_governs_the_whole_proof():
    option = "--small-steps"
    variant = [ROOT / "bench/wide-night/cursor-rewind.ring", "-DRINGS=2", "-DSLOTS=1", "-DWINDOW=1",
               "-DMESSAGES=3", "--workers", 2]
    [usual] = run_json("check", *variant, status=0)
    [tested] = run_json("check", *variant, option, status=0)
    [whole] = run_json("check", *variant, option, "--exhaustive", status=0)
    assert usual["method"] != tested["method"] == whole["method"] and tested["digest"] == whole["digest"]


@pytest.mark.parametrize("option", ["-DSTATES=1,000", "-DSTATES=2,1,024", "-DSTATES=2,500",
                                    "-DSTATES=1,250,500", "--max-states=2,4"])
def test_a_comma_that_could_mean_two_things_is_refused(option):
    assert option.split("=")[1] in run("check", LANES, option, status=2).stderr


@pytest.mark.parametrize("values", ["[3,500]", "64,128", "500,3", "3,4,500", "[7]"])
def test_a_sweep_that_is_no_number_is_taken(values):
    results = run_json("check", LANES, "-DLANES=1", f"-DSTATES={values}", status=0)
    swept = sorted(result["params"]["STATES"] for result in results)
    assert swept == sorted(map(int, values.strip("[]").split(",")))
