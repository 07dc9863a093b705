"""Fixtures for tests on real processes. Files run in parallel, so each sets a PORT of its own."""
import shutil

import pytest
from local_cluster import LocalCluster, eventually
from worker_support import workers


def started_clusters(request, folders):
    clusters = []

    def start(workers, *arguments, port_offset=0):
        clusters.append(LocalCluster(folders.mktemp("cluster"), request.module.PORT + port_offset))
        clusters[-1].up("--workers", workers, *arguments)
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.down()
        # Each etcd sets 128 MB aside. The logs stay, for a look after a failure.
        for folder in [*cluster.dir.glob("*/etcd*/**/member"), *cluster.dir.glob("worker-*")]:
            shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture
def start_cluster(request, tmp_path_factory):
    """start_cluster(workers, *flags of up) gives a LocalCluster that lasts for one test."""
    yield from started_clusters(request, tmp_path_factory)


@pytest.fixture(scope="module")
def start_shared_cluster(request, tmp_path_factory):
    """The same, for a fixture that all the tests of a file share."""
    yield from started_clusters(request, tmp_path_factory)


@pytest.fixture(scope="module")
def three_workers(start_shared_cluster):
    return start_shared_cluster(3, "--worker-memory", "1G")


@pytest.fixture
def cluster(three_workers):
    """Unless a file has its own: three idle workers, started again if the last test killed them."""
    three_workers.up("--workers", 3, "--worker-memory", "1G")
    eventually(lambda: [worker["state"] for worker in workers(three_workers).values()].count("idle") == 3)
    return three_workers
