"""Fixtures for tests on real processes. Files run in parallel, each on ports of its own."""
import shutil

import pytest
from local_cluster import COORDINATORS, LocalCluster, eventually
from ports import PORTS_OF_A_FILE, first_port_of
from worker_support import workers

running = []
FAILED = pytest.StashKey[bool]()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed:
        item.stash[FAILED] = True
        report.sections += [(f"the cluster in {cluster.dir}", cluster.account()) for cluster in running]


@pytest.hookimpl(trylast=True)
def pytest_runtest_teardown(item):
    """A test that fails may leave jobs running and nodes dead. So the next one gets new shared fixtures."""
    if item.stash.get(FAILED, False):
        item.session._setupstate.teardown_exact(None)


def started_clusters(request, folders):
    clusters = []

    def start(workers, *arguments, port_offset=0):
        assert port_offset + 3 * len(COORDINATORS) + workers <= PORTS_OF_A_FILE
        clusters.append(LocalCluster(folders.mktemp("cluster"), first_port_of(request.path) + port_offset))
        running.append(clusters[-1])
        clusters[-1].up("--workers", workers, *arguments)
        return clusters[-1]

    yield start
    for cluster in clusters:
        running.remove(cluster)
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
