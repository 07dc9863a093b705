"""Jobs whose independent parts and raised bounds a cluster searches as a chain."""
import pytest
from local_cluster import ROOT, eventually
from test_sick_workers import start_worker

SAME = ("verdict", "reason", "method", "states", "digest", "violation", "caveats", "params")
# Each part counts twice up to SIDE, in any order, so the whole has the square of a part's states.
PARTS = """param SIDE = 120;
fabric { cpu = sc; }
host h { mem count[4]: 0..SIDE; }
process p[i in 4] on h { for (n in 1..SIDE) { count[i] = n; assert(count[i + 1 - 2 * (i % 2)] <= SIDE); } }
invariant h.count[0] + h.count[1] <= 2 * SIDE;
invariant h.count[2] + h.count[3] <= 2 * SIDE;
"""
# Random runs do not guess the code, and the short search of the whole ends before the last digit.
GUESSER = """fabric { } host h { mem off: bool; } stream counted[6]: 500;
process counter[i in 6] on h { for (n in 1..500) { deliver(counted[i], n); } assert(!off); }
process guesser on h {
  var digits: 0..15 = 0;
  while (digits < 15) {
    var guess: 0..9 = any(0, 9);
    if (guess != digits % 10) { digits = 0; break; }
    digits += 1;
  }
  assert(digits < 15);
}"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(2, "--worker-memory", "256M")


@pytest.fixture
def parts(tmp_path):
    (tmp_path / "parts.ring").write_text(PARTS)
    return tmp_path / "parts.ring"


def facts(job):
    return {key: job[key] for key in SAME}


@pytest.mark.parametrize("workers", [1, 2])
def test_parts_decide_a_job_whose_whole_does_not_fit(cluster, parts, workers):
    [alone] = cluster.jobs("check", parts, "--workers", 2)
    [job] = cluster.jobs("submit", parts, "--workers", workers, "--no-reuse", "--wait")
    assert (job["verdict"], job["method"], job["workers"]) == ("safe", "parts", workers)
    assert facts(job) == facts(alone)


def test_the_search_of_a_part_is_the_search_that_the_scheduler_sees(cluster, parts):
    """So it takes checkpoints, and is set aside for a new job, as any other."""
    [job] = cluster.jobs("submit", parts, "-DSIDE=20000", "--workers", 2, "--no-reuse")
    eventually(lambda: (cluster.call(0, f"/jobs/{job['job']}")["depth"] or 0) > 1000, timeout_s=200)
    cluster.run("cancel", job["job"])


def test_a_violation_behind_a_default_bound_has_the_trace_that_check_gives(cluster, tmp_path):
    file = ROOT / "tests/cli/stores-hide-a-race.ring"
    [alone] = cluster.jobs("check", file, "--trace-out", tmp_path / "alone.trace")
    [job] = cluster.jobs("submit", file, "--wait")
    assert (job["verdict"], job["raised"], facts(job)) == ("violation", {"stores": 8}, facts(alone))
    cluster.run("trace", job["job"], "--trace-out", tmp_path / "job.trace")
    assert (tmp_path / "job.trace").read_bytes() == (tmp_path / "alone.trace").read_bytes()


@pytest.mark.parametrize("broken, verdict", [("false", "safe"), ("true", "violation")])
def test_a_search_that_is_repeated_with_every_step_gives_what_check_gives(cluster, broken, verdict):
    file = ROOT / "tests/litmus/abort-beside-a-heartbeat-is-a-way-out.ring"
    words = [file, "-DREPORTS=true", f"-DBROKEN={broken}"]
    [alone] = cluster.jobs("check", *words)
    [job] = cluster.jobs("submit", *words, "--wait")
    assert (job["verdict"], facts(job)) == (verdict, facts(alone))


def test_a_part_that_does_not_fit_hides_no_violation_in_another(start_cluster, tmp_path):
    (tmp_path / "a.ring").write_text(GUESSER)
    small = start_cluster(0, port_offset=50)
    start_worker(small, "small", "--memory", "256M", "--disk", "16M")
    [job] = small.jobs("submit", tmp_path / "a.ring", "--wait")
    assert (job["verdict"], job["violation"]["minimal"]) == ("violation", True)
    assert job["states"] > 50_000


def test_a_deep_trace_that_a_lack_of_room_left_is_not_reused(start_cluster, tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { cpu = sc; } host a { mem at[8]: 0..200; } stream s[8]: 200;
        process lane[i in 8] on a { for (m in 1..200) { deliver(s[i], m == 200 + i ? 1 : m); at[i] = m; } }
        invariant a.at[0] + a.at[1] + a.at[2] + a.at[3] + a.at[4] + a.at[5] + a.at[6] + a.at[7] < 1600;""")
    small = start_cluster(0, port_offset=50)
    start_worker(small, "small", "--memory", "256M", "--disk", "16M")
    [job] = small.jobs("submit", tmp_path / "a.ring", "--wait")
    assert (job["verdict"], job["cause"]) == ("violation", "no_room")
    [again] = small.jobs("submit", tmp_path / "a.ring")
    assert again["reused_from"] is None


def test_a_job_that_is_cancelled_in_a_part_claims_no_depth_past_a_violation(cluster, tmp_path):
    (tmp_path / "a.ring").write_text(GUESSER)
    [whole] = cluster.jobs("check", tmp_path / "a.ring", "--exhaustive", "--workers", 2)
    depth = whole["violation"]["depth"]
    [job] = cluster.jobs("submit", tmp_path / "a.ring", "--workers", 1, "--no-reuse")

    def is_past_it():
        view = cluster.call(0, f"/jobs/{job['job']}")
        return view["state"] == "finished" or (view["depth"] or 0) > depth + 1

    eventually(is_past_it, timeout_s=200)
    cluster.run("cancel", job["job"])
    [job] = cluster.jobs("wait", job["job"])
    assert job["verdict"] == "violation" or job["depth"] < depth
