"""What an edit does to reuse, and sweeps that a `require` narrows."""
import json

import pytest

TEXT = """param N = 1;
require N != 2;
fabric { }
host h { mem x: 0..9; }
process p on h {
  x = N;
  if (x == 9) { x = 0; }
  assert(x < 3, "a  b");
}
"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(1)


@pytest.fixture
def submit(cluster, tmp_path, request):
    file = tmp_path / f"{request.node.name}.ring"

    def submit(text, *options):
        file.write_text(text)
        return cluster.jobs("submit", file, "--wait", *options)[0]

    submit.file = file
    return submit


def test_comments_and_spacing_keep_a_result_which_says_whose_lines_it_has(cluster, submit):
    first = submit(TEXT, "-DN=3")
    edited = "// A heading.\n/* More\n*/" + TEXT.replace("x = N;", "x=N ;  // why")
    for _ in range(2):
        again = submit(edited, "-DN=3")
        assert (again["reused_from"], again["other_text"]) == (first["job"], True)
    assert again["violation"] == first["violation"] and first["violation"]["line"] == 8
    note = f"The line numbers and the trace are those of job {first['job']}"
    assert note in " ".join(cluster.run("status", again["job"]).stdout.split())
    assert note in cluster.run("trace", again["job"]).stderr
    assert cluster.call(0, f"/jobs/{again['job']}/variant")["files"][0]["text"] == edited
    assert "other_text" not in submit(TEXT, "-DN=3")

    fresh = submit(edited, "-DN=3", "--no-reuse")
    cluster.down()
    cluster.up()
    exact = submit(edited, "-DN=3")
    assert exact["reused_from"] == fresh["job"] and "other_text" not in exact
    assert exact["violation"]["line"] == 10
    assert submit(TEXT + "\n", "-DN=3")["reused_from"] == fresh["job"]


def test_any_other_edit_is_searched(cluster, submit):
    assert submit(TEXT)["verdict"] == "safe"
    for text in TEXT.replace("a  b", "a b"), TEXT.replace("x < 3", "x < 1"), TEXT.replace("  x = N;", "//"):
        assert submit(text)["reused_from"] is None
    for option in "-DN=0", "--exhaustive", "--max-states=1000":
        assert submit("\n" + TEXT, option)["reused_from"] is None
    # A carriage return ends a comment, even in a text that no client has normalized.
    files = [{"name": submit.file.name, "text": TEXT + "// so\rinvariant h.x == 0;\n"}]
    assert cluster.submit(0, {"variant": {"files": files}})[0]["reused_from"] is None


def test_a_key_still_stands_for_one_text(cluster, submit):
    assert submit(TEXT, "--key=k")["job"] == submit(TEXT, "--key=k")["job"]
    submit.file.write_text("\n" + TEXT)
    assert "belongs to job" in cluster.run("submit", submit.file, "--key=k").stderr


def test_weaker_fabrics_are_reused_too(cluster, submit):
    first, again = (submit(text, "--assumptions")["weakenings"] for text in (TEXT, "\n" + TEXT))
    assert [cluster.call(0, f"/jobs/{item['job']}")["reused_from"] for item in again] == [
        item["job"] for item in first] != []


def test_a_sweep_skips_what_a_require_excludes(cluster, tmp_path):
    (tmp_path / "a.ring").write_text(TEXT)
    done = cluster.run("submit", tmp_path / "a.ring", "-DN=0,2,1", "--key=sweep", "--json")
    assert done.returncode == 0 and "Skipped 1 combination" in done.stderr
    assert [json.loads(line)["key"] for line in done.stdout.splitlines()] == ["sweep", "sweep#3"]
    assert cluster.run("submit", tmp_path / "a.ring", "-DN=2").returncode == 2
    (tmp_path / "m.json").write_text(json.dumps({"jobs": [{"file": "a.ring", "params": {"N": [0, 1, 2]}}]}))
    done = cluster.run("nightly", tmp_path / "m.json", "--wait")
    assert done.returncode == 0 and "2 variants: 2 as expected. Skipped 1 combination" in done.stdout
    assert cluster.run("report", tmp_path / "m.json").returncode == 0
