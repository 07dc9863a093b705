"""The client commands and `nightly` against a real cluster."""
import json
import shutil
from xml.etree import ElementTree

import pytest
from cli_support import (BLIND_RETRY, LANES, MARKUP, MARKUP_NAME, MARKUP_VARIANT, RESULT_KEYS, ROOT,
                         WEAK_SAFE, cluster_option, one_line, run, run_json)
from ports import first_port_of

PORT = first_port_of(__file__)
TOO_WIDE = """fabric { } host h { mem m[16384]: 0..1 << 40; }
process p on h { var v[16384]: 0..1 << 40; for (i in 0..16383) { v[i] = m[i]; m[i] = v[16383 - i] + i; } }"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    yield from cluster_option(tmp_path_factory.mktemp("cluster"), PORT)


def test_waiting_for_json_names_the_jobs_on_one_line(cluster):
    done = run("submit", LANES, "-DSTATES=7,8,9", "--user=brief", "--wait", "--json", cluster, status=0)
    first, _, last = (json.loads(line)["job"] for line in done.stdout.splitlines())
    assert [line for line in done.stderr.splitlines() if "Sub" in line] == [f"Submitted jobs {first}-{last}."]


def test_a_sweep_gives_the_answers_of_check(cluster):
    jobs = run_json("submit", LANES, "-DLANES=2,3", "-DSTATES=4,5", "--user=ada", "--wait", cluster, status=0)
    assert [job["states"] for job in jobs] == [16, 25, 64, 125]
    assert all(RESULT_KEYS <= job.keys() and job["user"] == "ada" for job in jobs)
    [local] = run_json("check", LANES, "-DLANES=3", "-DSTATES=5", status=0)
    for key in ("params", "digest", "coverage", "bounds", "assumptions"):
        assert jobs[3][key] == local[key]
    listed = run_json("status", "--user=ada", cluster, status=0)
    assert [job["job"] for job in listed] == [job["job"] for job in jobs]
    assert "LANES=3" in run("status", cluster, status=0).stdout


def test_a_bad_file_harms_no_other(cluster, tmp_path):
    (tmp_path / "bad.ring").write_text("fabric {")
    done = run("submit", tmp_path / "bad.ring", BLIND_RETRY, LANES, cluster, status=2)
    assert "bad.ring:1:" in done.stderr
    jobs = run_json("wait", *done.stdout.split(), cluster, status=1)
    assert [job["verdict"] for job in jobs] == ["violation", "safe"]


def test_keys_and_reuse(cluster):
    command = ["submit", LANES, "-DSTATES=6", "--wait", cluster]
    [first] = run_json(*command, "--key=same", status=0)
    assert run_json(*command, "--key=same", status=0)[0]["job"] == first["job"]
    assert f"reused from job {first['job']}" in one_line(run(*command, status=0).stdout)
    assert run_json(*command, "--no-reuse", status=0)[0]["reused_from"] is None
    run(*command, "--key=same", "-DLANES=2", status=2)


def test_trace(cluster, tmp_path):
    job = run("submit", BLIND_RETRY, cluster, status=0).stdout.strip()
    assert "acknowledgement was lost" in one_line(run("wait", job, cluster, status=1).stdout)
    assert "Trace of" in run("trace", job, cluster, status=0).stdout
    run("trace", job, "--trace-out=there", "--html=page", cluster, status=0, cwd=tmp_path)
    run("check", BLIND_RETRY, "--trace-out=here", status=1, cwd=tmp_path)
    assert (tmp_path / "there").read_bytes() == (tmp_path / "here").read_bytes()
    assert (tmp_path / "page").read_text().startswith("<!DOCTYPE html>")


def test_cancel_and_the_order_of_statuses(cluster):
    endless = [LANES, "-DLANES=5", "-DSTATES=100", "--exhaustive"]
    large = run("submit", *endless, "--user=bo", cluster, status=0).stdout.strip()
    assert large in run("status", large, cluster, status=0).stdout
    run("cancel", large, "--user=cy", cluster, status=4)
    run("cancel", large, "--user=bo", cluster, status=0)
    [job] = run_json("wait", large, cluster, status=3)
    assert RESULT_KEYS <= job.keys() and "cancel" in job["reason"].lower()
    assert "no trace" in run("trace", large, cluster, status=2).stderr
    buggy = run("submit", BLIND_RETRY, cluster, status=0).stdout.strip()
    run("wait", large, buggy, cluster, status=1)
    assert len(run_json("wait", large, 999999, buggy, cluster, status=2)) == 2


def test_larger_bounds_give_the_caveats_of_check(cluster):
    for file in (WEAK_SAFE, ROOT / "tests/cli/stores-hide-a-race.ring"):
        stated = ["-Dfabric.stores=2", "-Dfabric.unplaced=1"]
        [job] = run_json("submit", file, *stated, "--wait", cluster, status=0)
        [local] = run_json("check", file, *stated, status=0)
        for key in ("larger_bounds", "caveats", "digest"):
            assert job[key] == local[key]


def test_required_covers(cluster):
    job = run("submit", WEAK_SAFE, cluster, status=0).stdout.strip()
    assert "third slot" in run("wait", job, cluster, status=0).stdout
    run("wait", job, "--require-covers", cluster, status=3)


def write_manifest(folder, name, jobs):
    (folder / f"{name}.json").write_text("\ufeff// A comment.\r\n" + json.dumps({"jobs": jobs}))
    return folder / f"{name}.json"


def test_two_nights(cluster, tmp_path):
    shutil.copy(LANES, tmp_path)
    manifest = write_manifest(tmp_path, "rings", [
        {"file": "lanes.ring", "params": {"LANES": [1, 2]}},
        {"file": str(BLIND_RETRY), "expect": "violation corrupt|duplicate|stuck"},
    ])
    first = ["nightly", manifest, "--night=2027-01-01", cluster]
    ids = run(*first, status=0).stdout
    assert len(ids.split()) == 3 and run(*first, status=0).stdout == ids
    assert "3 variants: 3 as expected." in run(*first, "--wait", status=0).stdout

    (tmp_path / "lanes.ring").write_text(LANES.read_text().replace("REPEAT = false", "REPEAT = LANES == 2"))
    run("nightly", manifest, "--night=2027-01-02", "--wait", cluster, status=1)
    text = one_line(run("report", "rings", "--junit=j.xml", cluster, status=1, cwd=tmp_path).stdout)
    changed = text.split("Changed since the night of 2027-01-01:")[1].split("Unexpected:")[0]
    assert changed.count("safe -> violation (duplicate)") == changed.count("->") == 1 and "LANES=2" in changed
    suite = ElementTree.parse(tmp_path / "j.xml").find("testsuite")
    assert (suite.get("tests"), suite.get("failures"), len(suite.findall("*/failure"))) == ("3", "1", 1)
    run("report", manifest, "--night=2027-01-01", cluster, status=0)

    # Mended on the same night, the file's new jobs take the place of its old ones.
    (tmp_path / "lanes.ring").write_text(LANES.read_text() + "// Mended.\n")
    run("nightly", manifest, "--night=2027-01-02", "--wait", cluster, status=0)
    rows = run_json("report", "rings", cluster, status=0)
    assert len(rows) == 3 and all(row["job_before"] and not row["changed"] for row in rows)
    assert run("report", cluster, status=1).stdout.startswith("Night of ")


def test_a_report_shows_the_text_that_was_submitted_last(cluster, tmp_path):
    sound = LANES.read_text()
    buggy = sound.replace("REPEAT = false", "REPEAT = true")
    manifest = write_manifest(tmp_path, "undone", [{"file": "lanes.ring"}, {"file": str(LANES)}])
    for status in [1, 0, 1, 0, 2, 0, 1]:
        (tmp_path / "lanes.ring").write_text([sound, buggy, "fabric {"][status])
        run("nightly", manifest, "--wait", cluster, status=status)
        rows = run_json("report", manifest, cluster, status=status)
        run("nightly", manifest, "--wait", cluster, status=status)
        assert len(rows) == 2 and run_json("report", manifest, cluster, status=status) == rows


def test_one_user_does_not_hide_the_violation_of_another(cluster, tmp_path):
    manifest = write_manifest(tmp_path, "common", [{"file": "lanes.ring"}])
    (tmp_path / "lanes.ring").write_text(LANES.read_text().replace("REPEAT = false", "REPEAT = true"))
    run("nightly", manifest, "--user=ada", "--wait", cluster, status=1)
    shutil.copy(LANES, tmp_path)
    run("nightly", manifest, "--user=bo", "--wait", cluster, status=0)
    rows = run_json("report", manifest, cluster, status=1)
    assert [(row["user"], row["standing"]) for row in rows] == [("ada", "unexpected"), ("bo", "as_expected")]
    run("report", manifest, "--user=bo", cluster, status=0)


def test_a_variant_that_only_the_cluster_refuses_fails_the_report(cluster, tmp_path):
    (tmp_path / "huge.ring").write_text(TOO_WIDE)
    manifest = write_manifest(tmp_path, "refused", [{"file": "huge.ring"}, {"file": str(LANES)}])
    for _ in range(2):
        run("nightly", manifest, "--wait", cluster, status=2)
        rows = run_json("report", manifest, cluster, status=2)
        assert [row["standing"] for row in rows] == ["as_expected", "not_submitted"]


def test_a_safe_in_which_no_run_finishes_fails(cluster, tmp_path):
    aborts = ROOT / "tests/cli/every-run-aborts.ring"
    for command in (["check"], ["check", "--reference"], ["submit", "--wait", cluster]):
        assert "safe, but no run finishes" in run(*command, aborts, status=3).stderr
    manifest = write_manifest(tmp_path, "aborts", [{"file": str(aborts)}])
    run("nightly", manifest, "--wait", cluster, status=3)
    [row] = run_json("report", manifest, cluster, status=3)
    assert (row["standing"], row["problem"]) == ("undecided", "safe, but no run finishes")


def test_a_labelled_run_is_no_baseline_and_hides_nothing(cluster, tmp_path):
    manifest = write_manifest(tmp_path, "labels", [{"file": "lanes.ring"}])

    def night(name, status):
        repeat = f"REPEAT = {'true' if status else 'false'}"
        (tmp_path / "lanes.ring").write_text(LANES.read_text().replace("REPEAT = false", repeat))
        [row] = run_json("nightly", manifest, "--wait", "--user=lab", "--night", name, cluster, status=status)
        return row

    first = night("2027-01-01", 0)
    for later in (night("9f3c2ab", 1), night("2027-01-02", 1)):
        assert later["job_before"] == first["job"] and later["changed"]
    assert night("2027-01-01", 0)["job_before"] is None
    night("77aa001", 0)
    assert len(run_json("report", "--user=lab", cluster, status=1)) == 4
    for newest in ("77aa001", "2026-12-31"):
        night(newest, 0)
        rows = run_json("report", manifest, cluster, status=1)
        assert [row["standing"] for row in rows] == ["unexpected", "as_expected"]
        run("report", manifest, "--night", newest, cluster, status=0)


COUNTER = """fabric { } host h { mem x: 0..9; }
process p on h {
  for (i in 0..LAST) {
    if (i == 5) { x = 1; }
    if (i == 1) { cover("early"); }
    MORE
  }
}
cover "late": h.x == 1;
"""


def test_a_report_lists_what_is_no_longer_reached(cluster, tmp_path):
    manifest = write_manifest(tmp_path, "reach", [{"file": "a.ring"}])
    (tmp_path / "a.ring").write_text(COUNTER.replace("LAST", "6").replace("MORE", 'cover("dropped");'))
    run("nightly", manifest, "--wait", "--night=2027-01-01", cluster, status=0)
    shorter = COUNTER.replace("LAST", "3").replace("MORE", "if (i == 7) { x = 2; }")
    (tmp_path / "a.ring").write_text("// Every line has moved.\n" + shorter)
    [row] = run_json("nightly", manifest, "--wait", "--night=2027-01-02", cluster, status=0)
    assert sorted(row["no_longer_reached"]) == [
        "a.ring:5: if (i == 5) { x = 1; }", 'the cover "dropped", which is no longer in the file',
        'the cover "late"']
    done = run("report", manifest, "--junit=j.xml", "--html=p.html", cluster, status=0, cwd=tmp_path)
    for text in (done.stdout, (tmp_path / "j.xml").read_text(), (tmp_path / "p.html").read_text()):
        assert "a.ring:5: if (i == 5)" in text


def test_a_night_with_troubles(cluster, tmp_path):
    (tmp_path / MARKUP_NAME).write_text(MARKUP_VARIANT)
    manifest = write_manifest(tmp_path, "troubles", [
        {"file": "absent.ring"}, {"file": MARKUP_NAME}, {"file": str(LANES), "max_states": 10},
        {"file": str(WEAK_SAFE), "require_covers": True},
    ])
    done = run("nightly", manifest, "--junit=j.xml", "--html=p.html", cluster, status=2, cwd=tmp_path)
    assert "0 as expected, 1 unexpected, 2 undecided, 1 not submitted" in done.stdout
    assert "\x1b" not in done.stdout + done.stderr
    suite = ElementTree.parse(tmp_path / "j.xml").find("testsuite")
    assert suite.get("errors") == "3" and MARKUP in suite.find("*/failure").text
    assert "<img" not in (tmp_path / "p.html").read_text()


def test_a_report_says_what_it_did_not_read(cluster, tmp_path):
    run("submit", BLIND_RETRY, "--user=many", "--wait", cluster, status=1)
    submit = ["submit", "--user=many", "--wait", cluster]
    run(*submit, LANES, status=0)
    run(*submit, *[LANES] * 1500, status=0)
    report = ["report", "--user=many", cluster]
    done = run(*report, "--junit=j.xml", "--html=p.html", status=3, cwd=tmp_path)
    for text in (one_line(done.stdout), (tmp_path / "p.html").read_text().replace("&#39;", "'"),
                 ElementTree.parse(tmp_path / "j.xml").find("testsuite/*/error").get("message"),
                 run(*report, "--json", status=3).stderr):
        assert "only the newest 1,500 of the night's 1,502 jobs" in text
    assert "1,501 as expected, 1 unexpected" in run(*report, "--all", status=1).stdout


@pytest.mark.parametrize("text, message", [
    ('{"jobs": [', "line 1"),
    ("[" * 100_000, "nested"),
    ("[]", "jobs"),
    ('{"jobs": [{"file": "a", "expects": "safe"}]}', "jobs[0].expects"),
    ('{"jobs": [{"file": "a", "expect": "violation dupe"}]}', "jobs[0].expect"),
    ('{"jobs": [{"file": "a", "expect": "safe", "expect": "violation"}]}', "twice"),
    ('{"jobs": [{"file": "a", "params": {"N": []}}]}', "jobs[0].params.N"),
    ('{"jobs": [{"file": "a", "params": {"N": [1, 1]}}]}', "twice"),
    ('{"max_states": -1, "jobs": [{"file": "a"}]}', "max_states"),
], ids=range(9))
def test_a_bad_manifest(text, message, tmp_path):
    (tmp_path / "m.json").write_text(text)
    assert message in run("nightly", tmp_path / "m.json", "--dry-run", status=2).stderr
