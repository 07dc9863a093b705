"""A coordinator is replaced. The old one has no say when its machine boots again."""
import json
import re
import shutil

import pytest
from local_cluster import COORDINATORS, RINGCHECK, LocalCluster, eventually, litmus_job
from ports import first_port_of
from test_gate import assert_everyone_has, save_job
from test_operator import folder
from zones import EARLY_ZONE, LATE_ZONE

PORT = first_port_of(__file__)


@pytest.mark.parametrize("zones", [(EARLY_ZONE, LATE_ZONE), (LATE_ZONE, EARLY_ZONE)])
def test_a_new_one_in_another_time_zone_counts_nights_as_the_others_do(start_cluster, monkeypatch, zones):
    monkeypatch.setenv("TZ", zones[0])
    cluster = start_cluster(0)
    cluster.stop(0)
    monkeypatch.setenv("TZ", zones[1])
    cluster.start_coordinator(0)
    cluster.await_ready()
    before, odd, after = (cluster.submit(index, litmus_job())[0]["night"] for index in (1, 0, 2))
    assert odd in (before, after)

    # Now it hears of only two zones.
    for index in 2, 0:
        cluster.stop(index)
    cluster.start_coordinator(0)
    cluster.await_ready(0, 1)
    before, odd, after = (cluster.submit(index, litmus_job())[0]["night"] for index in (1, 0, 1))
    assert odd in (before, after)


@pytest.mark.parametrize("index", COORDINATORS)
def test_the_old_one_stays_out_and_says_why(start_cluster, index):
    cluster = start_cluster(0)
    first = save_job(cluster, *COORDINATORS)
    old = LocalCluster(cluster.dir, PORT)
    old.file = cluster.dir / "old.json"
    shutil.copy(cluster.file, old.file)
    cluster.kill(index)
    old_folder = folder(cluster, index).rename(cluster.dir / "old")
    listing = json.loads(cluster.file.read_text())
    listing["coordinators"][index].update(api_port=PORT + 10, worker_port=PORT + 11, peer_port=PORT + 12)
    cluster.write_listing(listing)
    cluster.start_coordinator(index)
    cluster.await_ready()

    etcd_log = (old_folder / "etcd.log").read_bytes()
    flags = ["--cluster", old.file, "--dir", old_folder, "--index", str(index)]
    cluster.spawn([RINGCHECK, "coordinator", *flags])
    eventually(lambda: "if this machine was replaced" in str(old.api(index, "/api/v1/jobs")[1]), 20)
    second = save_job(cluster, *COORDINATORS)
    for job in first, second:
        assert_everyone_has(cluster, job)
    assert (old_folder / "etcd.log").read_bytes() == etcd_log

    # A sound coordinator can be refused so for a moment, so that must hide no other trouble.
    cluster.kill((index + 1) % 3)
    both = "is unreachable, and .* if this machine was replaced"
    eventually(lambda: re.search(both, str(old.api(index, "/api/v1/jobs")[1])), 20)
