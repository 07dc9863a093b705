"""Verdicts on a cluster, which must not depend on the size of a job's group."""
import json
import math
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.examples import expectations
from harness.local import describe
from local_cluster import ROOT, eventually, lanes

LANES = ROOT / "examples" / "lanes.ring"
RING = ROOT / "bench" / "failover-ring.ring"
# Its loop has no fence, and compiling may take only half of a worker's memory. See docs/modelling.md.
COSTLY_TO_COMPILE = ROOT / "tests/litmus/arm-endless-ring-needs-only-a-dependency.ring"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(16, "--worker-memory", "512M")


def define_flags(defines):
    return [word for define in defines.split() for word in ("-D", define)]


def check_expected_results(cluster, files, *flags, pick=list):
    cases = {}
    for file in files:
        lines = expectations(file)
        assert lines, file
        for line in pick(lines):
            cases.setdefault(describe(line.defines), []).append((file, line.verdict, line.kinds))

    def check(defines, expected):
        jobs = cluster.jobs("submit", *[case[0] for case in expected], *define_flags(defines), *flags,
                            "--wait")
        results = {job["file"].split("/")[-1]: job for job in jobs}
        for file, verdict, kinds in expected:
            result = results[file.name]
            assert result["verdict"] == verdict, (file, defines, result["reason"])
            assert not kinds or result["violation"]["kind"] in kinds, (file, defines)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(check, cases, cases.values()))


def test_every_litmus_and_field_bug_file_gives_its_expected_result(cluster):
    files = sorted([*ROOT.glob("tests/litmus/*.ring"), *ROOT.glob("tests/field-bugs/*.ring")])
    assert len(files) > 140
    files.remove(COSTLY_TO_COMPILE)
    check_expected_results(cluster, files)


def test_fair_goals_give_their_expected_results(cluster):
    check_expected_results(cluster, sorted(ROOT.glob("tests/starved/*.ring")))


def test_the_search_for_fair_cycles_tells_how_far_it_is(cluster, tmp_path):
    """The spinning watcher leaves that search billions of states, so it lasts until it is cancelled."""
    posts = " ".join(f"write(q[{i}], rx.x[0], {{1, 1, 1, 1}}); flush(q[{i}]);" for i in range(6))
    (tmp_path / "a.ring").write_text("""
        fabric { } host tx { } host rx { mem x[4]: bool; } qp q[6]: tx <-> rx;
        service watcher on tx { while (!failed(q[0])) { } }
        service writer on tx { loop { %s for (i in 0..5) { poll(q[i]); poll(q[i]); } fair progress; } }"""
                                     % posts)
    job = cluster.run("submit", tmp_path / "a.ring").stdout.strip()
    eventually(lambda: "states for a fair cycle" in (cluster.jobs("status", job)[0]["outlook"] or ""))
    cluster.run("cancel", job)


def test_a_job_whose_first_trace_fits_no_sequence_numbers_is_decided(cluster, tmp_path):
    (tmp_path / "a.ring").write_text("// expect: safe\n// expect with MOST=1: violation final\n" + """
        param MOST = 2; fabric { cpu = sc; }
        host tx { } host rx { mem x: 0..2; mem n: 0..20; } qp q: tx <-> rx;
        process sender on tx { write(q, rx.x, 1); reset(q); write(q, rx.x, 2); }
        process receiver on rx { if (x == 2) { assert(x == 2); } for (i in 1..20) { n = i; } }
        final rx.x <= MOST || rx.n < 20;""")
    check_expected_results(cluster, [tmp_path / "a.ring"])


def test_the_file_that_is_costly_to_compile_gives_its_expected_result_on_a_lone_worker(start_cluster):
    check_expected_results(start_cluster(1, "--worker-memory", "512M", port_offset=40), [COSTLY_TO_COMPILE])


@pytest.mark.parametrize("name, status, kind", [
    ("bug-beside-a-long-counter", 1, "corrupt"),
    ("every-run-aborts", 3, None),
    ("hang-behind-heartbeats", 1, "stuck"),
    ("simulate-stops-early", 1, "assertion"),
])
def test_a_variant_that_was_once_misjudged(cluster, name, status, kind):
    done = cluster.run("submit", ROOT / f"tests/cli/{name}.ring", "--wait", "--json")
    assert done.returncode == status, done.stderr
    assert (json.loads(done.stdout)["violation"] or {}).get("kind") == kind


@pytest.mark.parametrize("file, defines, verdict", [
    (RING, "SLOTS=4 MESSAGES=10 DEPTH=4", "safe"),
    (RING, "SLOTS=4 MESSAGES=10 DEPTH=4 SETTLE=0", "violation"),
    (LANES, "LANES=5 STATES=20", "safe"),
    (LANES, "LANES=4 STATES=80 REPEAT=1", "violation"),
    (ROOT / "tests/cli/hang-in-a-wide-ring.ring", "", "violation"),
    (ROOT / "tests/cli/bug-beside-a-long-counter.ring", "", "violation"),
], ids=["ring", "broken-ring", "lanes", "broken-lanes", "large-hang", "undecided"])
@pytest.mark.parametrize("method", [[], ["--exhaustive"]], ids=["default", "exhaustive"])
def test_count_digest_and_trace_are_the_same_for_any_group(cluster, tmp_path, file, defines, verdict, method):
    answers = set()
    for workers in (1, 3, 16):
        flags = [*define_flags(defines), *method, "--workers", workers, "--no-reuse", "--wait"]
        [job] = cluster.jobs("submit", file, *flags)
        assert job["verdict"] == verdict
        assert job["workers"] == workers
        trace = tmp_path / f"{workers}.trace"
        if verdict == "violation":
            cluster.run("trace", job["job"], "--trace-out", trace)
            assert cluster.run("replay", trace).returncode == 1
        answers.add((job["states"], job["depth"], job["digest"], verdict == "safe" or trace.read_bytes()))
    assert len(answers) == 1


@pytest.mark.parametrize("design, defines, method", [
    ("cursor-rewind", "RINGS=3 SLOTS=1 WINDOW=1 MESSAGES=20", "parts"),
    ("striped-flush", "RINGS=2 SLOTS=4 WINDOW=2 MESSAGES=24", "parts"),
])
def test_a_reduced_search_gives_what_check_gives(cluster, design, defines, method):
    variant = [ROOT / f"bench/wide-night/{design}.ring", *define_flags(defines)]
    [alone] = cluster.jobs("check", *variant, "--workers", 2)
    assert (alone["verdict"], alone["method"]) == ("safe", method)
    for workers in (1, 3):
        [job] = cluster.jobs("submit", *variant, "--workers", workers, "--no-reuse", "--wait")
        assert all(job[key] == alone[key] for key in ("verdict", "method", "states", "digest", "caveats"))


@pytest.mark.parametrize("name, kind", [("send-queue", "overflow"), ("slots", "corrupt"),
                                        ("widest", "invariant")])
def test_a_bug_at_a_real_size_is_found_and_replays(cluster, tmp_path, name, kind):
    variant = [ROOT / "tests/cli/sizes" / f"{name}.ring", "-DBUG=true"]
    [job] = cluster.jobs("submit", *variant, "--workers", 3, "--wait")
    assert (job["violation"]["kind"], job["workers"]) == (kind, 3)
    cluster.run("trace", job["job"], "--trace-out", tmp_path / "bug.trace")
    assert cluster.run("replay", tmp_path / "bug.trace").returncode == 1


def test_a_limit_gives_incomplete(cluster):
    [job] = cluster.jobs("submit", LANES, "-D", "STATES=50", "--max-states", 1000, "--wait")
    assert job["verdict"] == "incomplete"
    assert 1000 <= job["states"] < 50 ** 3
    assert [(source["name"], source["factor"]) for source in job["profile"]["sources"]] == [
        (f"messages[{lane}]", 50) for lane in range(3)]


def test_a_running_job_gives_a_range_that_holds_its_size(cluster):
    def size(messages):
        return cluster.jobs("check", *ring, f"-DMESSAGES={messages}", "--workers", 1)[0]["states"]

    # Each further lap adds the same states.
    ring = [ROOT / "examples/pull-credits.ring", "-DSLOTS=8", "-DDEPTH=8", "--exhaustive"]
    states = size(256) + (size(384) - size(256)) * 7000
    [job] = cluster.jobs("submit", *ring, f"-DMESSAGES={256 + 128 * 7000}", "--max-depth", 10**8)
    least, most = eventually(lambda: cluster.call(0, f"/jobs/{job['job']}")["expected_states"])
    assert least <= states <= most
    eventually(lambda: " states of about " in cluster.run("status", job["job"]).stdout)
    assert "expected_states" not in cluster.jobs("cancel", job["job"])[0]


def test_a_stated_depth_binds_though_it_is_the_default(cluster, tmp_path):
    file = tmp_path / "long.ring"
    file.write_text("""fabric { } host h { mem turn: bool; } stream s: 60000;
        process giver on h { for (n in 1..60000) { await (!turn); turn = true; } }
        process taker on h { for (n in 1..60000) { await (turn); deliver(s, n); turn = false; } }""")
    for command in (["check", "--workers=1"], ["submit", "--wait"]):
        assert cluster.jobs(*command, file)[0]["verdict"] == "safe"
        assert cluster.jobs(*command, file, "--max-depth=100000")[0]["cause"] == "max_depth"


def test_a_job_that_states_the_default_depth_reuses_only_its_like(cluster, tmp_path):
    file = tmp_path / "short.ring"
    file.write_text("fabric { } host h { mem stated: bool; } process p on h { stated = true; }")
    _, first, second = (cluster.jobs("submit", "--wait", file, *flags)[0]
                        for flags in ([], ["--max-depth=100000"], ["--max-depth=100000"]))
    assert (first.get("reused_from"), second["reused_from"]) == (None, first["job"])


def test_a_wide_job_grows_and_small_jobs_pass_it(cluster):
    [large] = cluster.jobs("submit", *lanes(6, 45))
    eventually(lambda: cluster.jobs("status", large["job"])[0]["workers"] == 16)
    [small] = cluster.jobs("submit", LANES, "-D", "STATES=17", "--wait")
    assert (small["verdict"], small["states"]) == ("safe", 17 ** 3)
    [cancelled] = cluster.jobs("cancel", large["job"])
    assert cancelled["verdict"] == "incomplete"
    levels = cluster.call(0, f"/jobs/{large['job']}/progress")["levels"]
    assert levels and all(width == math.comb(depth + 5, 5) for depth, width in levels if depth < 45)


def test_logs_are_deleted_once_results_are_saved(cluster):
    cluster.jobs("submit", *lanes(4, 40), "--workers", 4, "--wait")
    eventually(lambda: not [*cluster.dir.glob("worker-*/logs/*"), *cluster.dir.glob("worker-*/trash/*")])


def test_a_reason_does_not_depend_on_the_group(cluster, tmp_path):
    """One step makes a level of 32 states, and each of those passes a limit on a line of its own."""
    arms = "".join(f"when (true) {{ cpu_fetch_add(way, {n}); n = any(0, n); }}\n" for n in range(32))
    (tmp_path / "a.ring").write_text(f"""fabric {{ cpu = sc; }}
        host h {{ mem way: 0..31; mem size: 0..20000000 = 20000000; }} invariant h.way < 32;
        service other on h {{ await (way == 1); size = 0; }}
        process p on h {{ var n: 0..20000000 = size; choose {{ {arms} }} way = n % 2; }}""")
    submit = ["submit", tmp_path / "a.ring", "--exhaustive", "--wait"]
    reasons = {cluster.jobs(*submit, "--workers", count)[0]["reason"] for count in (1, 2, 4, 8)}
    assert all("has more than" in reason for reason in reasons)
    assert len(reasons) == 1
