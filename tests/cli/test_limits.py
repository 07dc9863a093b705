"""`check` keeps to its memory and disk, and stops when it is told to, whatever the variant."""
import json
import os
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cli_support import BINARY, LANES, ROOT, environment, run, run_json

HERE = ROOT / "tests/cli"
LEAST_BYTES = 256 << 20
ANSWER = ["verdict", "states", "depth", "digest"]


def start(*arguments, scratch):
    return subprocess.Popen([BINARY, *map(str, arguments), "--json"], stdout=subprocess.PIPE,
                            env={**environment(), "TMPDIR": str(scratch)})


def scratch_bytes(pid, folder):
    try:
        files = [file for file in Path(f"/proc/{pid}/fd").iterdir() if str(folder) in os.readlink(file)]
        return sum(file.stat().st_size for file in files)
    except OSError:  # One was closed meanwhile.
        return 0


def measured_check(*arguments, scratch, workers=2):
    """The result, the peak of resident memory, and the most disk that was seen in use."""
    process = start("check", *arguments, "--memory", LEAST_BYTES, "--workers", workers, scratch=scratch)
    disk_bytes = 0
    while (ended := os.wait4(process.pid, os.WNOHANG))[0] == 0:
        disk_bytes = max(disk_bytes, scratch_bytes(process.pid, scratch))
        time.sleep(0.02)
    assert not list(scratch.iterdir())
    return json.loads(process.communicate()[0]), 1024 * ended[2].ru_maxrss, disk_bytes


def test_random_runs_over_wide_states_keep_to_the_memory(tmp_path):
    (tmp_path / "scratch").mkdir()
    (tmp_path / "a.ring").write_text("""fabric { } host h { mem slot[4000]: 0..4000000000; }
        process p on h {
          var n: 0..299 = any(0, 299);
          slot[13 * n] = 4000000000 - n; mfence;
          assert(slot[(91 * n) % 4000] == 0);
        }""")
    result, memory_bytes, _ = measured_check(tmp_path / "a.ring", scratch=tmp_path / "scratch")
    assert result["verdict"] == "violation" and memory_bytes < LEAST_BYTES * 2 / 3


@pytest.mark.parametrize("text, verdict", [
    ("""fabric { } host a { } host b { mem seen: bool; } qp q: a <-> b;
        process picker on a { var n: 0..16000000 = any(0, 16000000); write(q, b.seen, true); poll(q); }
        process waiter on b { await (seen); }""", "safe"),
    ("fabric { } host h { mem x: 0..3; } process writer on h { x = 1; } process reader on h { %s }"
     % ("assert(x != 3);" * 6000), None),
], ids=["the look for a reused slot", "the list of reductions that were off"])
def test_what_explains_a_result_keeps_to_the_memory(tmp_path, text, verdict):
    (tmp_path / "scratch").mkdir()
    (tmp_path / "a.ring").write_text(text)
    result, memory_bytes, _ = measured_check(tmp_path / "a.ring", scratch=tmp_path / "scratch")
    assert result["verdict"] == (verdict or result["verdict"]) and memory_bytes <= LEAST_BYTES


def test_a_search_that_outgrows_its_memory_goes_on_with_the_same_answer(tmp_path):
    variant = [ROOT / "bench/wide-night/cursor-rewind.ring", "-DSLOTS=8", "-DWINDOW=4", "-DMESSAGES=11",
               "--exhaustive", "--small-steps"]
    unlimited = start("check", *variant, "--workers", 2, scratch=tmp_path)
    resource.prlimit(unlimited.pid, resource.RLIMIT_CPU, (240, 240))  # Two minutes of both threads.
    try:
        roomy = json.loads(unlimited.communicate(timeout=1200)[0])
    finally:
        unlimited.kill()
    assert unlimited.returncode == 0
    result, memory_bytes, disk_bytes = measured_check(*variant, scratch=tmp_path)
    assert [result[key] for key in ANSWER] == [roomy[key] for key in ANSWER]
    assert memory_bytes <= LEAST_BYTES and disk_bytes > 50 << 20


def test_the_tapes_of_all_threads_leave_room_for_the_states(tmp_path):
    result, memory_bytes, _ = measured_check(HERE / "many-shapes.ring", scratch=tmp_path, workers=4)
    assert result["verdict"] == "safe" and memory_bytes <= LEAST_BYTES


def test_a_trace_gets_room_from_a_search_that_filled_the_memory(tmp_path):
    result, memory_bytes, _ = measured_check(HERE / "scrambled-states.ring", scratch=tmp_path, workers=3)
    assert result["verdict"] == "violation" and memory_bytes <= LEAST_BYTES


def test_a_replay_may_use_the_memory_that_the_search_has_left(tmp_path):
    (tmp_path / "hang.ring").write_text("""fabric { } host h { mem ticks: mod 300000; mem go: bool; }
        service clock on h { loop { ticks += 1; } } process p on h { await (go); }""")
    [result] = run_json("check", tmp_path / "hang.ring", "--memory", LEAST_BYTES, status=1)
    assert result["violation"]["kind"] == "stuck"


@pytest.mark.parametrize("name", ["wide-choice", "wide-state"])
def test_a_search_that_cannot_fit_fills_its_limits_and_is_incomplete(tmp_path, name):
    variant = HERE / f"{name}.ring"
    result, memory_bytes, disk_bytes = measured_check(variant, "--disk", "40M", scratch=tmp_path)
    assert result["verdict"] == "incomplete" and "256 MiB of memory and 40 MiB of disk" in result["reason"]
    assert 0.75 * LEAST_BYTES < memory_bytes <= LEAST_BYTES
    assert disk_bytes <= 40 << 20


@pytest.mark.parametrize("name", ["wide-choice", "wide-state"])
def test_the_reference_checker_keeps_to_its_memory(tmp_path, name):
    result, memory_bytes, _ = measured_check(HERE / f"{name}.ring", "--reference", scratch=tmp_path)
    assert result["verdict"] == "incomplete" and "256 MiB of memory" in result["reason"]
    assert memory_bytes <= LEAST_BYTES


def test_too_little_memory_is_refused():
    assert "at least 256M" in run("check", LANES, "--memory", "100M", status=2).stderr


def cpu_seconds(pid):
    return int(Path(f"/proc/{pid}/stat").read_text().split()[13]) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("command", [["check"], ["check", "--reference"], ["simulate", "--seconds", 1000]])
def test_a_signal_ends_a_state_that_takes_hours(tmp_path, command, number):
    process = start(*command, HERE / "slow-step.ring", scratch=tmp_path)
    try:
        while cpu_seconds(process.pid) < 0.5 and process.poll() is None:
            time.sleep(0.02)
        process.send_signal(number)
        assert json.loads(process.communicate(timeout=30)[0])["verdict"] == "incomplete"
        assert process.returncode == 3
    finally:
        process.kill()


@pytest.mark.parametrize("folder,why", [("/no/such/folder", "No such file"), ("/dev/shm", "kept in memory")])
def test_a_tmpdir_that_is_no_disk_is_named_and_not_used(folder, why):
    process = start("check", HERE / "wide-state.ring", "--memory", LEAST_BYTES, "--workers", 2,
                    scratch=folder)
    result = json.loads(process.communicate()[0])
    assert result["verdict"] == "incomplete" and folder in result["reason"] and why in result["reason"]
    assert "MiB of disk" not in result["reason"]
    done = subprocess.run([BINARY, "check", LANES, "--disk", "1G"], capture_output=True, text=True,
                          env={**environment(), "TMPDIR": folder})
    assert done.returncode == 2 and why in done.stderr


def test_a_variant_that_would_be_analysed_for_minutes_is_refused(tmp_path):
    stores = "x = y;" * 13_000
    (tmp_path / "v.ring").write_text(
        f"fabric {{ }} host h {{ mem x: bool; mem y: bool; }} process p on h {{ {stores} }}")
    assert "p has 26000 steps, and the limit is 25000" in run("check", tmp_path / "v.ring", status=2).stderr


def test_a_variant_that_would_compile_for_hours_is_refused(tmp_path):
    (tmp_path / "v.ring").write_text("""fabric { } host a { } host b { mem x: bool; } qp q[32]: a <-> b;
        process p on a { var i: 0..31 = any(0, 31); %s }""" % ("write(q[i], b.x, true); poll(q[i]);" * 1000))
    assert "too long to compile" in run("check", tmp_path / "v.ring", status=2).stderr


def test_many_lanes_that_are_tested_compile_on_arm(tmp_path):
    (tmp_path / "v.ring").write_text("""fabric { cpu = arm; } host a { } host b { mem go: bool; }
        qp lane[32]: a <-> b;
        process sender on a { write(lane[0], b.go, true); }
        process receiver on b { var i: 0..31 = any(0, 31); await (go); assert(!has_notice(lane[i])); }""")
    run("check", tmp_path / "v.ring", status=0)
