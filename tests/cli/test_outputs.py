"""The files that a command was asked for are written, whatever becomes of standard output."""
import json
import os
import shutil
import subprocess
from xml.etree import ElementTree

import pytest
from cli_support import BINARY, BLIND_RETRY, ROOT, WEAK_SAFE, environment, run, run_json


@pytest.mark.parametrize("output, status", [("no reader", 1), ("full", 2), ("closed", 2)])
def test_files_outlive_standard_output(output, status, tmp_path):
    def check(*options):
        reader, writer = os.pipe()
        os.close(reader)
        redirect = {"no reader": "2>&1", "full": ">/dev/full", "closed": ">&-"}[output]
        command = ["sh", "-c", f'exec "$@" {redirect}', "-", BINARY, "check", BLIND_RETRY, *options]
        done = subprocess.run(command, cwd=tmp_path, env=environment(), stdout=writer, timeout=120)
        os.close(writer)
        assert done.returncode == status

    check("--trace-out=bug.trace")
    run("replay", tmp_path / "bug.trace", status=1)
    check("--junit=j.xml")
    assert ElementTree.parse(tmp_path / "j.xml").getroot().get("failures") == "1"


def test_each_variant_gets_a_trace_file_of_its_own(tmp_path):
    (tmp_path / "a").mkdir()
    files = ["a/b.ring", "a-b.ring", "a-b.old", "x" * 250 + ".ring"]
    for file in files:
        shutil.copy(BLIND_RETRY, tmp_path / file)
    run("check", *files, "--trace-out=bug.trace", status=1, cwd=tmp_path)
    assert len(list(tmp_path.glob("bug.*.trace"))) == len(files)


def test_a_manifest_of_expectations_keeps_the_options():
    options = ["--require-covers", "--exhaustive", "--max-states=7", "--max-depth=8"]
    manifest, = run_json("test", BLIND_RETRY, "--manifest", *options, status=0)
    del manifest["jobs"]
    assert manifest == {"require_covers": True, "exhaustive": True, "max_states": 7, "max_depth": 8}


@pytest.mark.parametrize("options",
                         [["--trace-out", "--require-covers"], ["--html", "-DX=1"], ["--junit", ""]])
def test_an_option_without_its_value_is_refused(options, tmp_path):
    assert "its value is missing" in run("check", BLIND_RETRY, *options, status=2, cwd=tmp_path).stderr


def test_a_refused_command_line_leaves_no_green_report_and_harms_no_other_file(tmp_path):
    report, variant = tmp_path / "j.xml", shutil.copy(WEAK_SAFE, tmp_path)
    run("check", variant, "--junit", report, status=0)
    run("check", variant, "--junit", report, "--max-states", 0, status=2)
    assert ElementTree.parse(report).getroot().get("errors") == "1"
    run("check", "--junit", variant, status=2)
    run("check", variant, status=0)


@pytest.mark.parametrize("command, option, first", [
    ("submit", "--key", "a.ring"), ("submit", "--user", "a.txt"), ("check", "--junit", "a.txt"),
    ("check", "--trace-out", "a.txt"), ("report", "--html", "m.json")])
def test_an_option_without_its_value_swallows_no_file(command, option, first, tmp_path):
    text = json.dumps({"jobs": [{"file": "b.ring"}]}) if first == "m.json" else "fabric { } host h { }"
    (tmp_path / first).write_text(text)
    rest = [] if command == "report" else [WEAK_SAFE]
    assert "its value is missing" in run(command, option, first, *rest, status=2, cwd=tmp_path).stderr
    assert (tmp_path / first).read_text() == text


@pytest.mark.parametrize("words", [
    ["check", BLIND_RETRY, "--trace-out=out", "--html=./out"],
    ["check", BLIND_RETRY, "--junit=out", "--html=out"],
    ["report", "--junit=out", "--html=here/out"], ["check", "m.json", "--junit=here/m.json"],
    ["replay", "m.json", "-DN=2", "--trace-out=m.json"],
    ["replay", "m.json", "--html=m.json"], ["report", "--cluster=m.json", "--junit=m.json"]])
def test_no_output_takes_the_place_of_another_file_of_the_command(words, tmp_path):
    (tmp_path / "here").symlink_to(".")
    (tmp_path / "m.json").write_text("{}")
    assert "names the same file" in run(*words, status=2, cwd=tmp_path).stderr
    assert (tmp_path / "m.json").read_text() == "{}" and not (tmp_path / "out").exists()


@pytest.mark.parametrize("victim, words", [
    ("keys/token", ["report", "--junit"]), ("keys/worker.key", ["nightly", "m.json", "--html"]),
    ("keys/coordinator.key", ["trace", "1", "--trace-out"]), ("ca.crt", ["report", "--html"]),
    ("a.txt", ["check", "m.json", "--junit"]), ("slip.inc", ["nightly", "m.json", "--junit"]),
    ("slip.inc", ["check", "a.txt", "--junit"]), ("link", ["check", "a.txt", "--junit"]),
    ("unread.inc", ["check", "a.txt", "--junit"])])
def test_no_output_takes_the_place_of_a_file_that_an_input_leads_to(victim, words, tmp_path):
    run("credentials", "--dir", tmp_path, "--coordinators", "127.0.0.1:1,127.0.0.1:4,127.0.0.1:7", status=0)
    (tmp_path / "credentials").rename(tmp_path / "keys")
    listing = tmp_path / "cluster.json"
    listing.write_text(json.dumps(json.loads(listing.read_text()) | {"credentials": "keys"}))
    texts = {"m.json": '{"jobs": [{"file": "a.txt"}]}', "a.txt": 'import "slip.inc"; import "unread.inc";',
             "slip.inc": "host {", "unread.inc": "fabric { }"}
    for name, text in texts.items():
        (tmp_path / name).write_text(text)
    (tmp_path / "link").hardlink_to(tmp_path / "slip.inc")
    before = (tmp_path / victim).read_bytes()
    cluster = [] if words[0] == "check" else ["--cluster", listing]
    done = run(*words[:-1], f"{words[-1]}={victim}", *cluster, status=2, cwd=tmp_path)
    assert done.stderr.startswith(words[-1] + ": ") and (tmp_path / victim).read_bytes() == before


def test_the_further_traces_of_a_check_overwrite_no_input(tmp_path):
    variant = shutil.copy(BLIND_RETRY, tmp_path / "a.txt")
    run("check", variant, "--all-kinds", "--trace-out=bug.txt", status=1, cwd=tmp_path)
    further = next(tmp_path.glob("bug.*.txt"))
    variant.replace(further)
    run("check", further, "--all-kinds", "--trace-out=bug.txt", status=1, cwd=tmp_path)
    assert further.read_text() == BLIND_RETRY.read_text()
    run("replay", further.with_stem(further.stem + "~2"), status=1)


def test_a_trace_that_is_named_after_its_variant_replaces_no_other(tmp_path):
    shutil.copy(BLIND_RETRY, tmp_path / "ring.ring")
    bystander = shutil.copy(WEAK_SAFE, tmp_path / "bug.ring")
    run("check", "ring.ring", WEAK_SAFE, "--trace-out=bug", status=1, cwd=tmp_path)
    assert bystander.read_text() == WEAK_SAFE.read_text()
    run("replay", tmp_path / "bug.ring~2", status=1)


def test_credentials_keeps_the_authority_that_it_is_given(tmp_path):
    for folder in "theirs", "ours":
        run("credentials", "--dir", tmp_path / folder, "--coordinators", "a,b,c", status=0)
    given = (tmp_path / "theirs" / "ca.crt").replace(tmp_path / "ours" / "ca.crt")
    before = given.read_text()
    run("credentials", "--dir", tmp_path / "ours", "--api-ca", given, status=2)
    assert given.read_text() == before


def test_a_report_overwrites_no_trace_and_no_broken_manifest(tmp_path):
    shutil.copy(BLIND_RETRY, tmp_path / "a.ring")
    run("check", "a.ring", "--trace-out", "bug.json", "--junit", "bug.a.json", status=1, cwd=tmp_path)
    assert ElementTree.parse(tmp_path / "bug.a.json").getroot().get("failures") == "1"
    (tmp_path / "broken.json").write_text('{"jobs": [')
    for file in "bug.a~2.json", "broken.json":
        run("check", "--junit", file, "a.ring", status=2, cwd=tmp_path)
    assert (tmp_path / "broken.json").read_text() == '{"jobs": ['
    run("replay", "bug.a~2.json", "--trace-out", "bug.a~2.json", status=1, cwd=tmp_path)


@pytest.mark.parametrize("key", [["--key", WEAK_SAFE], [f"--key={BLIND_RETRY}"], ["--key", "night/a.ring"]])
def test_a_key_may_be_meant_to_name_a_file(key, tmp_path):
    assert "none.json" in run("submit", *key, WEAK_SAFE, "--cluster", tmp_path / "none.json", status=2).stderr


@pytest.mark.parametrize("words", [["check", WEAK_SAFE, "--max-states", "--junit", "old"],
                                   ["nightly", "m.json", "--night", "--junit=old"],
                                   ["nighty", "m.json", "--junit", "old"],
                                   ["report", "--user", "--html", "old"]])
def test_an_option_that_swallows_an_output_leaves_no_green_report(words, tmp_path):
    (tmp_path / "old").write_text("<!DOCTYPE html>" if "--html" in words else '<?xml version="1.0"?>')
    run(*words, status=2, cwd=tmp_path)
    assert "there is no report" in (tmp_path / "old").read_text()


@pytest.mark.parametrize("code, reason", [
    ("var k: 0..9 = any(0, 1); for (i in 1..9000) { for (j in 1..9000) { k = (k + j) % 7; } } head = k > 3;",
     "rounds"),
    ("for (i in 1..9) { assert(slot[i] == 0); } head = 1;", "on Arm")], ids=["rounds", "late loads"])
def test_a_limit_of_the_model_is_the_incomplete_that_was_expected(code, reason, tmp_path):
    (tmp_path / "a.ring").write_text(f"""fabric {{ cpu = arm; }}
        host h {{ mem slot[10]: bool; mem head: bool; }}
        process p on h {{ {code} }} service writer on h {{ await (head); slot[0] = 1; }}""")
    (tmp_path / "m.json").write_text(json.dumps({"jobs": [{"file": "a.ring", "expect": "incomplete"}]}))
    result, = run_json("check", tmp_path / "m.json", status=0)
    assert reason in result["reason"]


def test_running_out_of_memory_is_not_the_incomplete_that_was_expected(tmp_path):
    job = {"file": str(ROOT / "tests/cli/wide-state.ring"), "expect": "incomplete"}
    for limit, status in ({"max_states": 100}, 0), ({}, 3):
        (tmp_path / "m.json").write_text(json.dumps({"jobs": [{**job, **limit}]}))
        run("check", tmp_path / "m.json", "--memory", "256MiB", "--disk", 0, "--workers", 2, status=status)


@pytest.mark.parametrize("words", [
    ["nightly", "m.json", "--signoff", ""], ["nightly", "m.json", "--night", ""],
    ["nightly", "--signoff=", "m.json"], ["report", ""], ["report", "--user", ""],
    ["status", "--cluster", ""], ["submit", "a.ring", "--key", ""], ["replay", "t.json", "--on", ""],
    ["witness", "a.ring", "--cover", ""], ["down", "--dir", ""]])
def test_no_command_takes_an_empty_argument(words, tmp_path):
    said = run(*words, status=2, cwd=tmp_path).stderr
    assert ("argument 2 is empty" if len(words) == 2 else "its value is missing") in said


@pytest.mark.parametrize("words", [
    ["witness", "a.txt", "--events=a.txt"], ["witness", "a.txt", "--events=out", "--html=./out"],
    ["report", "--signoff=out", "--junit=out"]])
def test_events_and_folders_are_outputs_too(words, tmp_path):
    shutil.copy(WEAK_SAFE, tmp_path / "a.txt")
    assert "names the same file" in run(*words, status=2, cwd=tmp_path).stderr
    assert (tmp_path / "a.txt").read_text() == WEAK_SAFE.read_text() and not (tmp_path / "out").exists()


def test_a_manifest_is_read_whole_or_refused(tmp_path):
    (tmp_path / "m.json").write_text('{"jobs": [{"file": "%s"}]}\0{"jobs": []}' % WEAK_SAFE)
    assert "NUL" in run("check", tmp_path / "m.json", status=2).stderr
