"""Sweeps, manifests and `// expect` lines, checked with no cluster."""
import json
import signal
import subprocess
from xml.etree import ElementTree

import pytest
from cli_support import BINARY, LANES, ROOT, one_line, run, run_json

COUNTER = """param N = 1;
param MOST = 2;
require N != 2, "two is left out";
fabric { }
host h { mem x: 0..9; }
process p on h { x = N; assert(x <= MOST); }
"""


@pytest.fixture
def counter(tmp_path):
    (tmp_path / "counter.ring").write_text(COUNTER)
    return tmp_path / "counter.ring"


def test_a_sweep_gives_the_answer_of_each_variant_and_skips_the_excluded(counter):
    results = run_json("check", counter, "-DN=1,2,3", status=1)
    for result in results:
        status = 0 if result["verdict"] == "safe" else 1
        alone, = run_json("check", counter, f"-DN={result['params']['N']}", status=status)
        assert all(result[key] == alone[key] for key in ("file", "verdict", "digest", "violation"))
    assert [(result["params"]["N"], result["standing"]) for result in results] == [
        (1, "as_expected"), (3, "unexpected")]
    assert run("check", counter, "-DN=1,2,3", status=1).stdout.endswith(
        "2 variants: 1 as expected, 1 unexpected. Skipped 1 combination that a `require` excludes.\n")
    run("check", counter, LANES, status=0)


def test_variants_side_by_side_give_what_they_give_one_at_a_time(tmp_path):
    example = ROOT / "examples/fetch-add-tail.ring"
    keys = "params", "verdict", "standing", "method", "states", "digest", "violation", "caveats", "error"
    runs = []
    for workers in 1, 4:
        (tmp_path / str(workers)).mkdir()
        results = run_json("check", example, "-DBUG=NONE,NO_CLOSE", "-DMESSAGES=2,3,any", "-DSLOTS=0,1,2",
                           "--workers", workers, "--memory=2G", "--trace-out", f"{workers}/t.trace",
                           status=2, cwd=tmp_path)
        runs.append(([[one.get(key) for key in keys] for one in results],
                     {trace.name: trace.read_bytes() for trace in (tmp_path / str(workers)).iterdir()}))
    assert runs[0] == runs[1] and len(runs[0][0]) == 18 and runs[0][1]


def test_a_sweep_that_checks_nothing_is_an_error(counter):
    for sweep in ["-DN=2"], ["-DN=2", "-DMOST=1,2"]:
        assert "two is left out" in run("check", counter, *sweep, status=2).stderr


def test_each_violation_of_a_sweep_has_its_own_trace(counter, tmp_path):
    run("check", counter.name, "-DN=1,3,4", "--trace-out", "bug.trace", status=1, cwd=tmp_path)
    traces = sorted(tmp_path.glob("*.trace"))
    assert [trace.name for trace in traces] == ["bug.counter.N=3.trace", "bug.counter.N=4.trace"]
    assert [run_json("replay", trace, status=1)[0]["params"]["N"] for trace in traces] == [3, 4]


def test_a_manifest_is_held_to_its_expectations(counter, tmp_path):
    jobs = [{"file": "counter.ring", "params": {"N": [0, 1, 2]}, "assumptions": True},
            {"file": "counter.ring", "params": {"N": 3}, "expect": "violation assertion"},
            {"file": str(LANES), "max_states": 5, "expect": "incomplete"}]
    manifest = tmp_path / "night.json"
    manifest.write_text(json.dumps({"jobs": jobs}))
    results = run_json("check", manifest, status=0)
    assert [result["verdict"] for result in results] == ["safe", "safe", "violation", "incomplete"]
    assert results[0]["weakenings"][0]["verdict"] == "safe"
    assert "Skipped 1 combination" in run("nightly", manifest, "--dry-run", status=0).stderr
    assert "alone" in run("check", manifest, "-DN=1", status=2).stderr

    jobs[1]["expect"] = "violation stuck"
    manifest.write_text(json.dumps({"jobs": [{"file": "missing.ring"}, *jobs]}))
    done = run("check", manifest, "--junit", tmp_path / "night.xml", status=2)
    assert "5 variants: 3 as expected, 1 unexpected, 1 not checked." in done.stdout
    counts = ElementTree.parse(tmp_path / "night.xml").getroot().attrib
    assert (counts["tests"], counts["failures"], counts["errors"]) == ("5", "1", "1")


@pytest.mark.parametrize("lines, status, said", [
    ("// expect: safe\n// expect with N=3: violation range|assertion", 0, "2 as expected"),
    ("  //expect with N=0,1,2 MOST=5: safe\r\n// expect the unexpected", 0, "Skipped 1 combination"),
    ("// expect: safe\n// expects safe reuse of a slot\n// Expected violation: with N=3", 0, "1 as expected"),
    ("// expect: safe\n// expects violation stuck", 2, "error: write `// expect: safe`"),
    ("// expect with N=3: safe", 1, "expected safe, but it is violation (assertion)"),
    ("// expect with N=3: violation stuck", 1, "expected violation stuck, but it is violation (assertion)"),
    ("// expect: violation", 1, "expected violation, but it is safe"),
    ("// expect with N=2: safe", 2, "two is left out"),
    ("\n// expect safe", 2, "counter.ring:2:1: error: write `// expect: safe`"),
    ("// expect N=3: safe", 2, "error: write `// expect: safe`"),
    *((f"// expect: safe\n{line}: violation", 2, "error: write `// expect: safe`") for line in (
        "// Expect", "// expected", "// expcet", "// expct with N=2", "// expect wiht N=2", "/// expect",
        "const K = 1; // expect", "/* expect", "//\xa0expect\xa0with\xa0N=2")),
    *((f"// expect: safe\n{line}", 2, "error: write `// expect: safe`") for line in (
        "// Expect with N=3: safe.", "// Expect with N=3 safe", "// expected with N=3; safe",
        "// expect range", "// expect vilation", "// Expect: stuck", "// Expects safe with N=3",
        "// expect saef", "// expect asertion", "// Expect with N=3: saef", "// expect -> unsafe",
        "// Expect stuck with N=3 and K=1", "// Expect with N=3: range as it wraps",
        "// expected: stuck (no credit)", "/* a */ /* // b\n expect: safe */",
        "// expected: stuck because no credit comes", "// expected: stuck no credit comes",
        "// expect stuck because no credit comes", "// Expects overrun when the ring wraps",
        "// Expect: saef since it is fenced", "// expected result: duplicate delivery", "// @expect `safe`",
        "// expected violation: stuck", "// expected -> starved under load", "// expect a violation with N=3",
        "// expect stuck: no credit comes", "// expected violation: N=3", "// - expect: violation",
        "// expect deadlock", "// expect a violation because of the ack", "// expected to be stuck with N=3",
        "// except with N=3: stuck", "// except: stuck because of the ack", "// expect(violation)",
        "// TODO expect: violation", "// FIXME: expected stuck with N=3", "// 2. [expect] violation",
        "// EXPECT_VIOLATION", "// expectsafe", "// expect;safe", "// Expect violation(stuck)",
        "// expect(N=3): violation", "// Expect: **violation**", "// No fence, so expect with N=3: range",
        "// we expect: stuck, as no credit comes", "/* a */ // expect: violation",
        "// TODO(ada) expected: violation", "// TODO ada: expected: violation", "// NOTE expected: stuck",
        "// bug(12) expected with N=3: violation", "// @ada expects violation", "// Note: exepct: safe",
        "// [ada] expected: violation", "// RC-12: expected: violation stuck", "// NB expected: violation",
        "// Note expected: violation", "// ada - expected: violation", "// NOTE expected with N=3: range",
        "// expect=safe", "// expect - violation", "/*\n * expect with N=3: safe\n */")),
    ("// expect: safe\n// A note.\r// expect with N=3: safe", 1, "expected safe, but it is violation"),
    ("\ufeff// expect: safe\r\n// Without the fence: violation\r\n// Expect this: it is slow", 0,
     "1 as expected"),
    *((f"// expect: safe\n{line}", 0, "1 as expected") for line in (
        "// Expect a duplicate if the ack is lost and N=1.", "// except for the final slot, where head==tail",
        "// expected state", "// expected stack", "// expected: final count of slots",
        "// expected state after a reset", "// expects same as before", "// expected range of the index",
        "// except on overflow", "// except when stuck", "// exact range 0..3", "// expected range 0..7",
        "// expected == state", "// Expects: state is IDLE", "// Expects ownership to pass with the credit",
        "// readers expect safe reuse", "// it must expect duplicates", "// as expected: safe",
        "// not what you expect: range is checked", "// expected_range = 3;", "// TODO: expect more slots",
        "// Do not expect safe here unless FENCE is set", "// if seq != expect: duplicate",
        "// Bug: expected to be stuck with N=3", "// NOTE: expected: final count of slots",
        "// NIC expects: safe reuse of the buffer", "// Caller: expects safe", "// Output: exact: safe",
        "// AS EXPECTED: SAFE", "// Note as expected: safe", "// RX expects: stuck senders are reset",
        "// see tests/expect/safe", '// the manifest has "expect": "safe" for this',
        "// As in old/*.ring\nconst skipped = 1; const\nexpected = skipped;",
        "/* A\nnote. */\nconst skipped = 1; const\nexpected = skipped;")),
    ("// expect with N: safe", 2, "write `N` as NAME=VALUE"),
    ("// expect: violation stuk", 2, "`stuk` is not one of the kinds"),
    ("", 2, "it has no line such as"),
])
def test_expect_lines(counter, lines, status, said):
    counter.write_text(f"{lines}\n{COUNTER}")
    done = run("test", counter, status=status)
    assert said in one_line(done.stdout + done.stderr)


def test_the_manifest_of_expect_lines_gives_the_same_answers(tmp_path):
    example = ROOT / "examples/fetch-add-tail.ring"
    (tmp_path / "all.json").write_text(run("test", example, "--manifest", status=0).stdout)
    tested, checked = (run_json(*command, "--workers", 2, status=0)
                       for command in (["test", example], ["check", tmp_path / "all.json"]))
    assert [one["digest"] for one in tested] == [one["digest"] for one in checked]
    assert len(tested) == example.read_text().count("// expect")


def test_the_manifest_of_expect_lines_that_overlap_lists_each_variant_once(counter, tmp_path):
    counter.write_text(f"// expect with N=0,1 MOST=5: safe\n// expect with N=1,2,4 MOST=5: safe\n{COUNTER}")
    (tmp_path / "all.json").write_text(run("test", counter, "--manifest", status=0).stdout)
    assert [one["params"]["N"] for one in run_json("check", tmp_path / "all.json", status=0)] == [0, 1, 4]
    counter.write_text(f"// expect: safe\n// expect: violation\n{COUNTER}")
    assert "cannot expect both" in run("test", counter, "--manifest", status=2).stderr


@pytest.mark.parametrize("workers", [1, 2])
def test_an_interrupt_leaves_the_rest_undecided(workers):
    command = [BINARY, "check", LANES, "-DLANES=3", "-DSTATES=3,20000,4", "--exhaustive",
               f"--workers={workers}", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert json.loads(process.stdout.readline())["verdict"] == "safe"
        process.send_signal(signal.SIGINT)
        rest = [json.loads(line) for line in process.stdout]
    assert process.returncode == 3 and [one["standing"] for one in rest] == ["undecided"] * 2


def test_a_manifests_suffix_may_be_in_capitals(tmp_path):
    (tmp_path / "NIGHT.JSON").write_text(json.dumps({"jobs": [{"file": str(LANES)}]}))
    assert "1 as expected" in run("check", tmp_path / "NIGHT.JSON", status=0).stdout


def test_a_sweep_keeps_a_hidden_violation_whose_search_outlasts_the_first_attempt(tmp_path):
    """With a larger `unplaced`, the flag can pass the data, and then the long loop runs."""
    (tmp_path / "a.ring").write_text("""param SEED = 0; fabric { } host a { }
        host b { mem data[3]: bool; mem flag: bool; } qp q: a <-> b { unplaced = 2; } qp side: a <-> b;
        process p on a { for (i in 0..2) { write(q, b.data[i], true); poll(q); } write(side, b.flag, true); }
        process r on b {
          var hash: mod 251 = SEED;
          await (flag);
          if (data[0]) { return; }
          for (i in 0..99) { for (j in 1..12000) { hash = 3 * hash + j; } await (data[i % 3]); }
          assert(hash > 250);
        }""")
    results = run_json("check", tmp_path / "a.ring", "-DSEED=1,2,3", "--workers=3", "--memory=2G", status=0)
    assert ["hides a violation" in result["caveats"][0] for result in results] == [True] * 3
