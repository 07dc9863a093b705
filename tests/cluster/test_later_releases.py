"""What each release since 0.1.0 stored opens whole, and keeps the rules that it was found with."""
import json
import shutil
import subprocess
import time

import pytest
from dashboard_page import Dashboard
from later_releases import COMMITS, PORT, archive_of
from local_cluster import COORDINATORS, LocalCluster
from old_store import assert_store_is_whole, standings


@pytest.fixture(scope="module", params=COMMITS)
def cluster(request, tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("store"), PORT)
    subprocess.check_call(["tar", "-xf", archive_of(request.param), "--no-same-owner", "-C", cluster.dir])
    if time.time() < (cluster.dir / "answers.json").stat().st_mtime:  # Then `up` makes a valid one.
        listing = json.loads(cluster.file.read_text())
        del listing["authority"]
        cluster.write_listing(listing)
    cluster.fabric = int(request.param.split(".")[1])
    cluster.said = json.loads((cluster.dir / "answers.json").read_text())
    cluster.ids = {job["key"]: job["job"] for job in cluster.said["jobs"]}
    cluster.up("--workers", 0)
    yield cluster
    cluster.down()
    for folder in cluster.dir.glob("*/etcd/member"):
        shutil.rmtree(folder)


def test_each_trace_replays_to_the_same_violation(cluster):
    kinds = set()
    for trace in (cluster.dir / "traces").glob("*.trace"):
        then = json.loads(trace.with_suffix(".json").read_text())
        (now,) = cluster.jobs("replay", trace, "--trace-out", cluster.dir / "copy")
        for key in "kind", "depth", "file", "line":
            assert now["violation"][key] == then["violation"][key], trace
        assert (now["fabric_version"], now["build"]) == (cluster.fabric, then["build"])
        assert (cluster.dir / "copy").read_bytes() == trace.read_bytes()
        kinds.add(now["violation"]["kind"])
    assert len(kinds) >= 11


@pytest.mark.parametrize("index", COORDINATORS)
def test_all_that_the_store_held_is_there(cluster, index):
    assert_store_is_whole(cluster, index, cluster.fabric, added={})


def test_each_night_reads_as_it_did(cluster):
    nights = cluster.said.get("nights", {})
    assert nights or cluster.fabric == 2  # The archive of 0.2.0 was written without any.
    for night, rows in nights.items():
        assert standings(cluster.jobs("report", "night", "--night", night)) == standings(rows)


def test_each_result_is_shown_with_its_fabric(cluster):
    for old in filter(lambda job: job["state"] == "finished", cluster.said["jobs"]):
        done = cluster.run("status", old["job"])
        assert done.returncode == {"safe": 0, "violation": 1, "incomplete": 3}[old["verdict"]]
        assert f"found on version {cluster.fabric} of the fabric" in " ".join(done.stdout.split())


def test_unfinished_jobs_end_under_the_build_that_found_their_verdict(cluster):
    running = cluster.ids["running"]
    cluster.jobs("cancel", running)
    (job,) = cluster.jobs("wait", running)
    if running in cluster.said["traces"]:
        assert (job["verdict"], job["fabric_version"]) == ("violation", cluster.fabric)
        assert job["build"] == json.loads(cluster.said["traces"][running])["build"]
    else:
        assert job["verdict"] == "incomplete"

    cluster.up("--workers", 1)
    (queued,) = cluster.jobs("wait", cluster.ids["queued"])
    (local,) = cluster.jobs("check", cluster.dir / "one-write.ring", "--assumptions")
    assert (queued["build"], queued["fabric_version"]) == (local["build"], local["fabric_version"])
    assert outcomes(queued) == outcomes(local) != []


def outcomes(job):
    return [(item["setting"], item["value"], item["verdict"]) for item in job["weakenings"]]


def test_the_dashboard_warns_of_an_older_fabric(browser, cluster):
    page = Dashboard(browser, cluster).sign_in()
    page.go("job/" + next(job["job"] for job in cluster.said["jobs"] if job["verdict"] == "safe"))
    page.expect("#findings .caveats", f"found on version {cluster.fabric} of the fabric")
    page.go("")
    page.expect("#jobs", f"on fabric {cluster.fabric}")
    browser.get("about:blank")
