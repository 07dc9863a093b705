"""A large job's smaller sizes and random runs, on a cluster."""
import json

import pytest
from dashboard_page import Dashboard
from local_cluster import ROOT, eventually

# Only its smaller sizes have a bug, and no search gets to the end of its own.
HOPELESS = """param MESSAGES = 3000; param SLOTS = 100; fabric { }
    host h { mem slot[SLOTS]: bool; } stream messages: MESSAGES;
    process p on h {
      var count: mod 1000; var a: 0..SLOTS; var b: 0..SLOTS; var c: 0..SLOTS;
      var d: 0..SLOTS; var e: 0..SLOTS;
      for (n in 1..MESSAGES) {
        count += 1; deliver(messages, n); a = b; b = c; c = d; d = e; e = any(0, SLOTS);
        if (count == a + b + c + d + e) { cover("sum"); }
        assert(n < MESSAGES || MESSAGES > 100);
      }
    }"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(3, "--worker-memory", "1G")


def test_a_group_gives_the_trace_of_one_thread(cluster, tmp_path):
    job = [ROOT / "bench/deep-bugs/standby-replay.ring", "-DSLOTS=128", "-DWINDOW=128", "-DMESSAGES=400",
           "-DFAULTS=2", "-DBUG=TWO_FULL", "--trace=first"]
    [found] = cluster.jobs("submit", *job, "--workers=3", "--wait")
    cluster.run("trace", found["job"], "--trace-out", tmp_path / "group")
    alone = cluster.run("check", *job, "--workers=1", "--json", "--trace-out", tmp_path / "thread")
    assert alone.returncode == 1
    assert found["smaller_sizes"] == json.loads(alone.stdout)["smaller_sizes"]
    assert (tmp_path / "group").read_bytes() == (tmp_path / "thread").read_bytes()


def test_a_violation_at_smaller_sizes_is_told_while_the_fleet_hunts(cluster, browser, tmp_path):
    (tmp_path / "a.ring").write_text(HOPELESS)
    job = cluster.run("submit", tmp_path / "a.ring").stdout.strip()

    def hunts_on_several():
        [status] = cluster.jobs("status", job)
        return "random runs, and the rest" in (status["outlook"] or "") and status["workers"] > 1

    eventually(hunts_on_several)
    told = "At these smaller sizes it has a violation (assertion)"
    assert told in cluster.run("status", job).stdout
    page = Dashboard(browser, cluster).sign_in()
    page.go(f"job/{job}")
    page.expect("#findings", told)
    page.screenshot("hunting")
    cluster.run("cancel", job)
