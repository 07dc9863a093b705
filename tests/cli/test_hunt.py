"""The random runs beside the search of `check`."""
import json
import signal
import subprocess

from cli_support import BINARY, ROOT, environment, one_line, run, run_json

# Its search takes far longer than any test.
DEEP = [ROOT / "bench/failover-ring.ring", "-DSETTLE=0", "-DSLOTS=64", "-DDEPTH=64", "-DMESSAGES=200"]


def test_a_limit_gives_the_same_violation_on_any_number_of_threads(tmp_path):
    for workers in 1, 3:
        flags = ["--max-states", 20_000, "--workers", workers, "--trace-out", tmp_path / str(workers)]
        [result] = run_json("check", *DEEP, *flags, status=1)
        assert result["violation"]["minimal"] is False and result["violation"]["depth"] > result["depth"]
        assert "limit" in result["reason"]
    assert (tmp_path / "1").read_bytes() == (tmp_path / "3").read_bytes()
    run("replay", tmp_path / "1", status=1)


def test_a_violation_may_lie_past_the_limit_of_depth():
    assert "a shorter one was cut short" in one_line(run("check", *DEEP, "--max-depth", 3, status=1).stdout)


def test_exhaustive_makes_no_random_runs():
    [result] = run_json("check", *DEEP, "--max-states", 1000, "--exhaustive", status=3)
    assert result["violation"] is None


def test_a_trace_is_saved_while_the_search_goes_on_and_outlasts_an_interrupt(tmp_path):
    trace = tmp_path / "bug.trace"
    command = [BINARY, "check", *DEEP, "--workers", "1", "--json", "--trace-out", trace]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
                               env=environment())
    try:
        assert any("Random runs found a violation" in line for line in process.stderr)
        assert process.poll() is None
        run("replay", trace, status=1)
        process.send_signal(signal.SIGINT)
        result = json.loads(process.communicate(timeout=60)[0])
    finally:
        process.kill()
    assert (process.returncode, result["verdict"], result["violation"]["minimal"]) == (1, "violation", False)
    assert result["reason"] == "the search was interrupted"
    assert json.loads(trace.read_text())["depth"] == result["violation"]["depth"]


def test_a_violation_at_a_limit_counts_the_states_of_its_last_search():
    flags = [ROOT / "examples/lanes.ring", "-DLANES=7", "-DSTATES=36", "-DREPEAT=1", "--max-states", 300_000]
    [result] = run_json("check", *flags, status=1)
    [whole] = run_json("check", *flags, "--exhaustive", status=3)
    assert result["cause"] == "max_states"
    assert (result["states"], result["depth"]) == (whole["states"], whole["depth"])


REPLAY = ROOT / "bench/deep-bugs/standby-replay.ring"
REAL_REPLAY = [REPLAY, "-DSLOTS=128", "-DWINDOW=128", "-DMESSAGES=400", "-DFAULTS=2"]


def test_a_job_of_real_size_hunts_before_it_searches(tmp_path):
    traces = []
    for workers in 1, 2:
        [result] = run_json("check", *REAL_REPLAY, "-DBUG=TWO_FULL", "--trace=first", "--workers", workers,
                            "--trace-out", tmp_path / "trace", status=1)
        traces.append((tmp_path / "trace").read_bytes())
    assert traces[0] == traces[1]
    assert result["params"]["SLOTS"] == 128
    smaller = result["smaller_sizes"]["violation"]
    assert smaller["depth"] < 20 < result["violation"]["depth"]
    sizes = [f"-D{name}={value}" for name, value in smaller["sizes"].items()]
    [small] = run_json("check", REPLAY, *sizes, "-DFAULTS=2", "-DBUG=TWO_FULL", status=1)
    assert small["violation"]["message"] == smaller["message"]


SIZED = """param SLOTS = 128; param MESSAGES = 256; fabric { }
    host tx { } host rx { mem slot[SLOTS]: 0..MESSAGES; } qp link: tx <-> rx; stream messages: MESSAGES;
    process sender on tx {
      for (n in 1..MESSAGES) { write(link, rx.slot[n %% SLOTS], n, imm = 0); poll(link); recv(link); }
    }
    process receiver on rx {
      for (n in 1..MESSAGES) {
        recv(link); deliver(messages, slot[n %% SLOTS]); assert(%s); send(link, 0); poll(link);
      }
    }"""


def test_a_violation_at_smaller_sizes_is_told_and_is_no_verdict(tmp_path):
    (tmp_path / "a.ring").write_text(SIZED % "SLOTS > 100")
    done = run("check", tmp_path / "a.ring", status=0)
    assert "At these smaller sizes it has a violation (assertion)" in done.stderr
    assert done.stdout.startswith("safe") and "smaller sizes" not in done.stdout


def test_a_clean_search_at_smaller_sizes_is_no_verdict_either(tmp_path):
    (tmp_path / "a.ring").write_text(SIZED % "n < 250")
    [result] = run_json("check", tmp_path / "a.ring", status=1)
    assert result["smaller_sizes"]["no_violation"] and result["smaller_sizes"]["violation"] is None


def test_an_incomplete_says_what_smaller_sizes_have_shown():
    done = run("check", *REAL_REPLAY, "--max-time=8s", "--workers=1", status=3)
    text = " ".join(done.stdout.split())
    assert "A whole search met no violation with `-D MESSAGES=" in text and "a proof needs" in text


# No run gets near the wrap or the cover, and a search by levels takes far longer than any test.
SHALLOW = """param MESSAGES = 120; param SLOTS = 100; fabric { }
    host h { mem slot[SLOTS]: bool; } stream messages: MESSAGES;
    process p on h {
      var count: mod 1000; var a: 0..SLOTS; var b: 0..SLOTS; var c: 0..SLOTS;
      var d: 0..SLOTS; var e: 0..SLOTS;
      for (n in 1..MESSAGES) {
        count += 1; deliver(messages, n); a = b; b = c; c = d; d = e; e = any(0, SLOTS);
        if (count == a + b + c + d + e + 500) { cover("wrapping"); }
      }
    }"""


def test_an_incomplete_says_early_that_a_proof_is_out_of_reach_and_then_what_the_runs_never_saw(tmp_path):
    (tmp_path / "a.ring").write_text(SHALLOW)
    # The smaller sizes come first, and take 2 s of a fast processor.
    done = run("check", tmp_path / "a.ring", "--max-time=15s", "--workers=1", status=3)
    assert "That is far beyond the job's limit" in " ".join(done.stderr.split())
    text = " ".join(done.stdout.split())
    assert "random runs met no violation" in text
    assert 'Those runs never saw: the cover "wrapping"; a wrap of count; the code at a.ring:8.' in text


def test_a_bug_that_needs_no_lap_gets_the_short_trace_of_smaller_sizes(tmp_path):
    (tmp_path / "a.ring").write_text("""param SLOTS = 128; param MESSAGES = 256; fabric { }
        host h { mem slot[SLOTS]: bool; } stream messages: MESSAGES;
        process p on h {
          var n: 0..MESSAGES;
          while (n < MESSAGES) {
            choose {
              when (s in 0..SLOTS - 1: s == n % SLOTS) { n += 1; deliver(messages, n); slot[s] = true; }
              when (n == 2) { assert(!slot[1]); }
            }
          }
        }""")
    done = run("check", tmp_path / "a.ring", "--trace=first", status=1)
    assert "A run of smaller sizes, repeated at yours, met a violation (assertion)" in one_line(done.stderr)
    assert "SLOTS=128" in done.stdout.splitlines()[0]


def test_the_summary_of_a_long_run_opens_with_the_harm():
    [result] = run_json("simulate", *REAL_REPLAY, "-DBUG=NO_CLOSE", "--runs=2000", status=1)
    assert "failed, but landed late" in result["violation"]["summary"][0]


def test_a_survey_of_long_histories_fits_the_least_memory():
    sizes = "SLOTS=128 BATCH=8 WINDOW=32 SIGNAL=8 MESSAGES=400 FAULTS=2 BUG=3".split()
    run("check", ROOT / "bench/deep-bugs/faa-revoke.ring", *[f"-D{size}" for size in sizes], "--workers=1",
        "--memory=256M", "--trace=first", status=1)
