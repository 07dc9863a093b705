"""A process that has worker.key, but that the scheduler did not name for a group."""
import re
import threading
from pathlib import Path

from local_cluster import RINGCHECK, ROOT, eventually, of_fixed_length
from worker_support import start_worker, workers

STRANGER = Path(RINGCHECK).resolve().parent / "stranger"


def test_it_cannot_speak_for_a_member(start_cluster, tmp_path):
    pair = start_cluster(1, "--worker-memory", "1G")
    member = start_worker(pair, RINGCHECK, "--dir", tmp_path, "--name", "member", "--memory", "1G")
    said = []
    threading.Thread(target=said.extend, args=(member.stderr,), daemon=True).start()
    eventually(lambda: len(workers(pair)) == 2)
    ring = of_fixed_length(ROOT / "examples/credit-ring.ring", tmp_path)
    [job] = pair.jobs("submit", ring, "-DMESSAGES=100000000", "--workers", 2)

    def progress():
        return pair.call(0, f"/jobs/{job['job']}/progress")

    eventually(lambda: progress()["depth"] is None and progress()["states"] > 200_000)
    search = pair.call(0, f"/jobs/{job['job']}")["search"]
    token = re.findall(r"with token (\d+)", "".join(said))[-1]
    address = workers(pair)["member"]["address"]
    pair.spawn([STRANGER, pair.file, address, job["job"], search, token])
    eventually(lambda: "passes for one of its members" in "".join(said))
    states = progress()["states"]
    eventually(lambda: progress()["states"] > states + 200_000)
    assert progress()["depth"] is None and progress()["recoveries"] == 0
