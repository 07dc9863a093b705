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
