"""Workers that are short of memory or disk."""
import resource
from pathlib import Path

from local_cluster import RINGCHECK, ROOT, eventually, lanes
from worker_support import start_worker, workers


def peak_bytes(pid):
    return 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0])


def test_a_job_too_big_for_the_workers_is_incomplete(start_cluster, tmp_path):
    small = start_cluster(0, port_offset=20)
    pair = [start_worker(small, RINGCHECK, "--dir", tmp_path / name, "--memory", "256M", "--disk", "20M")
            for name in "ab"]
    eventually(lambda: len(workers(small)) == 2)
    [job] = small.jobs("submit", ROOT / "tests/cli/wide-choice.ring", "--wait")
    assert job["verdict"] == "incomplete"
    assert "does not fit in the memory" in job["reason"] and "of the 2 registered" in job["reason"]
    assert all(peak_bytes(worker.pid) <= 256 << 20 for worker in pair)


def test_a_disk_that_refuses_overflow_for_a_while_ends_no_job(start_cluster, tmp_path):
    """The limit on the size of a file stands in for a disk that something else has filled."""
    small = start_cluster(0, port_offset=20)
    worker = start_worker(small, RINGCHECK, "--dir", tmp_path, "--memory", "256M")
    resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (4 << 20, resource.RLIM_INFINITY))
    [job] = small.jobs("submit", *lanes(10, 6))

    def tries():
        return sum(log.read_text().count("is out of room") for log in small.dir.glob("logs/coordinator-*"))

    eventually(lambda: tries() >= 3 or small.call(0, f"/jobs/{job['job']}")["verdict"], 300)
    resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    [result] = small.jobs("wait", job["job"])
    assert (result["verdict"], result["states"]) == ("safe", 6 ** 10), result["reason"]
    assert tries() >= 3


def test_a_worker_uses_memory_that_another_program_held_when_it_started(start_cluster, tmp_path):
    cluster = start_cluster(0, port_offset=20)
    meminfo = tmp_path / "meminfo"
    meminfo.write_text("MemTotal: 2000000 kB\nMemAvailable: 200000 kB\n")
    cluster.spawn([
        "unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"',
        meminfo, RINGCHECK, "worker", "--cluster", cluster.file, "--port=0", "--disk=20M",
        "--dir", cluster.dir / "worker-small"])
    eventually(lambda: workers(cluster))
    meminfo.write_text("MemTotal: 2000000 kB\nMemAvailable: 1900000 kB\n")
    (tmp_path / "a.ring").write_text("""fabric { cpu = sc; } host h { mem x: 0..16000000; }
        process p on h { x = any(0, 16000000); } invariant h.x < 20000000;""")
    [job] = cluster.jobs("submit", tmp_path / "a.ring", "--exhaustive", "--wait")
    assert job["verdict"] == "safe", job["reason"]
