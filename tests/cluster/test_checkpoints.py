"""Searches that go on from a checkpoint."""
import itertools
import re
import shutil
from pathlib import Path

from local_cluster import COORDINATORS, eventually
from worker_support import LANES, finish, start_job, workers


def said_of(cluster, job, pattern):
    logs = "".join(log.read_text() for log in cluster.dir.glob("logs/worker-*.log"))
    return re.findall(rf"job {job} {pattern}", logs)


def last_plan(cluster, job, worker="worker-*"):
    """The line of the job's last epoch, which begins with its time, and the worker that planned that."""
    return max((line, log.stem) for log in cluster.dir.glob(f"logs/{worker}.log")
               for line in log.read_text().splitlines() if f"job {job} begins" in line)


def leader_of(cluster, job):
    return last_plan(cluster, job)[1]


def await_new_group(cluster, job, losses):
    """A level closes only once every member has the plan. The first rise may be old news."""
    def view():
        now = cluster.call(0, f"/jobs/{job}")
        assert now["state"] != "finished" and now["recoveries"] <= losses, now
        return now

    def has_risen_twice():
        counts.append(view()["states"])
        return sum(earlier < later for earlier, later in itertools.pairwise(counts)) >= 2

    counts = []
    eventually(lambda: (now := view())["recoveries"] == losses and now["workers"] == 2)
    eventually(has_risen_twice)


def start_job_with_a_checkpoint(cluster):
    """A light job takes none until it has met four losses. Gives the job and that level."""
    [job] = cluster.jobs("submit", LANES, "-D", "LANES=5", "-D", "STATES=38", "--workers", 2, "--no-reuse",
                         "--exhaustive")
    job = job["job"]
    eventually(lambda: (cluster.call(0, f"/jobs/{job}")["states"] or 0) > 38 ** 5 / 50)
    for losses in range(1, 5):
        cluster.kill(leader_of(cluster, job))
        cluster.up("--workers", 3, "--worker-memory", "1G")
        await_new_group(cluster, job, losses)
    eventually(lambda: said_of(cluster, job, "has a checkpoint"))
    level = min(map(int, said_of(cluster, job, r"has a checkpoint of level (\d+)")))
    return job, level


def expect_to_go_on_from(cluster, job, level, before):
    [result] = cluster.jobs("wait", job)
    assert (result["verdict"], result["states"]) == ("safe", 38 ** 5), result["reason"]
    assert result["recoveries"] >= 5
    assert starts_before(cluster, job, level) == before


def starts_before(cluster, job, level):
    return sum(int(start) < level for start in said_of(cluster, job, r"begins .* from level (\d+) "))


def test_a_worker_lost_with_its_disk_does_not_restart_a_search_that_has_a_checkpoint(cluster):
    job, level = start_job_with_a_checkpoint(cluster)
    before = starts_before(cluster, job, level)
    victim = leader_of(cluster, job)
    cluster.kill(victim)
    shutil.rmtree(Path(cluster.nodes()[victim]["dir"]) / "logs")
    cluster.up("--workers", 3, "--worker-memory", "1G")
    expect_to_go_on_from(cluster, job, level, before)


def test_a_job_goes_on_after_every_node_is_killed(cluster):
    job, level = start_job_with_a_checkpoint(cluster)
    before = starts_before(cluster, job, level)
    cluster.kill(*COORDINATORS, *workers(cluster))
    cluster.up("--workers", 3, "--worker-memory", "1G")
    expect_to_go_on_from(cluster, job, level, before)


def test_leaders_that_are_killed_as_they_begin_change_no_answer(cluster):
    """Each dies once it has sent its plan, which the next leader may not have had."""
    job, _ = start_job(cluster, 2)
    for _ in range(4):
        cluster.kill(victim := leader_of(cluster, job))
        of_victim = last_plan(cluster, job, victim)
        cluster.up("--workers", 3, "--worker-memory", "1G")
        eventually(lambda: last_plan(cluster, job) > of_victim)
    assert finish(cluster, job)["recoveries"] >= 4
