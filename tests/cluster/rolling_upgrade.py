"""Upgrades an older cluster node by node while users submit, and checks all that they were told.

It needs the last release's binary in RINGCHECK_OLD, so `scripts/test-upgrade` runs it.
"""
import datetime
import functools
import itertools
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from first_release import unpack_sources
from later_releases import COMMITS, write_manifest
from local_cluster import COORDINATORS, RINGCHECK, LocalCluster, eventually
from old_store import standings
from worker_support import await_line, start_worker, workers

OLD = os.environ["RINGCHECK_OLD"]
PORT = 29500
FABRIC = 8
WORKERS = 3
JOBS_A_STAGE = 30
PLANS = ("all at once", "scheduler first", "scheduler last", "workers first", "crashes")
VARIANTS = [
    ("silent-sends.ring",), ("examples/lanes.ring",), ("examples/standby-replay.ring",),
    ("examples/fetch-add-tail.ring", "-DBUG=BLIND_RETRY"), ("examples/pull-credits.ring", "-DBUG=READ_ONCE"),
    ("examples/shared-inbox.ring",), ("examples/lanes.ring", "-DLANES=4", "-DSTATES=40")]


class Users:
    """Two submit with each version's command. All that they are told is kept."""

    def __init__(self, cluster, sources):
        self.cluster, self.sources = cluster, sources
        self.numbers = itertools.count()
        self.over = threading.Event()
        self.acknowledged = []  # The variant and the job.
        self.answers = {}  # The first that was seen of each finished job.
        self.traces = {}
        self.variants = {}
        self.nights = {}  # The rows that the old command gave for each.
        self.tokens = []  # Each with the status that it should get.

    def submit(self, program):
        client = LocalCluster(self.cluster.dir, PORT)
        client.program = program
        while not self.over.wait(0.1):
            number = next(self.numbers)
            file, *defines = variant = VARIANTS[number % len(VARIANTS)]
            options = [["--no-reuse"], [], ["--assumptions"]][number % 3]
            command = ["submit", self.sources / file, *defines, *options, "--key", number, "--json"]
            printed = eventually(lambda: client.run(*command).stdout, 120)
            self.acknowledged.append((variant, json.loads(printed)))

    def run_nights(self):
        """With the old command, since clients are upgraded last. Each night also revokes a token."""
        client = LocalCluster(self.cluster.dir, PORT)
        client.program = OLD

        def insist(*command):
            eventually(lambda: client.run(*command).returncode == 0, 120)

        for day in itertools.count():
            if self.over.wait(1):
                return
            night = str(datetime.date(2020, 1, 1) + datetime.timedelta(day))
            insist("nightly", write_manifest(self.sources, day), "--night", night)
            self.nights[night] = None
            kept, revoked = (client.run("token", f"{user}-{day}").stdout.strip() for user in ("ada", "bob"))
            insist("token", f"bob-{day}", "--revoke")
            self.tokens += [(kept, 200), (revoked, 401)]
            for night in [night for night, rows in self.nights.items() if not rows][:3]:
                if (done := client.run("report", "night", "--night", night, "--json")).returncode == 1:
                    rows = list(map(json.loads, done.stdout.splitlines()))
                    self.nights[night] = all(row["standing"] != "undecided" for row in rows) and rows

    def watch(self):
        for index in itertools.cycle(COORDINATORS):
            if self.over.wait(0.2):
                return
            status, page = self.cluster.api(index, "/api/v1/jobs?state=finished&limit=1000")
            for job in page["jobs"] if status == 200 else []:
                self.answers.setdefault(job["job"], job)
                if job["job"] not in self.variants:
                    fetched, variant = self.cluster.api(index, f"/api/v1/jobs/{job['job']}/variant")
                    self.variants.update({job["job"]: variant} if fetched == 200 else {})
                if job["has_trace"] and job["job"] not in self.traces:
                    fetched, trace = self.cluster.api(index, f"/api/v1/jobs/{job['job']}/trace")
                    self.traces.update({job["job"]: trace} if fetched == 200 else {})

    def await_jobs(self):
        goal = len(self.acknowledged) + JOBS_A_STAGE
        eventually(lambda: len(self.acknowledged) >= goal, 120)


def restart_worker(cluster, number):
    listing = json.loads(cluster.file.read_text())
    node = listing["nodes"][len(COORDINATORS) + number]
    cluster.kill(node["name"])
    command = [RINGCHECK, "worker", "--cluster", cluster.file, "--dir", node["dir"], "--name", node["name"],
               "--port", str(PORT + 9 + number), "--memory", "1G"]
    with open(cluster.dir / "logs" / f"{node['name']}.log", "a") as log:
        cluster.spawn(command, stdout=log, stderr=log)
    node["pid"] = cluster.children[-1].pid
    cluster.write_listing(listing)


def upgrade(cluster, users, plan):
    leader = cluster.await_ready()
    if plan == "all at once":
        users.await_jobs()
        users.await_jobs()
        cluster.down()
        cluster.up("--workers", WORKERS, "--worker-memory", "1G")
        return users.await_jobs()
    coordinators = sorted(COORDINATORS, key=lambda index: (index == leader) != (plan == "scheduler first"))
    early = {"workers first": WORKERS, "crashes": 1}.get(plan, 0)
    for number in range(early):
        users.await_jobs()
        restart_worker(cluster, number)
    for index in coordinators:
        users.await_jobs()
        (cluster.kill if plan == "crashes" else cluster.stop)(index)
        users.await_jobs()
        cluster.start_coordinator(index)
        cluster.await_ready()
    for number in range(early, WORKERS):
        users.await_jobs()
        restart_worker(cluster, number)
    users.await_jobs()


def answer(result):
    violation = result["violation"] or {}
    return [result[key] for key in ("verdict", "states", "depth", "digest")], violation.get("kind")


def check_jobs(cluster, users):
    @functools.cache
    def expected(fabric, file, *defines):
        command = [RINGCHECK if fabric == FABRIC else OLD, "check", users.sources / file, *defines, "--json"]
        done = subprocess.run(command, capture_output=True)
        lacks_setting = done.returncode == 2 and b"fabric." in done.stderr
        return None if lacks_setting else answer(json.loads(done.stdout))

    def check(job, variant):
        assert answer(job) == expected(job["fabric_version"], *variant), job["job"]
        assert (job["fabric_version"] == FABRIC) == (job["build"] == cluster.call(0, "/cluster")["build"])
        if job["verdict"] == "violation":
            assert cluster.run("trace", job["job"], "--trace-out", cluster.dir / "trace").returncode == 0
            replayed, = cluster.jobs("replay", cluster.dir / "trace")
            assert replayed["fabric_version"] == job["fabric_version"]

    ids = [job["job"] for _, job in users.acknowledged]
    jobs = cluster.jobs("wait", *ids)
    listed = cluster.jobs("status", "--all")
    assert len(set(ids)) == len(ids) == sum(not job["weakens"] and not job["tags"] for job in listed)
    for (variant, acknowledged), job in zip(users.acknowledged, jobs, strict=True):
        assert job["key"] == acknowledged["key"]
        check(job, variant)
        for item in filter(lambda item: item["job"], job.get("weakenings", [])):
            weakened = cluster.call(0, f"/jobs/{item['job']}")
            changes = filter(None, (item, item.get("instead")))
            weaker = (*variant, *(f"-Dfabric.{change['setting']}={change['value']}" for change in changes))
            if weakened["fabric_version"] == FABRIC or expected(weakened["fabric_version"], *weaker):
                check(weakened, weaker)
            else:  # The old release lacks the setting.
                assert weakened["verdict"] == "incomplete"
    for job_id, first in users.answers.items():
        assert all(cluster.call(index, f"/jobs/{job_id}").items() >= first.items() for index in COORDINATORS)
    assert users.traces
    for (job_id, trace), index in itertools.product(users.traces.items(), COORDINATORS):
        assert cluster.call(index, f"/jobs/{job_id}/trace") == trace
    for (job_id, variant), index in itertools.product(users.variants.items(), COORDINATORS):
        assert cluster.call(index, f"/jobs/{job_id}/variant") == variant
    fabrics = [job["fabric_version"] for job in jobs]
    old = subprocess.run([OLD, "check", users.sources / "examples/lanes.ring", "--json"], capture_output=True)
    assert set(fabrics) == {json.loads(old.stdout)["fabric_version"], FABRIC}
    print(f"{len(jobs)} jobs checked: {fabrics.count(FABRIC)} of them on fabric {FABRIC}")


def check_nights_and_tokens(cluster, users):
    eventually(lambda: cluster.call(0, "/jobs?state=unfinished")["total"] == 0)
    assert any(users.nights.values())
    for night, then in users.nights.items():
        rows = cluster.jobs("report", "night", "--night", night)
        assert sorted(row["standing"] for row in rows) == ["as_expected", "unexpected"], night
        assert not then or standings(rows) == standings(then), night
    for (token, status), index in itertools.product(users.tokens, COORDINATORS):
        assert cluster.api(index, "/api/v1/jobs?limit=1", token=token)[0] == status
    print(f"{len(users.answers)} results, {len(users.traces)} traces, {len(users.nights)} nights "
          f"and {len(users.tokens)} tokens compared")


def start_doubted_worker(cluster, program):
    return start_worker(cluster, program, "--dir", cluster.dir / "doubted", "--name", "doubted", "--memory",
                        "256M")


def revoke_a_worker(cluster):
    """It is down by then, so only the store can keep it out. Gives the list of revoked workers."""
    worker = start_doubted_worker(cluster, OLD)
    eventually(lambda: "doubted" in workers(cluster))
    worker.kill()
    worker.wait()
    assert cluster.run("revoke", "doubted").returncode == 0
    return eventually(lambda: cluster.call(0, "/workers")["revoked"])


def check_revoked_worker(cluster, revoked):
    assert all(cluster.call(index, "/workers")["revoked"] == revoked for index in COORDINATORS)
    worker = start_doubted_worker(cluster, RINGCHECK)
    await_line(worker, "it is revoked")
    worker.kill()


@pytest.mark.parametrize("plan", PLANS)
def test_rolling_upgrade(tmp_path_factory, plan):
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), PORT)
    users = Users(cluster, tmp_path_factory.mktemp("sources"))
    unpack_sources(users.sources, COMMITS["0.4.0"])
    cluster.program = OLD
    cluster.up("--workers", WORKERS, "--worker-memory", "1G")
    try:
        revoked = revoke_a_worker(cluster)
        cluster.program = RINGCHECK
        with ThreadPoolExecutor() as pool:
            tasks = [pool.submit(users.submit, program) for program in [OLD, RINGCHECK] * 2]
            tasks += [pool.submit(users.watch), pool.submit(users.run_nights)]
            try:
                upgrade(cluster, users, plan)
            finally:
                users.over.set()
        for task in tasks:
            task.result()
        check_jobs(cluster, users)
        check_nights_and_tokens(cluster, users)
        check_revoked_worker(cluster, revoked)
    finally:
        cluster.down()
