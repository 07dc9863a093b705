"""Limits on time, for searches that would take far longer than any test."""
import contextlib
import json
import os
import re
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cli_support import ROOT, WEAK_SAFE, run, run_json, started
from harness.processes import children

RING = ROOT / "bench/failover-ring.ring"
HOPELESS_IF_WEAKER = ROOT / "tests/cli/hopeless-if-weaker.ring"
HOPELESS = [RING, "-DSLOTS=64", "-DDEPTH=64", "-DMESSAGES=200"]


def manifest_of(tmp_path, **keys):
    (tmp_path / "m.json").write_text(json.dumps({"jobs": [{"file": str(WEAK_SAFE)}], **keys}))
    return tmp_path / "m.json"


def test_a_search_that_is_out_of_time_says_what_made_it_large():
    [result] = run_json("check", *HOPELESS, "--max-time", "0.5s", status=3)
    assert result["cause"] == "max_time" and "time limit of 0.50 s" in result["reason"]
    assert result["profile"]["sources"][0]["name"] in result["reason"]


def stutter(process):
    while process.poll() is None:
        for sent, seconds in (signal.SIGSTOP, 0.4), (signal.SIGCONT, 0.2):
            process.send_signal(sent)
            time.sleep(seconds)


def crowd(process):
    core = {min(os.sched_getaffinity(0))}
    busy = [subprocess.Popen(["sh", "-c", f"while kill -0 {process.pid}; do :; done"]) for _ in range(2)]
    for each in (process, *busy):
        os.sched_setaffinity(each.pid, core)
    os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
    return busy


@pytest.mark.parametrize("hinder", [stutter, crowd])
def test_a_search_has_the_processor_for_all_of_its_time(hinder, tmp_path):
    def used():
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    (tmp_path / "a.ring").write_text("""fabric { } host h { mem n[3]: 0..9999; }
        process busy[i in 3] on h { while (n[i] < 9999) { n[i] += 1; } }
        invariant h.n[0] + h.n[1] + h.n[2] < 30000;""")
    before = used()
    with started("check", tmp_path / "a.ring", "--reference", "--max-time=1s", "--json") as process:
        others = hinder(process) or []
        assert json.loads(process.communicate()[0])["cause"] == "max_time"
    seconds = used() - before
    for other in others:
        other.kill()
        other.wait()
    assert seconds >= 1


def test_the_time_of_a_killed_child_is_given_back(tmp_path):
    def kill_a_long_child(parent):
        with contextlib.suppress(OSError):
            for child in children(parent):
                ticks = Path(f"/proc/{child}/stat").read_text().rpartition(")")[2].split()[11:13]
                if sum(map(int, ticks)) >= 1.5 * os.sysconf("SC_CLK_TCK"):
                    os.kill(child, signal.SIGKILL)
                    return 1.5
        return 0

    (tmp_path / "a.ring").write_text("""fabric { } host a { mem got[8]: mod 2; } host b { mem x: mod 2; }
        qp q[8]: a <-> b { depth = 1; } qp r: a <-> b { depth = 8; }
        service p[i in 8] on a {
          loop { read(q[i], b.x, got[i]); poll(q[i]); flush(r); poll(r); fair progress(work); }
        }
        service spinner on b { while (x == 0) { } }""")
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    with started("check", tmp_path / "a.ring", "--max-time=3s", "--json") as process:
        lost = 0
        while process.poll() is None and not (lost := kill_a_long_child(process.pid)):
            time.sleep(0.02)
        assert json.loads(process.communicate()[0])["cause"] == "max_time"
    assert sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before >= 3 + lost


@pytest.mark.parametrize("ladder", [[], ["--grow=N=1..2"]])
def test_the_weakenings_of_a_job_or_ladder_share_one_limit(ladder):
    result = run_json("check", HOPELESS_IF_WEAKER, *ladder, "--assumptions", "--max-time=3s", status=0)
    limits = re.findall(r"time limit of ([0-9.]+) s", json.dumps(result))
    assert len(limits) > 1 and sum(map(float, limits)) < 3.05


def test_the_reference_checker_heeds_it_too():
    [result] = run_json("check", *HOPELESS, "--max-time", "0.2", "--reference", status=3)
    assert result["cause"] == "max_time"


def test_the_first_trace_ends_the_search(tmp_path):
    options = ["-DSETTLE=0", "--trace=first", "--trace-out", tmp_path / "t", "--json"]
    done = run("check", *HOPELESS, *options, status=1)
    assert "goes on" not in done.stderr
    result = json.loads(done.stdout)
    assert (result["cause"], result["violation"]["minimal"]) == ("first_trace", False)
    run("replay", tmp_path / "t", status=1)


def test_a_manifests_trace_overrides_the_option(tmp_path):
    job = {"file": str(RING), "params": {"SLOTS": 64, "DEPTH": 64, "MESSAGES": 200, "SETTLE": 0}}
    manifest = manifest_of(tmp_path, jobs=[job], trace="shortest", max_states=20_000)
    done = run("check", manifest, "--trace=first", "--json", status=1)
    assert json.loads(done.stdout)["cause"] == "max_states"


def test_a_manifest_ends_by_the_clock(tmp_path):
    [result] = run_json("check", manifest_of(tmp_path, finish_by="2020-01-01 07:00"), status=3)
    assert (result["cause"], result["standing"]) == ("finish_by", "undecided")
    assert "profile" not in result  # No time is spent on a variant that never began.
    run("check", manifest_of(tmp_path, finish_by="2999-01-01 07:00", max_time="1.5h"), status=0)


@pytest.mark.parametrize("key, value", [("max_time", "0s"), ("max_time", "3 weeks"), ("max_time", "nan"),
                                        ("finish_by", "25:00"), ("finish_by", "2027-02-30 07:00"),
                                        ("finish_by", 7), ("trace", "any")])
def test_a_bad_limit_is_refused(tmp_path, key, value):
    assert f"`{key}` must be" in run("check", manifest_of(tmp_path, **{key: value}), status=2).stderr
