"""Jobs with MESSAGES=any, which a cluster runs as a chain of searches."""
import pytest
from local_cluster import COORDINATORS, ROOT, eventually

SAME = ("verdict", "reason", "method", "states", "digest", "violation", "caveats", "length", "params")
# It searches length 0 first. Its proof is large enough to be under way when a fault comes.
LARGE = [ROOT / "bench/coupled-night/faa-revoke.ring", "-DMESSAGES=any", "-DSLOTS=3", "-DFAULTS=2"]


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(3, "--worker-memory", "1G")


def facts(job):
    return {key: job[key] for key in SAME}


@pytest.mark.parametrize("file, defines, verdict", [
    ("bench/coupled-night/faa-revoke.ring", [], "safe"),
    ("bench/wide-night/fetch-add-tail.ring", ["-DRINGS=2"], "safe"),
    ("examples/pull-credits.ring", ["-DBUG=UNWRAPPED_DIFFERENCE"], "violation"),
], ids=["whole", "parts", "late-bug"])
def test_any_group_gives_what_check_gives(cluster, tmp_path, file, defines, verdict):
    variant = [ROOT / file, "-DMESSAGES=any", *defines]
    [alone] = cluster.jobs("check", *variant, "--workers", 2, "--trace-out", tmp_path / "alone.trace")
    assert alone["verdict"] == verdict
    for workers in (1, 3):
        [job] = cluster.jobs("submit", *variant, "--workers", workers, "--no-reuse", "--wait")
        assert (facts(job), job["workers"]) == (facts(alone), workers)
        if verdict == "violation":
            cluster.run("trace", job["job"], "--trace-out", tmp_path / "job.trace")
            assert (tmp_path / "job.trace").read_bytes() == (tmp_path / "alone.trace").read_bytes()


def test_a_refused_variant_is_not_queued(cluster):
    done = cluster.run("submit", ROOT / "examples/shared-inbox.ring", "-DMESSAGES=any")
    assert done.returncode == 2 and "MESSAGES cannot be 'any'" in done.stderr


def test_a_proof_outlasts_a_worker_and_the_scheduler(cluster):
    [alone] = cluster.jobs("check", *LARGE, "--workers", 3)
    job = cluster.jobs("submit", *LARGE, "--workers", 3, "--no-reuse")[0]["job"]
    eventually(lambda: (cluster.call(0, f"/jobs/{job}")["states"] or 0) > alone["states"] / 20, timeout_s=300)
    leader = cluster.await_ready()
    cluster.kill(cluster.call(0, "/workers")["workers"][0]["name"], leader)
    cluster.await_ready(*(index for index in COORDINATORS if index != leader))
    [result] = cluster.jobs("wait", job)
    assert (result["verdict"], facts(result)) == ("safe", facts(alone))
