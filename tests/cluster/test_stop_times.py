"""How soon a worker obeys SIGTERM. That needs the machine to itself, so scripts/test runs this alone."""
import signal

import pytest
from local_cluster import RINGCHECK, eventually, lanes
from worker_support import start_worker, workers

PROMPT_S = 2
DEFAULT_NOTICE_S = 25


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(0)


def join(cluster, folder, *flags):
    worker = start_worker(cluster, RINGCHECK, "--dir", folder, "--name", folder.name, "--memory=1G", *flags)
    eventually(lambda: workers(cluster).get(folder.name, {}).get("state") == "idle")
    return worker


def start_long_job(cluster, size):
    [job] = cluster.jobs("submit", *lanes(4, 400), "--workers", size)
    eventually(lambda: (seen := cluster.call(0, f"/jobs/{job['job']}"))["workers"] == size
               and seen["states"] > 2_000_000)
    return job["job"]


def test_an_idle_worker_takes_none_of_its_default_notice(cluster, tmp_path):
    worker = join(cluster, tmp_path / "idle")
    worker.terminate()
    assert worker.wait(PROMPT_S) == 0


def test_nor_does_a_busy_one_with_nobody_to_hand_over_to(cluster, tmp_path):
    worker = join(cluster, tmp_path / "lone")
    job = start_long_job(cluster, 1)
    worker.terminate()
    assert worker.wait(PROMPT_S) == 0
    cluster.jobs("cancel", job)


@pytest.mark.parametrize("flags, notice_s", [(["--notice", "1"], 1), ([], DEFAULT_NOTICE_S)])
def test_one_whose_peer_hangs_takes_its_notice_at_most(cluster, tmp_path, flags, notice_s):
    worker = join(cluster, tmp_path / f"leaver-{notice_s}", *flags)
    peer = join(cluster, tmp_path / f"peer-{notice_s}")
    job = start_long_job(cluster, 2)
    peer.send_signal(signal.SIGSTOP)
    worker.terminate()
    assert worker.wait(notice_s + PROMPT_S) == 0
    peer.kill()
    cluster.jobs("cancel", job)
