"""What the dashboard says of coordinators that are damaged or stopped."""
import re

import pytest
from dashboard_page import Dashboard
from local_cluster import COORDINATORS, eventually, litmus_job
from test_bookmarks import WENT_BACK, back_up_all, put_all_in
from test_damage import damage_value, database
from test_operator import folder


@pytest.fixture
def cluster(start_cluster, browser):
    yield start_cluster(1)
    browser.get("about:blank")
    browser.get_log("browser")


def test_damage_on_all_disks_is_in_the_header(browser, cluster):
    job = cluster.jobs("wait", cluster.submit(0, litmus_job())[0]["job"])[0]["job"]
    for index in COORDINATORS:  # Its text, result and trace. What is only in etcd's log comes back sound.
        eventually(lambda: len(set(re.findall(rb"blob/\w{32}/", database(cluster, index).read_bytes()))) >= 3)
    cluster.down()
    damage_value(cluster, rb"blob/[0-9a-f]{32}/0000", *COORDINATORS)
    cluster.up()
    assert cluster.api(0, f"/api/v1/jobs/{job}/variant")[0] == 500
    page = Dashboard(browser, cluster).sign_in()
    page.expect("#health.weak", "3 of 3 coordinators, 1 worker, in trouble")
    page.expect("#trouble", "no coordinator in reach has a sound copy")
    page.screenshot("troubles")


def test_another_coordinators_trouble_or_absence_comes_with_advice(browser, cluster):
    page = Dashboard(browser, cluster).sign_in()
    page.expect("#health.good", "3 of 3")
    kept = folder(cluster, 1) / "etcd.given-up/1"
    kept.mkdir(parents=True)
    page.expect("#health.weak", "in trouble")
    page.expect("#trouble", "Coordinator 1 is in trouble")
    kept.rmdir()
    page.expect("#health.good", "3 of 3")
    cluster.stop(2)
    page.expect("#trouble", "Coordinator 2 on 127.0.0.1 is unreachable. An administrator should start it")


def test_the_page_exposes_disks_that_went_back_in_time(browser, start_cluster, tmp_path):
    cluster = start_cluster(0)
    back_up_all(cluster, tmp_path)
    job = cluster.submit(0, litmus_job())[0]["job"]
    page = Dashboard(browser, cluster).sign_in()
    page.go(f"job/{job}")
    page.expect("h1", "queued")
    browser.get("about:blank")
    cluster.kill(*COORDINATORS)
    put_all_in(cluster, tmp_path)
    cluster.await_ready()
    page.go("")
    page.expect("#trouble", WENT_BACK)
