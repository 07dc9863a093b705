"""Ladders on a cluster, which climbs them with no client."""
import json
import re

import pytest
from dashboard_page import Dashboard
from local_cluster import ROOT, eventually
from night_support import TOO_WIDE

RING = ROOT / "tests/cli/narrow-tail.ring"
# N=1 takes a moment, and every other size far longer than any test.
STEEP = """param N = 1; param TOP = N == 1 ? 2 : 30000; fabric { }
host h { mem x[3]: 0..TOP; }
process p[i in 3] on h { while (x[i] < TOP) { x[i] += 1; assert(x[0] + x[1] + x[2] > 0); } }"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(2)


@pytest.fixture(scope="module")
def manifest(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("ladders") / "m.json"
    path.write_text(json.dumps({"finish_by": "2999-01-01 07:00", "jobs": [
        {"file": str(RING), "grow": "SLOTS=6..32", "params": {"MESSAGES": "SLOTS + 1"}},
        {"file": str(RING), "grow": "SLOTS=1..2"}, {"file": str(RING), "grow": "SLOTS=16..24"}]}))
    cluster.run("nightly", path)
    eventually(lambda: cluster.call(0, "/jobs?state=unfinished")["total"] == 0)
    return path


def test_a_report_has_a_row_for_each_and_the_next_night_goes_on_from_it(cluster, manifest, tmp_path):
    for command in ["report"], ["nightly", "--wait"], ["nightly", "--wait", "--night", "again"]:
        rows = cluster.jobs(*command, manifest, "--html", tmp_path / "night.html")
        assert [(row["standing"], row["ladder"]["asked"], row["ladder"]["proved"]) for row in rows] == [
            ("unexpected", 32, [6, 7, 8]), ("as_expected", 2, [1, 2]), ("undecided", 24, [16])]
    assert (tmp_path / "night.html").read_text().count("<circle") == 7
    jobs = [cluster.call(0, f"/jobs/{rung['job']}") for rung in rows[0]["ladder"]["rungs"]]
    assert all(job["reused_from"] for job in jobs[:4])
    assert (jobs[4]["cause"], jobs[4]["states"]) == ("not_reached", 0)


def test_the_dashboard_has_a_line_for_each(browser, cluster, manifest):
    page = Dashboard(browser, cluster).sign_in()
    page.expect("#news td.sizes", "6, 7, 8")
    page.expect("#news circle.violation", "12: violation")
    page.screenshot(manifest.stem)
    assert page.errors() == []


def test_rungs_that_were_not_reached_count_apart(browser, cluster, manifest):
    jobs = cluster.call(0, "/jobs?limit=1000")["jobs"]
    skipped = {job["job"] for job in jobs if job["cause"] == "not_reached"}
    undecided = {job["job"] for job in jobs if job["verdict"] == "incomplete"} - skipped
    assert skipped
    for kind, ids in ("not_reached", skipped), ("incomplete", undecided):
        assert {job["job"] for job in cluster.jobs("status", "--verdict", kind)} == ids
        assert cluster.call(1, "/summary")[kind] == len(ids)
        sample = f'jobs_finished_total{{verdict="{kind}"}} {len(ids)}\n'
        assert sample in cluster.exchange(2, "/metrics")[1].decode()
    table = cluster.run("status", "--verdict", "not_reached", "--all").stdout
    assert table.count("not reached") == len(skipped) and "incomplete" not in table
    page = Dashboard(browser, cluster).sign_in()
    page.expect("#jobs .badge.not_reached", "not reached")
    page.expect(".figures .not_reached", str(len(skipped)))


def test_a_rung_is_compared_with_last_night_though_the_range_has_changed(cluster, tmp_path):
    for night, top in ("2020-01-01", 2), ("2020-01-02", 3):
        job = {"file": str(RING), "grow": f"SLOTS=1..{top}"}
        (tmp_path / "range.json").write_text(json.dumps({"jobs": [job]}))
        text = cluster.run("nightly", tmp_path / "range.json", "--wait", "--night", night).stdout
    assert "No verdict changed since" in text and "not on this one" not in text


@pytest.mark.parametrize("name, ends, outcomes", [
    ("limit", ["", "while (N > 1 && x < 900) { x += any(1, 2); }"], ("safe", "incomplete")),
    ("moved", ["assert(N < 3);", "assert(N < 2);"], ("violation (assertion)",) * 2)])
def test_a_lower_rung_hides_no_change_since_last_night(cluster, tmp_path, name, ends, outcomes):
    job = {"file": "a.ring", "grow": "N=1..3", "require_covers": True, "max_states": 50, "exhaustive": True}
    (tmp_path / f"{name}.json").write_text(json.dumps({"jobs": [job]}))
    for night, end in zip(["2020-01-01", "2020-01-02"], ends):
        (tmp_path / "a.ring").write_text("""param N = 1; fabric { cpu = sc; } host h { mem x: mod 1000; }
            cover "large": h.x + N > 1; invariant h.x >= 0; process p on h { %s }""" % end)
        [row] = cluster.jobs("nightly", tmp_path / f"{name}.json", "--wait", "--night", night)
    assert (row["outcome_before"], row["outcome"]) == outcomes
    assert row["changed"] and "required cover" in row["problem"]


def test_the_apis_report_has_the_outcomes_of_its_weakenings(cluster):
    cluster.jobs("submit", RING, "--grow=SLOTS=1..2", "--assumptions", "--user=weak", "--wait")
    [row] = cluster.jobs("report", "--user=weak")
    assert cluster.call(0, "/report?user=weak")["rows"][0]["weakenings"] == row["weakenings"] != []


def test_its_rungs_share_its_time(cluster, tmp_path):
    (tmp_path / "steep.ring").write_text(STEEP)
    cluster.run("submit", tmp_path / "steep.ring", "-DN=1", "--wait")
    jobs = cluster.jobs("submit", tmp_path / "steep.ring", "--grow", "N=1..3", "--max-time", "1s", "--wait")
    assert [job["cause"] for job in jobs] == [None, "max_time", "not_reached"]
    assert jobs[1]["reason"].startswith("it reached")  # What is reused takes no time.
    jobs = cluster.jobs("submit", tmp_path / "steep.ring", "--grow", "N=1..2", "--max-time", "4s", "--wait",
                        "--no-reuse")
    assert jobs[1]["reason"].startswith("its ladder" if jobs[0]["verdict"] == "safe" else "it was not")


def test_the_weakenings_of_its_rungs_share_a_second_limit(cluster):
    file = ROOT / "tests/cli/hopeless-if-weaker.ring"
    rungs = cluster.jobs("submit", file, "--grow=N=1..2", "--assumptions", "--max-time=3s", "--wait")
    weakened = [cluster.call(0, f"/jobs/{each['job']}") for rung in rungs for each in rung["weakenings"]]
    reasons = " ".join(job["reason"] or "" for job in weakened)
    limits = re.findall(r"time limit of ([0-9.]+) s", reasons)
    assert len(limits) > 1 and sum(map(float, limits)) < 1.25 * 3.05
    assert "before it had a worker" not in reasons


def test_a_night_passes_on_a_limit_of_states_and_not_on_one_of_time(cluster, tmp_path):
    (tmp_path / "steep.ring").write_text(STEEP)
    for limit, standing in ({"max_time": "1s"}, "undecided"), ({"max_states": 1000}, "as_expected"):
        job = {"file": "steep.ring", "params": {"N": 2}, "expect": "incomplete", **limit}
        (tmp_path / "m.json").write_text(json.dumps({"jobs": [job]}))
        [row] = cluster.jobs("nightly", tmp_path / "m.json", "--wait", "--user=stated")
        assert row["standing"] == standing


def test_rungs_that_fall_short_of_the_size_that_was_asked_for_do_not_pass(cluster, tmp_path):
    (tmp_path / "a.ring").write_text(
        'param N = 1; require N < 3, "small"; fabric { } host h { } process p on h { }')
    for top, status in (2, 0), (4, 3):
        jobs = cluster.run("submit", tmp_path / "a.ring", f"--grow=N=1..{top}").stdout.split()
        for command in ["wait"], ["wait", "--json"], ["status"]:
            assert cluster.run(*command, *jobs).returncode == status


def test_it_climbs_no_further_than_a_violation_though_the_next_rung_is_known(cluster, tmp_path):
    (tmp_path / "a.ring").write_text("param N = 1; fabric { } host h { } process p on h { assert(N > 1); }")
    cluster.jobs("submit", tmp_path / "a.ring", "-DN=2", "--wait")
    rungs = cluster.jobs("submit", tmp_path / "a.ring", "--grow=N=1..3", "--wait")
    assert rungs[1]["reused_from"] and rungs[2]["cause"] == "not_reached"


GAPS = {"middle": "fabric { } host h { mem x: 0..1 = N == 2 ? 2 : 0; } process p on h { }",
        "upper": "fabric { } host h { mem x: 0..1 = N; } process p on h { }",
        "excluded": 'require N < 2, "small"; fabric { } host h { } process p on h { }',
        "refused": "const W = N == 2 ? 1 << 14 : 1;" +
                   TOO_WIDE.replace("16384", "W").replace("16383", "(W - 1)")}


@pytest.mark.parametrize("gap", GAPS)
def test_a_ladder_with_a_gap_does_not_pass(cluster, tmp_path, gap):
    (tmp_path / "a.ring").write_text("param N = 1;" + GAPS[gap])
    first, again = (cluster.run("submit", tmp_path / "a.ring", "--grow=N=1..3", "--user", gap, "--key=k")
                    for _ in range(2))
    assert (first.returncode, again.returncode, again.stdout) == (3, 3, first.stdout)
    for command in ["wait", *first.stdout.split()], ["report", "--user", gap]:
        done = cluster.run(*command)
        assert done.returncode == 3 and "proved for N=1" in " ".join(done.stdout.split())


def test_a_ladder_saves_nothing_if_no_rung_compiles_or_its_key_is_taken(cluster, tmp_path):
    sound = "param N = 1; fabric { } host h { } process %s on h { }"
    for text, status, total in ("nonsense", 2, 0), (sound % "p", 0, 2), (sound % "q", 2, 2):
        (tmp_path / "a.ring").write_text(text)
        done = cluster.run("submit", tmp_path / "a.ring", "--grow=N=1..2", "--user=none", "--key=k", "--wait")
        assert (done.returncode, cluster.call(0, "/jobs?user=none")["total"]) == (status, total)


def test_a_longer_ladder_under_a_used_key_saves_no_errors(cluster, tmp_path):
    (tmp_path / "a.ring").write_text("param N = 1; fabric { } host h { } process p on h { }")
    for top in 3, 4:
        cluster.run("submit", tmp_path / "a.ring", f"--grow=N=1..{top}", "--user=longer", "--key=k", "--wait")
    jobs = cluster.call(0, "/jobs?user=longer")["jobs"]
    assert [job["verdict"] for job in jobs] == ["safe"] * 3


def test_wait_does_not_pass_a_nights_ladder_whose_top_is_excluded(cluster, tmp_path):
    (tmp_path / "a.ring").write_text("param N = 1;" + GAPS["excluded"])
    (tmp_path / "m.json").write_text(json.dumps({"jobs": [{"file": "a.ring", "grow": "N=1..3"}]}))
    done = cluster.run("nightly", tmp_path / "m.json", "--user=topless")
    assert done.returncode == 0
    for command in ["wait", *done.stdout.split()], ["report", tmp_path / "m.json", "--user=topless"]:
        assert cluster.run(*command).returncode == 3
