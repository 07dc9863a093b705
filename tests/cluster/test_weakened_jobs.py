"""`--assumptions` on a cluster, where each weakening of a safe job is a job of its own."""
import json
import shutil

import pytest
from local_cluster import ROOT, eventually

FLAGGED = ROOT / "tests/cli/flag-behind-data.ring"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(2)


def outcomes(result):
    return [{key: value for key, value in item.items() if key != "job"} for item in result["weakenings"]]


def test_the_answers_are_those_of_check(cluster, tmp_path):
    job, = cluster.jobs("submit", FLAGGED, "--assumptions", "--wait")
    assert outcomes(job) == outcomes(cluster.jobs("check", FLAGGED, "--assumptions")[0]) != []
    broken = next(item["job"] for item in job["weakenings"] if item["setting"] == "placement")
    assert cluster.call(1, f"/jobs/{broken}")["weakens"] == job["job"]
    assert f"`ringcheck trace {broken}`" in " ".join(cluster.run("status", job["job"]).stdout.split())
    assert cluster.run("trace", broken, "--trace-out", tmp_path / "bug.trace").returncode == 0
    assert cluster.jobs("replay", tmp_path / "bug.trace")[0]["params"]["fabric.placement"] == "any"

    again, = cluster.jobs("submit", FLAGGED, "--assumptions", "--wait")
    assert outcomes(again) == outcomes(job)
    assert [cluster.call(2, f"/jobs/{item['job']}")["reused_from"] for item in again["weakenings"]] == [
        item["job"] for item in job["weakenings"]]
    assert "weakenings" not in cluster.jobs("submit", FLAGGED, "--wait")[0]


def test_a_swap_of_faults_is_a_job_with_both_settings(cluster):
    job, = cluster.jobs("submit", FLAGGED, "-Dfabric.loss=1", "--assumptions", "--wait")
    swap = next(item for item in job["weakenings"] if "instead" in item and item["setting"] == "nic_failures")
    swapped = cluster.call(1, f"/jobs/{swap['job']}")
    assert swapped["params"].items() >= {"fabric.loss": 0, "fabric.nic_failures": 1}.items()
    assert swapped["bounds"]["fabric"].items() >= {"loss": 0, "nic_failures": 1}.items()


def test_only_a_safe_job_is_weakened(cluster):
    job, = cluster.jobs("submit", FLAGGED, "-Dfabric.placement=any", "--assumptions", "--wait")
    assert job["verdict"] == "violation" and "weakenings" not in job
    assert cluster.call(0, "/jobs?limit=1")["jobs"][0]["job"] == job["job"]


def test_a_key_cannot_gain_assumptions(cluster):
    assert cluster.run("submit", FLAGGED, "--key", "plain").returncode == 0
    assert "belongs to job" in cluster.run("submit", FLAGGED, "--key", "plain", "--assumptions").stderr


def test_a_night_tells_them_with_their_variant(cluster, tmp_path):
    shutil.copy(FLAGGED, tmp_path / "a.ring")
    manifest = tmp_path / "weak.json"
    manifest.write_text(json.dumps({"jobs": [{"file": "a.ring", "assumptions": True}]}))
    done = cluster.run("nightly", manifest, "--user", "eve", "--no-reuse", "--junit", tmp_path / "night.xml",
                       "--html", tmp_path / "night.html")
    assert done.returncode == 0 and "1 variant: 1 as expected" in done.stdout
    finding = "It breaks with `placement = any` (job "
    for text in done.stdout, (tmp_path / "night.xml").read_text(), (tmp_path / "night.html").read_text():
        assert finding in text
    for scope in [manifest], ["--user", "eve"]:
        row, = cluster.jobs("report", *scope)
        assert row["standing"] == "as_expected" and finding in " ".join(row["weakenings"])


def test_they_outlive_the_scheduler_and_end_with_a_cancel(start_cluster):
    cluster = start_cluster(2, port_offset=50)
    job_id = cluster.run("submit", FLAGGED, "-DENDLESS=true", "--assumptions").stdout.strip()
    weakenings = eventually(lambda: cluster.call(0, f"/jobs/{job_id}").get("weakenings"))
    ids = {item["setting"]: item["job"] for item in weakenings}
    cluster.kill(cluster.await_ready())
    assert cluster.jobs("wait", ids["loss"])[0]["verdict"] == "safe"
    assert cluster.run("cancel", job_id).returncode == 0
    job, = cluster.jobs("wait", job_id)
    assert job["verdict"] == "safe" and len(cluster.jobs("status")) == 1 + len(ids)
    assert "It is unknown with `placement = any`" in cluster.run("status", job_id).stdout
