"""`--signoff`: one page for each protocol of a night."""
import hashlib
import json
import os
import shutil

import pytest
from cli_support import LANES, MARKUP, MARKUP_NAME, MARKUP_VARIANT, ROOT, cluster_option, run, run_json
from ports import first_port_of
from selenium.webdriver.common.by import By

PORT = first_port_of(__file__)
RING = "fetch-add-tail.ring"
OLD_BUG = {"file": RING, "params": {"BUG": "BLIND_RETRY"}, "expect": "violation"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    yield from cluster_option(tmp_path_factory.mktemp("cluster"), PORT)


@pytest.fixture
def sign_off(cluster, tmp_path):
    shutil.copytree(ROOT / "examples", tmp_path, dirs_exist_ok=True)

    def run_night(*jobs, status, options=()):
        (tmp_path / "m.json").write_text(json.dumps({"name": tmp_path.name, "jobs": jobs}))
        run("nightly", tmp_path / "m.json", "--signoff", tmp_path / "pages", *options, cluster, status=status)
    return run_night


def read(browser, page):
    """Whether it is green, and its text."""
    browser.get(page.as_uri())
    is_green = bool(browser.find_elements(By.CSS_SELECTOR, ".summary.whole"))
    return is_green, browser.find_element(By.TAG_NAME, "body").text


def test_a_page_has_all_that_the_proofs_rest_on(sign_off, cluster, browser, tmp_path):
    source = tmp_path / RING
    clean = source.read_bytes()
    source.write_bytes(b"\xef\xbb\xbf" + clean.replace(b"\n", b"\r\n"))
    sign_off({"file": RING, "params": {"fabric.loss": [0, 1]}}, {"file": RING, "grow": "SLOTS=2..3"}, OLD_BUG,
             {"file": LANES.name}, status=0)
    assert sorted(os.listdir(tmp_path / "pages")) == ["fetch-add-tail.html", "lanes.html"]
    is_green, text = read(browser, tmp_path / "pages/fetch-add-tail.html")
    assert is_green and "3 of 3 variants proved. 1 of 1 old bug caught." in text
    assert hashlib.sha256(clean).hexdigest() in text
    assert "With no fault. [row 1]" in text and "With up to 1 loss. [rows 2, 3]" in text
    assert "asked for SLOTS=3; proved for SLOTS=2 and 3" in text and "its acknowledgement was lost" in text
    [calm] = run_json("check", source, "-Dfabric.loss=0", status=0)
    assert calm["caveats"]
    lines = calm["build"], *calm["caveats"], *calm["assumptions"]
    assert "`" not in text and all(line.replace("`", "") in text for line in lines)
    assert "No job expects a violation" in read(browser, tmp_path / "pages/lanes.html")[1]

    run("report", tmp_path / "m.json", "--signoff", tmp_path / "again", cluster, status=0)
    assert read(browser, tmp_path / "again/fetch-add-tail.html") == (True, text)


@pytest.mark.parametrize("job, status, words", [
    ({"params": {"BUG": "NO_CLOSE"}}, 1, "expected safe, but it is violation"),
    ({"params": {"SLOTS": 3}, "expect": "violation"}, 1, "1 of 2 old bugs caught"),
    ({"params": {"SLOTS": 4}, "max_states": 10, "expect": "incomplete"}, 0, "1 of 2 variants proved"),
    ({"params": {"NONSENSE": 1}}, 2, "not submitted"),
])
def test_one_row_that_is_not_proved_or_caught_makes_it_red(sign_off, browser, tmp_path, job, status, words):
    sign_off({"file": RING}, OLD_BUG, {"file": RING, **job}, status=status)
    is_green, text = read(browser, tmp_path / "pages/fetch-add-tail.html")
    assert not is_green and words in text


def test_so_do_two_texts(sign_off, cluster, browser, tmp_path):
    sign_off({"file": RING}, status=0)
    with (tmp_path / RING).open("a") as source:
        source.write("const NOTE = 1;\n")
    sign_off(OLD_BUG, status=0, options=["--user=bob"])
    run("report", tmp_path.name, "--signoff", tmp_path / "pages", cluster, status=0)
    is_green, text = read(browser, tmp_path / "pages/fetch-add-tail.html")
    assert not is_green and "These jobs checked 2 different texts." in text


def test_no_old_page_stands_for_a_run_that_failed(sign_off, cluster, browser, tmp_path):
    sign_off({"file": RING}, status=0)
    (tmp_path / "pages/notes.html").write_text("kept")
    (tmp_path / "m.json").write_text("{")
    run("nightly", tmp_path / "m.json", "--signoff", tmp_path / "pages", cluster, status=2)
    is_green, text = read(browser, tmp_path / "pages/fetch-add-tail.html")
    assert not is_green and "The last run failed" in text
    assert (tmp_path / "pages/notes.html").read_text() == "kept"


def test_names_and_messages_stay_text(sign_off, browser, tmp_path):
    (tmp_path / "b").mkdir()
    for name in (MARKUP_NAME, f"b/{MARKUP_NAME}"):
        (tmp_path / name).write_text(MARKUP_VARIANT)
    sign_off({"file": MARKUP_NAME}, {"file": f"b/{MARKUP_NAME}"}, status=1)
    pages = list((tmp_path / "pages").iterdir())
    assert len(pages) == 2
    for page in pages:
        text = read(browser, page)[1]
        assert MARKUP in text and "<b>'.ring" in text
        assert not browser.find_elements(By.CSS_SELECTOR, "img, script")


def test_a_file_in_the_folders_place_is_refused_before_any_job(cluster, tmp_path):
    (tmp_path / "pages").write_text("kept")
    done = run("nightly", ROOT / "examples/night.json", "--signoff", tmp_path / "pages", cluster, status=2)
    assert "--signoff needs a folder" in done.stderr and (tmp_path / "pages").read_text() == "kept"


TINY = """param BUG = false; param N = 1; param M = 1; require N < 9;
fabric { } host h { mem x: 0..9; } process p on h { x = N; if (x > 1) { x = 0; } assert(!BUG); }
"""


@pytest.fixture
def tiny(tmp_path):
    (tmp_path / "tiny.ring").write_text(TINY)
    return tmp_path / "pages/tiny.html"


@pytest.mark.parametrize("slip", [["--night"], ["--user", ""], ["--no-such"], ["--junit", "no/folder/a.xml"]])
def test_no_slip_in_the_options_leaves_a_green_page(sign_off, cluster, tiny, tmp_path, slip):
    sign_off({"file": "tiny.ring"}, status=0, options=["--html", tmp_path / "night.html"])
    assert "summary whole" in tiny.read_text()
    run("nightly", "m.json", cluster, "--signoff", "pages", "--html=night.html", *slip,
        status=2, cwd=tmp_path)
    assert "The last run failed" in tiny.read_text()
    assert "ringcheck failed" in (tmp_path / "night.html").read_text()


@pytest.mark.parametrize("name, params, status", [
    ("./tiny.ring", {"BUG": True}, 1), ("link.ring", {"BUG": True}, 1), ("{}/tiny.ring", {"NONSENSE": 1}, 2)])
def test_a_failure_under_another_name_makes_it_red(sign_off, tiny, tmp_path, name, params, status):
    (tmp_path / "link.ring").symlink_to("tiny.ring")
    sign_off({"file": "tiny.ring"}, {"file": name.format(tmp_path), "params": params}, status=status)
    pages = [page.read_text() for page in tiny.parent.iterdir()]
    assert all("summary open" in page for page in pages) and "1 of 2 variants proved" in "".join(pages)


def test_a_page_takes_the_place_of_no_other_output(sign_off, tiny):
    tiny.parent.mkdir()
    sign_off({"file": "tiny.ring"}, status=0, options=["--html", tiny])
    assert "Sign-off" not in tiny.read_text() and "Sign-off" in tiny.with_name("tiny~2.html").read_text()


def test_a_ladder_names_the_sizes_of_each_claim(sign_off, browser, tiny):
    sign_off({"file": "tiny.ring", "grow": "N=1..3", "params": {"M": "2*N+1"}}, status=0)
    text = read(browser, tiny)[1]
    [caveat] = [line for line in text.splitlines() if "never reached" in line]
    assert caveat.endswith("[row 1 with N=1]") and "M grows with it, and is 3 at 1, 5 at 2 and 7 at 3" in text


def test_it_names_what_a_require_excludes(sign_off, cluster, browser, tiny, tmp_path):
    sign_off({"file": "tiny.ring", "params": {"N": [2, 512]}}, status=0)
    said = run("report", tmp_path.name, "--signoff", tiny.parent, cluster, status=0).stdout
    assert "Skipped 1 combination" in said and "Nothing is known of N=512." in read(browser, tiny)[1]


def test_it_says_when_its_lines_are_those_of_another_text(sign_off, tiny, tmp_path):
    sign_off({"file": "tiny.ring"}, status=0)
    (tmp_path / "tiny.ring").write_text("// A remark.\n" + TINY)
    sign_off({"file": "tiny.ring"}, status=0)
    assert "The line numbers and the trace are those of job" in tiny.read_text()


def test_an_old_bug_is_green_only_if_it_is_caught(sign_off, browser, tiny):
    sign_off(*({"file": "tiny.ring", "params": {"BUG": bug}, "expect": "violation"} for bug in (True, False)),
             status=1)
    browser.get(tiny.as_uri())
    assert [(badge.text.split(":")[0], badge.get_attribute("class"))
            for badge in browser.find_elements(By.CSS_SELECTOR, ".badge")] == [
        ("caught", "badge safe"), ("missed", "badge violation")]


def test_dropping_a_failed_size_from_the_manifest_turns_no_page_green_that_night(sign_off, tiny):
    sign_off({"file": "tiny.ring", "params": {"BUG": [False, True]}}, status=1, options=["--night=trial"])
    sign_off({"file": "tiny.ring", "params": {"BUG": [False]}}, status=0, options=["--night=trial"])
    assert "1 of 2 variants proved" in tiny.read_text()
