"""Workers that are taken away."""
import os
import re
import signal
import threading

from local_cluster import RINGCHECK, ROOT, eventually, is_alive
from worker_support import finish, start_job, start_worker, workers


def test_a_lone_worker_hands_over_its_job_on_sigterm_and_is_forgotten_once_replaced(cluster, tmp_path):
    job, [name] = start_job(cluster, 1)
    assert b"\nringcheck_workers_wanted 1\n" in cluster.exchange(0, "/metrics")[1]
    cluster.signal(name, signal.SIGTERM)
    assert finish(cluster, job)["recoveries"] == 0
    eventually(lambda: not is_alive(cluster.nodes()[name]["pid"]))
    newcomer = start_worker(cluster, RINGCHECK, "--dir", tmp_path, "--name", "new", "--memory", "1G",
                            "--disk", "1000T", "--domain", "rack-2")
    eventually(lambda: "new" in (listed := workers(cluster)) and name not in listed)
    newcomer.terminate()
    assert newcomer.wait(10) == 0


def test_a_worker_that_cannot_hand_over_stops_when_its_notice_is_up(start_cluster, tmp_path):
    pair = start_cluster(1, "--worker-memory", "1G", port_offset=40)
    worker = start_worker(pair, RINGCHECK, "--dir", tmp_path, "--memory", "1G", "--notice", "1")
    start_job(pair, 2)
    other = pair.nodes()["worker-0"]["pid"]
    os.kill(other, signal.SIGSTOP)
    worker.terminate()
    assert worker.wait(7) == 0  # The scheduler would give up on the other after 8 s at the soonest.


def test_a_stopping_worker_tells_the_next_scheduler(start_cluster):
    pair = start_cluster(2, "--worker-memory", "1G", port_offset=80)
    [job] = pair.jobs("submit", ROOT / "examples/credit-ring.ring", "-DMESSAGES=100000000", "--workers", 1,
                      "--exhaustive", "--max-depth", 10**9, "-Dfabric.stores=4", "-Dfabric.unplaced=4")
    eventually(lambda: (pair.call(0, f"/jobs/{job['job']}")["seconds"] or 0) > 2)
    [name] = [name for name, worker in workers(pair).items() if worker["jobs"]]
    leader = pair.await_ready()
    pair.signal(f"coordinator-{leader}", signal.SIGSTOP)
    pair.signal(name, signal.SIGTERM)
    pair.kill(f"coordinator-{leader}")
    eventually(lambda: not is_alive(pair.nodes()[name]["pid"]))
    moved = pair.call((leader + 1) % 3, f"/jobs/{job['job']}")
    listed = pair.call((leader + 1) % 3, "/workers")["workers"]
    assert moved["recoveries"] == 0 and any(each["jobs"] for each in listed if each["name"] != name)


def collect_lines(stream, lines):
    for line in stream:
        lines.append(line)


def test_a_search_goes_on_from_its_checkpoint_when_a_whole_domain_is_lost(start_cluster, tmp_path):
    racks = start_cluster(0, port_offset=60)
    survivor, *rack = [start_worker(racks, RINGCHECK, "--dir", tmp_path / str(number), "--memory", "1G",
                                    "--lifetime", "1", "--domain", domain)
                       for number, domain in enumerate("abbbb")]
    eventually(lambda: len(workers(racks)) == 5)
    said = []
    for worker in survivor, *rack:
        threading.Thread(target=collect_lines, args=(worker.stderr, said), daemon=True).start()
    job, _ = start_job(racks, 5)
    eventually(lambda: "has a checkpoint" in "".join(said))
    for worker in rack:
        worker.kill()
    finish(racks, job)
    starts = re.findall(r"on 1 member.* from level (\d+) ", "".join(said))
    assert starts and "0" not in starts


def test_a_domain_is_printable(cluster, tmp_path):
    done = cluster.run("worker", "--dir", tmp_path, "--domain", "a\nb")
    assert done.returncode == 2 and "--domain" in done.stderr
