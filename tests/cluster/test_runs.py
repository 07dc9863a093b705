"""A run's record decides which jobs count, whatever is killed, held up or goes by the same name."""
import json
import os
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import pytest
from known_bugs import expect, known_bug
from local_cluster import COORDINATORS, RINGCHECK, eventually, litmus_job
from night_support import BROKEN, TOO_WIDE, VARIANT, holding_proxy, manifest_of, request_of_killed


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(1)


def nightly_of(user):
    return ["nightly", f"--user={user}", "--night=2001-02-03", "--wait"]


def standings(cluster, user):
    """The standings of the user's rows, on which the command and the API must agree."""
    lines = cluster.run("report", f"--user={user}", "--json").stdout.splitlines()
    rows = sorted(json.loads(line)["standing"] for line in lines)
    counts = cluster.call(0, f"/report?user={user}")["counts"]
    assert rows == sorted(name for name, count in counts.items() for _ in range(count))
    return rows


def save(cluster, user, *jobs):
    cluster.jobs("wait", *(job["job"] for job in cluster.submit(0, *jobs, user=user)))


def test_a_run_that_was_killed_before_its_first_job_hides_behind_no_earlier_night(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "unborn", "a.ring", "b.ring")
    assert cluster.run("nightly", manifest, "--night=2001-02-02", "--wait").returncode == 0
    request_of_killed(cluster, "nightly", manifest, "--night=2001-02-03")
    done = cluster.run("report", manifest)
    assert done.returncode == 2 and "2 more to submit" in done.stdout


def test_a_violation_counts_until_the_job_of_its_fix_is_saved(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "until", "a.ring")
    (tmp_path / "a.ring").write_text(BROKEN)
    assert cluster.run(*nightly_of("until"), manifest).returncode == 1
    (tmp_path / "a.ring").write_text(VARIANT)
    fix, = request_of_killed(cluster, *nightly_of("until"), manifest)
    assert standings(cluster, "until") == ["not_submitted", "unexpected"]
    save(cluster, "until", fix)
    assert standings(cluster, "until") == ["as_expected"]


def test_a_refused_variant_is_recorded_as_an_error_and_the_rest_are_submitted(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "refused", "a.ring", "b.ring")
    (tmp_path / "a.ring").write_text(TOO_WIDE)
    for _ in range(2):
        assert cluster.run(*nightly_of("refused"), manifest).returncode == 2
        assert standings(cluster, "refused") == ["as_expected", "not_submitted"]
    assert cluster.call(0, "/jobs?user=refused")["total"] == 2


@pytest.mark.parametrize("route", ["/runs", "/jobs"])
@pytest.mark.parametrize("is_killed", [True, False])
def test_a_held_request_overturns_a_later_run_only_if_its_own_records_again(cluster, tmp_path, route,
                                                                            is_killed):
    user = f"kept-{route[1:]}-{is_killed}"
    nightly = [*nightly_of(user), manifest_of(tmp_path, "kept", "a.ring")]
    (tmp_path / "a.ring").write_text(BROKEN)
    assert cluster.run(*nightly).returncode == 1
    held, release = [], threading.Event()
    with holding_proxy(cluster, route, held, release) as options:
        (tmp_path / "a.ring").write_text(VARIANT)
        slow = subprocess.Popen([RINGCHECK, *nightly, *options, "--patience=120"])
        eventually(lambda: held)
        if is_killed:
            slow.kill()
        (tmp_path / "a.ring").write_text(BROKEN)
        assert cluster.run(*nightly).returncode == 1
        assert cluster.api(0, f"/api/v1{route}", held[0])[0] == (412 if route == "/runs" else 200)
        release.set()
        assert slow.wait(120) == (-signal.SIGKILL if is_killed else 0)
    assert standings(cluster, user) == ["as_expected" if route == "/runs" and not is_killed else "unexpected"]


def test_a_refusal_does_not_end_a_run_that_was_cut_short_unseen(cluster, tmp_path):
    nightly = ["nightly", "--user=unseen", "--night=2001-02-03"]
    cut = request_of_killed(cluster, *nightly, manifest_of(tmp_path, "unseen", "x.ring", "y.ring"))
    # The refusal must come in a later request than the first.
    manifest = manifest_of(tmp_path, "unseen", *(f"{i}.ring" for i in range(100)), "wide.ring")
    (tmp_path / "wide.ring").write_text(TOO_WIDE)
    held, release = [], threading.Event()
    with holding_proxy(cluster, "/jobs", held, release) as options:
        slow = subprocess.Popen([RINGCHECK, *nightly, manifest, "--origin=other", *options, "--patience=120"])
        eventually(lambda: held)
        cluster.submit(0, cut[0], user="unseen")
        release.set()
        assert slow.wait(120) == 2
    assert cluster.call(0, "/report?user=unseen")["counts"]["not_submitted"] == 2


def test_a_late_request_does_not_complete_another_runs_night(cluster, tmp_path):
    requests = [request_of_killed(cluster, *nightly_of("halves"), manifest_of(tmp_path, "halves", *files))
                for files in (["c.ring"], ["b.ring", "a.ring", "c.ring"])]
    for job in requests[1][0], requests[0][0]:
        save(cluster, "halves", job)
        assert standings(cluster, "halves").count("not_submitted") == 1
    manifest = manifest_of(tmp_path, "halves", "b.ring")  # So the next run has no job to add.
    assert cluster.run(*nightly_of("halves"), manifest).returncode == 0
    assert standings(cluster, "halves") == ["as_expected"] * 2


def test_a_late_request_does_not_complete_a_night_that_undoes_an_edit(cluster, tmp_path):
    nightly = [*nightly_of("undone"), manifest_of(tmp_path, "undone", "a.ring", "b.ring", "c.ring")]

    def write(text):
        for file in tmp_path.glob("*.ring"):
            file.write_text(text)

    write(BROKEN)
    first, late, last = request_of_killed(cluster, *nightly)
    save(cluster, "undone", first)
    write(VARIANT)
    assert cluster.run(*nightly).returncode == 0
    save(cluster, "undone", late)
    assert standings(cluster, "undone") == ["as_expected"] * 3
    write(BROKEN)
    assert request_of_killed(cluster, *nightly) == [last]
    assert standings(cluster, "undone") == ["as_expected", "not_submitted", "unexpected", "unexpected"]


def test_a_variant_that_is_taken_out_keeps_its_violation(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "out", "a.ring", "b.ring")
    (tmp_path / "b.ring").write_text(BROKEN)
    assert cluster.run(*nightly_of("out"), manifest).returncode == 1
    (tmp_path / "b.ring").write_text(VARIANT)
    request_of_killed(cluster, *nightly_of("out"), manifest)
    assert cluster.run(*nightly_of("out"), manifest_of(tmp_path, "out", "a.ring")).returncode == 0
    assert standings(cluster, "out") == ["as_expected", "unexpected"]


@pytest.mark.parametrize("way", ["folder", "named", "deleted", "link", "machine"])
@pytest.mark.parametrize("text, standing", [(BROKEN, "unexpected"), (TOO_WIDE, "not_submitted")],
                         ids=["violation", "error"])
def test_no_namesake_takes_a_job_out_of_the_report(cluster, tmp_path, way, text, standing):
    user = f"{way}-{standing}"
    one, two = (manifest_of(tmp_path / folder, "twin", "a.ring") for folder in ("one", "two"))
    if way == "named":
        for manifest in one, two:
            manifest.write_text(json.dumps({"name": "stated", "jobs": [{"file": "a.ring"}]}))
    (one.parent / "a.ring").write_text(text)
    assert cluster.run(*nightly_of(user), one).returncode != 0
    elsewhere = []
    if way == "deleted":
        shutil.rmtree(one.parent)
    elif way == "link":
        two.unlink()
        two.symlink_to(one)
    elif way == "machine":
        two = manifest_of(one.parent, "twin", "a.ring")
        elsewhere = ["unshare", "--map-root-user", "--uts", "sh", "-c", 'hostname far && exec "$@"', "-"]
    done = subprocess.run([*elsewhere, RINGCHECK, *nightly_of(user), two, "--cluster", cluster.file],
                          capture_output=True, text=True)
    assert done.returncode == 0 and str(one) in done.stderr and "--origin" in done.stderr
    assert standings(cluster, user) == ["as_expected", standing]


def test_another_checkout_mends_a_night_under_its_origin(cluster, tmp_path):
    one, two = (manifest_of(tmp_path / folder, "mend", "a.ring") for folder in ("one", "two"))
    (one.parent / "a.ring").write_text(BROKEN)
    assert cluster.run(*nightly_of("mend"), one).returncode == 1
    (origin,), = (run["origins"] for run in cluster.call(0, "/runs?user=mend")["runs"])
    assert cluster.run(*nightly_of("mend"), two, "--origin", origin).returncode == 0
    assert standings(cluster, "mend") == ["as_expected"]


@pytest.mark.parametrize("user, origin", [("apart", "git.example/rings"), ("branch", "git.example/r#main"),
                                          ("ssh", "db:/srv/rings"), ("submodules", "git.example/rings"),
                                          ("externals", "svn.example/r"), ("subrepositories", "hg.example/r"),
                                          ("inplace", "git.example/rings")])
def test_one_stated_origin_tells_the_manifests_of_a_checkout_apart(cluster, tmp_path, user, origin):
    def run(checkout, folder, text):
        mark = {"externals": ".svn", "subrepositories": ".hg"}.get(user, ".git")
        (tmp_path / checkout / mark).mkdir(parents=True, exist_ok=True)
        (tmp_path / ".hg").mkdir(exist_ok=True)  # As of a home whose own files are tracked.
        manifest = manifest_of(tmp_path / checkout / folder, user, "a.ring")
        (manifest.parent / "a.ring").write_text(text)
        if user == "submodules":
            (manifest.parent / ".git").write_text(f"gitdir: ../.git/modules/{folder}")
        if user == "externals":
            (manifest.parent / ".svn").mkdir(exist_ok=True)
        if user == "subrepositories":
            (manifest.parent / ".git").mkdir(exist_ok=True)
            (tmp_path / checkout / ".hgsub").write_text(f"{folder} = [git]git.example/{folder}\n")
        if user == "inplace":
            (manifest.parent / ".git").mkdir(exist_ok=True)
            (tmp_path / checkout / ".gitmodules").write_text(f'[submodule "{folder}"]\n\tpath = {folder}\n')
        cluster.run(*nightly_of(user), manifest, "--origin", origin)
        return standings(cluster, user)

    run("first", "one", BROKEN)
    assert run("first", "two", VARIANT) == ["as_expected", "unexpected"]
    assert run("second", "one", VARIANT) == ["as_expected"]


@pytest.mark.parametrize("user, paths", [("beside", ["../one/beside.json", "../two/beside.json"]),
                                         ("named", ["one.json", "two.json"])])
def test_one_stated_origin_tells_manifests_apart_outside_git(cluster, tmp_path, monkeypatch, user, paths):
    def run(checkout, path, text):
        (tmp_path / checkout / "build").mkdir(parents=True, exist_ok=True)
        monkeypatch.chdir(tmp_path / checkout / "build")
        Path(path).parent.mkdir(exist_ok=True)
        Path(path).write_text(json.dumps({"name": user, "jobs": [{"file": "a.ring"}]}))
        Path(path).with_name("a.ring").write_text(text)
        cluster.run(*nightly_of(user), path, "--origin=rings")
        return standings(cluster, user)

    run("first", paths[0], BROKEN)
    assert run("first", paths[1], VARIANT) == ["as_expected", "unexpected"]
    assert run("second", paths[0], VARIANT) == ["as_expected"]


@known_bug("050-new-one-origin-for-two-manifests")
def test_two_projects_outside_any_checkout_keep_their_jobs_under_one_origin(cluster, tmp_path):
    for folder, text in ("one", BROKEN), ("two", VARIANT):
        manifest = manifest_of(tmp_path / folder, "loose", "a.ring")
        (manifest.parent / "a.ring").write_text(text)
        cluster.run(*nightly_of("loose"), manifest, "--origin=rings")
    expect(standings(cluster, "loose"), right=["as_expected", "unexpected"], known=["as_expected"])


def test_covers_that_nightly_requires_are_required_by_the_report(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "covered", "a.ring")
    (tmp_path / "a.ring").write_text(VARIANT + 'cover "never": false;')
    [job] = cluster.jobs("nightly", manifest, "--require-covers", "--origin", "elsewhere")
    cluster.jobs("wait", job["job"])
    assert cluster.run("report", manifest).returncode == 3


def test_a_job_that_two_origins_share_counts_until_both_replace_it(cluster, tmp_path):
    both = [manifest_of(tmp_path / folder, "share", "a.ring") for folder in ("one", "two")]
    for manifest in both:
        (manifest.parent / "a.ring").write_text(BROKEN)
        assert cluster.run(*nightly_of("share"), manifest).returncode == 1
    for manifest, after in zip(both, (["as_expected", "unexpected"], ["as_expected"])):
        (manifest.parent / "a.ring").write_text(VARIANT)
        assert cluster.run(*nightly_of("share"), manifest).returncode == 0
        assert standings(cluster, "share") == after


def test_a_manifest_that_never_ran_does_not_pass_on_a_namesakes_night(cluster, tmp_path):
    assert cluster.run("nightly", manifest_of(tmp_path / "one", "part", "a.ring"), "--wait").returncode == 0
    assert cluster.run("report", manifest_of(tmp_path / "two", "part", "a.ring")).returncode == 0
    done = cluster.run("report", manifest_of(tmp_path / "two", "part", "a.ring", "b.ring"))
    assert done.returncode == 2 and "1 as expected, 1 not submitted" in done.stdout


@pytest.mark.parametrize("differs", ["text", "limit"])
def test_a_manifest_does_not_pass_on_a_namesakes_job_of_its_variant(cluster, tmp_path, differs):
    one, two = (manifest_of(tmp_path / folder, differs, "a.ring") for folder in ("one", "two"))
    if differs == "text":
        (two.parent / "a.ring").write_text(BROKEN)
    else:
        two.write_text(json.dumps({"max_depth": 50, "jobs": [{"file": "a.ring"}]}))
    assert cluster.run("nightly", one, "--wait").returncode == 0
    assert [cluster.run("report", manifest).returncode for manifest in (one, two)] == [0, 2]


def test_a_link_to_the_folder_of_one_project_and_then_another_joins_no_origins(cluster, tmp_path):
    for folder, text in ("one", BROKEN), ("two", VARIANT):
        manifest_of(tmp_path / folder, "linked", "a.ring").with_name("a.ring").write_text(text)
        (tmp_path / "current").symlink_to(tmp_path / folder)
        cluster.run(*nightly_of("linked"), tmp_path / "current/linked.json")
        (tmp_path / "current").unlink()
    assert standings(cluster, "linked") == ["as_expected", "unexpected"]


def test_a_namesake_ends_a_night_that_was_cut_short_only_with_its_very_jobs(cluster, tmp_path):
    nightly = nightly_of("rest")
    first, _ = request_of_killed(cluster, *nightly, manifest_of(tmp_path / "one", "rest", "a.ring", "b.ring"))
    save(cluster, "rest", first)
    assert cluster.run(*nightly, manifest_of(tmp_path / "two", "rest", "c.ring")).returncode == 0
    assert cluster.run("report", "rest").returncode == 2
    assert cluster.run(*nightly, manifest_of(tmp_path / "two", "rest", "a.ring", "b.ring")).returncode == 0
    assert cluster.run("report", "rest").returncode == 0


def test_a_second_checkout_keeps_the_jobs_of_variants_that_do_not_compile(cluster, tmp_path):
    rows = []
    for checkout in tmp_path / "one", tmp_path / "two":
        checkout.mkdir()
        manifest = manifest_of(checkout, "typo", "sound.ring", "typo.ring", "gone.ring")
        (checkout / "typo.ring").write_text("fabrik { }")
        (checkout / "gone.ring").unlink()
        done = cluster.run("nightly", manifest, "--user=typo", "--night=2001-02-03", "--wait", "--json")
        assert done.returncode == 2 and f"{checkout}/typo.ring:1" in done.stderr
        rows.append([json.loads(line)["job"] for line in done.stdout.splitlines()])
    assert len(rows[0]) == 3 and rows[0] == rows[1]


def test_a_stored_run_is_judged_by_its_tags(cluster):
    def job(key, entry, text, **tags):
        return {"variant": {"files": [{"name": "a.ring", "text": text}]}, "key": f"nightly/{key}",
                "tags": {"manifest": "old", "run": "old/2001-02-03", "entry": entry, **tags}}

    broken, = cluster.submit(0, job("a", "a", BROKEN, to_follow="1", seen="0", ends_with="x"), user="old")
    cluster.jobs("wait", broken["job"])
    assert standings(cluster, "old") == ["not_submitted", "unexpected"]
    save(cluster, "old", job("late", "a", VARIANT, seen="0", ends_with="y"))
    assert standings(cluster, "old") == ["as_expected", "not_submitted", "unexpected"]
    save(cluster, "old", job("b", "b", VARIANT, seen="0", ends_with="x"))
    assert standings(cluster, "old") == ["as_expected", "as_expected", "unexpected"]
    save(cluster, "old", job(f"fix/after-{broken['job']}", "a", VARIANT, seen=broken["job"], ends_with="z"))
    assert standings(cluster, "old") == ["as_expected"] * 3


def test_a_stored_run_is_mended_by_its_own_origin_alone(cluster, tmp_path):
    manifest = manifest_of(tmp_path, "upgraded", "a.ring", "b.ring")
    (tmp_path / "a.ring").write_text(BROKEN)
    job, _ = request_of_killed(cluster, *nightly_of("scratch"), manifest)  # For its form.
    tags = {**job["tags"], "origin": "machine", "path": "/m.json", "to_follow": "1", "ends_with": "x"}
    save(cluster, "upgraded", {**job, "key": "nightly/stored", "tags": tags})
    (tmp_path / "a.ring").write_text(VARIANT)
    for origin, stored in ("another", ["not_submitted", "unexpected"]), ("machine:/m.json", []):
        assert cluster.run(*nightly_of("upgraded"), manifest, "--origin", origin).returncode == 0
        assert standings(cluster, "upgraded") == ["as_expected"] * 2 + stored


RECORD = {"manifest": "big", "night": "2001-02-03", "origin": "here", "keys": {}, "user": "big"}


@pytest.mark.parametrize("change, named", [
    ({"manifest": "a/b"}, "`manifest`"), ({"night": ""}, "`night`"), ({"origin": ""}, "`origin`"),
    ({"keys": {"a": 1}}, "`keys`"), ({"keys": {"a": "k" * 100}}, "`keys`"), ({"keys": []}, "`keys`"),
    ({"keys": {str(i): "k" for i in range(10001)}}, "`keys`"), ({"afterr": 1}, "afterr")])
def test_a_bad_record_is_refused(cluster, change, named):
    status, answer = cluster.api(0, "/api/v1/runs", {**RECORD, **change})
    assert status == 400 and named in answer["error"]["message"]


def test_the_largest_record_outlasts_a_restart(start_cluster):
    own = start_cluster(0, port_offset=50)
    keys = {os.urandom(16).hex(): f"nightly/{os.urandom(16).hex()}/again-{10 ** 12}" for _ in range(10000)}
    assert own.call(0, "/runs", {**RECORD, "keys": keys}) == {"records": 1}
    own.submit(1, litmus_job(key=next(iter(keys.values()))), user="big")
    own.kill(*COORDINATORS)
    own.up()
    run, = own.call(2, "/runs?user=big")["runs"]
    assert (run["run"], run["records"], run["missing"]) == ("big/2001-02-03", 1, 9999)
