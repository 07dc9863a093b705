"""What 0.1.0 stored opens whole, and keeps the rules that it was found with."""
import json
import subprocess

import pytest
from first_release import FILES
from local_cluster import COORDINATORS, RINGCHECK, LocalCluster
from old_store import assert_store_is_whole

PORT = 29400  # The old store names it.
OLDER_FABRIC = "found on version 1 of the fabric"


def unpack(name, folder):
    subprocess.run(["tar", "-xf", FILES / name, "--no-same-owner", "-C", folder], check=True)
    return folder


def replay(*arguments):
    done = subprocess.run([RINGCHECK, "replay", *arguments], capture_output=True, text=True)
    assert done.returncode == 1, f"{arguments}: {done.stderr}"
    return " ".join(done.stdout.split())


@pytest.fixture(scope="module")
def traces(tmp_path_factory):
    return sorted(unpack("traces.tar.xz", tmp_path_factory.mktemp("traces")).glob("*.trace"))


def test_the_traces_have_every_kind_of_violation_and_fault(traces):
    """0.1.0 never put a repaired loss in a trace."""
    files = [json.loads(trace.read_text()) for trace in traces]
    assert len({file["violation"]["kind"] for file in files}) == 11
    steps = {step.split()[0] for file in files for group in file["steps"] for step in group}
    assert steps >= {"time_out", "time_out_by_loss", "time_out_by_link_failure", "time_out_on_failed_path",
                     "kill_adapter", "vanish"}


def test_each_trace_replays_to_the_same_violation(traces, tmp_path):
    for trace in traces:
        then = json.loads(trace.with_suffix(".json").read_text())
        outputs = ["--trace-out", tmp_path / "copy", "--html", tmp_path / "page"]
        now = json.loads(replay(trace, "--json", *outputs))
        for key in "kind", "depth", "message", "file", "line":
            assert now["violation"][key] == then["violation"][key], trace
        assert (now["fabric_version"], now["build"], now["params"]) == (1, None, then["params"])
        assert (tmp_path / "copy").read_bytes() == trace.read_bytes()
        assert OLDER_FABRIC in (tmp_path / "page").read_text()


def test_a_replay_says_which_rules_it_follows(traces):
    trace = next(trace for trace in traces if "old-rules" in trace.name)
    assert OLDER_FABRIC in replay(trace)
    assert "is tried on version 8" in replay(trace, "-DRULE=9")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = LocalCluster(unpack("store.tar.xz", tmp_path_factory.mktemp("store")), PORT)
    cluster.said = json.loads((cluster.dir / "answers.json").read_text())
    cluster.ids = {job["key"]: job["job"] for job in cluster.said["jobs"]}
    cluster.up("--workers", 2)
    yield cluster
    cluster.down()


@pytest.mark.parametrize("index", COORDINATORS)
def test_all_that_the_store_held_is_there(cluster, index):
    added = {"build": cluster.said["build"], "fabric_version": 1, "weakens": None}
    assert_store_is_whole(cluster, index, fabric=1, added=added)


@pytest.mark.parametrize("key, status", [("safe", 0), ("reused", 0), ("violation", 1), ("stuck", 1),
                                         ("limited", 3), ("cancelled", 3)])
def test_a_result_is_shown_with_its_fabric(cluster, key, status):
    done = cluster.run("status", cluster.ids[key])
    assert done.returncode == status and OLDER_FABRIC in " ".join(done.stdout.split())


def test_unfinished_jobs_are_searched_on_the_newest_fabric(cluster):
    ids = [cluster.ids[key] for key in ("running", "queued", "no goal")]
    running, queued, no_goal = cluster.jobs("wait", *ids)
    assert {job["fabric_version"] for job in (running, queued, no_goal)} == {8}
    assert (running["verdict"], running["parts"], running["states"]) == ("safe", 4, 4 * 80)
    assert queued["verdict"] == cluster.jobs("check", cluster.dir / "silent-sends.ring")[0]["verdict"]
    assert no_goal["verdict"] == "incomplete" and "progress;" in no_goal["reason"]


def test_no_result_of_the_older_fabric_is_reused(cluster):
    """Not even by a night that is submitted again."""
    night = ["nightly", cluster.dir / "night.json", "--night", "2027-01-04", "--user", "bob"]
    row, = cluster.jobs("report", "night")
    assert OLDER_FABRIC in " ".join(row["findings"])
    job, = cluster.jobs(*night)
    assert job["job"] not in cluster.ids.values()
    assert cluster.jobs("wait", job["job"])[0]["fabric_version"] == 8
    assert cluster.jobs(*night)[0]["job"] == job["job"]
