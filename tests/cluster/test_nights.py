"""The command and the API pick the same night and the same jobs, and pass neither on a part of them."""
import datetime
import time
from xml.etree import ElementTree

import pytest
from local_cluster import COORDINATORS, ROOT, eventually, litmus_job
from night_support import BROKEN, VARIANT, manifest_of, request_of_killed
from zones import EARLY_ZONE, LATE_ZONE


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(1)


@pytest.fixture
def two_nights(start_cluster, monkeypatch):
    """A cluster, and a function that restarts it a day later by its clock."""
    monkeypatch.setenv("TZ", EARLY_ZONE)
    own = start_cluster(1, port_offset=50)

    def begin_next_night():
        own.down()
        monkeypatch.setenv("TZ", LATE_ZONE)
        own.up()

    return own, begin_next_night


def test_a_refused_rerun_does_not_call_a_saved_night_unsaved(start_cluster, tmp_path):
    cluster = start_cluster(0, port_offset=50)
    night = ["nightly", manifest_of(tmp_path, "full", "a.ring"), "--night=2001-02-03"]
    assert cluster.run(*night).returncode == 0
    cluster.submit(0, *[litmus_job()] * 600)
    cluster.kill(*COORDINATORS)
    for index in COORDINATORS:
        cluster.start_coordinator(index, "--store-quota", "1M")
    cluster.await_ready()
    done = cluster.run(*night)
    assert done.returncode == 4 and "--store-quota" in done.stderr and "is not all saved" not in done.stderr
    advice = done.stderr.split("`ringcheck ")[1].split("`")[0].split()
    assert [row["file"] for row in cluster.jobs(*advice)] == ["a.ring"]


def test_a_weakened_job_does_not_bring_back_its_night(two_nights, tmp_path):
    (tmp_path / "a.ring").write_text(VARIANT)
    cluster, begin_next_night = two_nights
    assert cluster.run("drain", "worker-0").returncode == 0
    old, = cluster.jobs("submit", tmp_path / "a.ring", "--assumptions")
    begin_next_night()
    new, = cluster.jobs("submit", tmp_path / "a.ring", "-DBUG=1")
    assert new["night"] > old["night"]
    cluster.call(0, "/drain", {"workers": ["worker-0"], "draining": False})
    assert cluster.jobs("wait", old["job"], new["job"])[0]["weakenings"]
    assert cluster.run("report").returncode == 1
    assert cluster.call(0, "/jobs?night=latest&verdict=violation")["total"] == 1
    assert cluster.call(0, "/report")["night"] == new["night"]


def test_a_run_that_goes_on_in_the_next_night_is_judged_whole(two_nights, tmp_path):
    manifest = manifest_of(tmp_path, "long", "bad.ring", "good.ring")
    (tmp_path / "bad.ring").write_text(VARIANT.replace("BUG = 0", "BUG = 1"))
    nightly = ["nightly", manifest, "--night=2001-02-03", "--wait"]
    cluster, begin_next_night = two_nights
    assert [cluster.run(*nightly, f"--user={user}").returncode for user in ("ada", "bo")] == [1, 1]
    begin_next_night()
    (tmp_path / "good.ring").write_text(VARIANT + "// An edit.")
    assert cluster.run(*nightly, "--user=ada").returncode == 1
    done = cluster.run("report", "--user=ada")
    assert done.returncode == 1 and "2 variants: 1 as expected, 1 unexpected" in done.stdout
    counts = cluster.call(0, "/report")["counts"]
    assert (counts["as_expected"], counts["unexpected"]) == (1, 1)


def test_a_run_resumed_after_noon_does_not_pass_in_its_own_night(two_nights, tmp_path):
    manifest = manifest_of(tmp_path, "resumed", "good.ring", "bad.ring")
    (tmp_path / "bad.ring").write_text(VARIANT.replace("BUG = 0", "BUG = 1"))
    nightly = ["nightly", manifest, "--night=2001-02-03", "--user=ada"]
    cluster, begin_next_night = two_nights
    first, = cluster.submit(0, request_of_killed(cluster, *nightly)[0], user="ada")
    cluster.jobs("wait", first["job"])
    begin_next_night()
    assert cluster.run(*nightly, "--wait").returncode == cluster.run("report").returncode == 1
    assert cluster.run("report", "--night", first["night"]).returncode == 2
    assert cluster.call(0, f"/report?night={first['night']}")["counts"]["not_submitted"] == 1


def test_a_run_that_was_killed_before_its_first_job_begins_a_night(two_nights, tmp_path):
    nightly = ["nightly", manifest_of(tmp_path, "unborn", "a.ring"), "--user=ada"]
    cluster, begin_next_night = two_nights
    first, = cluster.jobs(*nightly, "--night=2001-02-02")
    cluster.jobs("wait", first["job"])
    begin_next_night()
    assert cluster.run(*nightly, "--night=2001-02-02").returncode == 0  # It changes nothing.
    assert cluster.call(0, "/report")["night"] == first["night"]
    request_of_killed(cluster, *nightly, "--night=2001-02-03")
    assert cluster.run("report").returncode == cluster.run("report", "--user=ada").returncode == 2
    for query in "", "night=latest", "user=ada", "tag=manifest:unborn":
        report = cluster.call(0, f"/report?{query}")
        assert (report["counts"]["not_submitted"], report["night_before"]) == (1, first["night"])


def test_a_fix_that_is_undone_after_noon_brings_its_violation_into_that_night(two_nights, tmp_path):
    nightly = ["nightly", manifest_of(tmp_path, "undo", "a.ring"), "--night=label", "--user=ada", "--wait"]
    cluster, begin_next_night = two_nights
    for text, status in (BROKEN, 1), (VARIANT, 0):
        (tmp_path / "a.ring").write_text(text)
        assert cluster.run(*nightly).returncode == status
    begin_next_night()
    (tmp_path / "a.ring").write_text(BROKEN)
    assert cluster.run(*nightly).returncode == cluster.run("report").returncode == 1
    assert cluster.call(0, "/report")["counts"]["unexpected"] == 1


def test_weakened_jobs_take_no_room_in_a_report(cluster, tmp_path):
    (tmp_path / "a.ring").write_text(VARIANT)
    submit = ["submit", "--user=weak", "--wait", "--assumptions"]
    cluster.jobs(*submit, tmp_path / "a.ring", "-DBUG=1")
    cluster.jobs(*submit, tmp_path / "a.ring")
    cluster.jobs(*submit, *[tmp_path / "a.ring"] * 320)
    assert cluster.call(0, "/summary?user=weak")["jobs"] > 1500
    done = cluster.run("report", "--user=weak")
    assert done.returncode == 1 and "322 variants: 321 as expected, 1 unexpected" in done.stdout


def test_a_filter_does_not_cut_a_night_short(cluster, tmp_path):
    assert cluster.run("nightly", manifest_of(tmp_path, "whole", "first.ring", "last.ring")).returncode == 0
    assert cluster.call(0, "/report?file=first.ring")["counts"]["not_submitted"] == 0


def test_a_job_of_no_run_does_not_hide_a_manifest(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "shared", "a.ring")
    assert cluster.run("nightly", manifest, "--wait").returncode == 0
    cluster.submit(0, litmus_job(tags={"manifest": "shared"}), user="other")
    assert cluster.run("report", manifest).returncode == 0


def test_the_night_begins_at_noon_when_clocks_go_forward(cluster, tmp_path, monkeypatch):
    now = int(time.time())
    west_s = (now - 6 * 3600) % 86400  # It is 06:00 in standard time. Clocks went 7 hours forward at 02:00.
    today = time.gmtime(now - west_s)

    def offset(seconds):
        return f"{'-' if seconds < 0 else ''}{time.strftime('%H:%M:%S', time.gmtime(abs(seconds)))}"

    day = today.tm_yday - 1
    monkeypatch.setenv("TZ", f"STD{offset(west_s)}DST{offset(west_s - 7 * 3600)},{day}/2,{day}/23")
    job, = cluster.jobs("nightly", manifest_of(tmp_path, "summer", "a.ring"))
    assert job["tags"]["run"] == time.strftime("summer/%Y-%m-%d", today)


def test_an_old_report_does_not_stand_for_a_run_that_failed(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "old", "a.ring")
    junit, page = tmp_path / "j.xml", tmp_path / "p.html"
    for command in (["nightly", f"--html={page}"], ["report", f"--html={page}"], ["check"]):
        for file, status, errors in (manifest, 0, "0"), (tmp_path / "absent.json", 2, "1"):
            assert cluster.run(*command, file, "--junit", junit).returncode == status
            assert ElementTree.parse(junit).getroot().get("errors") == errors
        assert "there is no report" in page.read_text()


@pytest.mark.parametrize("change", [lambda variant: variant.update(params={"BUG": 1}),
                                    lambda variant: variant["files"][0].update(defines={"BUG": 1})])
def test_an_unknown_key_in_a_variant_is_refused(cluster, change):
    job = litmus_job()
    change(job["variant"])
    status, answer = cluster.api(0, "/api/v1/jobs", {"jobs": [job]})
    assert status == 400 and "unknown field" in answer["error"]["message"]


def test_cancel_takes_any_number_of_jobs_or_none(cluster, tmp_path):
    (tmp_path / "a.ring").write_text(VARIANT)
    cluster.jobs("submit", tmp_path / "a.ring", "--wait")
    ids = cluster.run("submit", *[tmp_path / "a.ring"] * 1000, "--user=many").stdout.split()
    assert cluster.run("drain", "worker-0").returncode == 0
    queued, foreign = (cluster.submit(0, litmus_job(reuse=False), user=user)[0]["job"]
                       for user in ("many", "bo"))
    assert cluster.run("cancel", queued, *ids, foreign, "--user=many").returncode == 4
    assert cluster.run("cancel", queued, *ids, "999999").returncode == 2
    assert cluster.call(0, f"/jobs/{queued}")["state"] == "queued"
    assert len(cluster.jobs("cancel", *ids, queued, "--user=many")) == 1001
    eventually(lambda: cluster.call(0, f"/jobs/{queued}")["verdict"] == "incomplete")
    cluster.call(0, "/drain", {"workers": ["worker-0"], "draining": False})


def test_only_a_limit_makes_an_incomplete_as_expected(cluster):
    def job(**limits):
        files = [{"name": "lanes.ring", "text": (ROOT / "examples/lanes.ring").read_text()}]
        variant = {"files": files, "defines": {"LANES": 3, "STATES": 20000}}
        return {"variant": variant, "exhaustive": True, "tags": {"expect": "incomplete"}, **limits}

    limited, cancelled = (one["job"] for one in cluster.submit(0, job(max_states=9), job(), user="stop"))
    cluster.run("cancel", cancelled)
    cluster.jobs("wait", limited, cancelled)
    assert [row["standing"] for row in cluster.jobs("report", "--user=stop")] == ["as_expected", "undecided"]


def test_a_sweep_tells_files_apart_by_their_folders(cluster):
    jobs = [{"file": f"{folder}/a.ring", "variant": {"files": [{"name": "a.ring", "text": VARIANT + more}]}}
            for folder, more in (("old", ""), ("new", 'require BUG > 0, "never";'))]
    status, answer = cluster.api(0, "/api/v1/jobs", {"jobs": jobs, "sweep": True})
    assert (status, answer["error"]["index"]) == (400, 1)


@pytest.mark.parametrize("slip", ["2001-31-01", "2999-01-01"])
def test_a_mistyped_night_hides_no_real_one(cluster, tmp_path, slip):
    manifest = manifest_of(tmp_path, f"slip-{slip}", "a.ring")
    for night, bug in (slip, 0), ("2001-02-01", 1), ("commit", 0):
        (tmp_path / "a.ring").write_text(VARIANT.replace("BUG = 0", f"BUG = {bug}"))
        assert cluster.run("nightly", manifest, "--night", night, "--wait").returncode == bug
    assert cluster.run("report", manifest).returncode == 1


def test_a_run_with_the_next_nights_date_does_not_hide_tonight(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "ahead", "a.ring")
    tonight = datetime.date.fromisoformat(cluster.submit(0, litmus_job())[0]["night"])
    for days, user, bug in (0, "ada", 1), (1, "bo", 0):
        (tmp_path / "a.ring").write_text(VARIANT.replace("BUG = 0", f"BUG = {bug}"))
        night = tonight + datetime.timedelta(days)
        assert cluster.run("nightly", manifest, "--night", night, "--user", user, "--wait").returncode == bug
    assert cluster.run("report", manifest).returncode == 1


def test_a_job_saved_under_a_clock_that_was_ahead_hides_no_later_one(start_cluster, monkeypatch):
    monkeypatch.setenv("TZ", LATE_ZONE)
    own = start_cluster(1, port_offset=50)
    own.jobs("submit", ROOT / "examples/lanes.ring", "--wait")
    own.down()
    monkeypatch.setenv("TZ", EARLY_ZONE)
    own.up()
    own.jobs("submit", ROOT / "tests/litmus/blind-retry-ring.ring", "--wait")
    assert own.run("report").returncode == 1
