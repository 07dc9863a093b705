"""No job holds up another or outlasts its cancel, whatever it does, and every node stops when told to."""
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness.processes import children
from local_cluster import RINGCHECK, ROOT, eventually, is_alive, lanes

LANES = ROOT / "examples" / "lanes.ring"
SLOW_STEP = ROOT / "tests" / "cli" / "slow-step.ring"
# Far less than any of these jobs would take, and far more than a loaded machine needs.
SOON_S = 20


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(1, "--worker-memory", "1G")


def long_program(folder):
    """Within the limits of the language, but its analysis takes gigabytes."""
    path = folder / "long.ring"
    path.write_text("fabric { } host h { mem x: 0..3; } process writer on h { x = 1; } "
                    "process reader on h { %s }" % ("assert(x != 3);" * 10_000))
    return path


def slow_to_compile(folder):
    """Within the limits of the language, but its search is large, and LLVM takes minutes over it."""
    path = folder / "slow.ring"
    path.write_text("""fabric { } host h { mem w[64]: 0..3; mem ix[64]: 0..64; mem count[3]: mod 1000; }
        process p on h { w[0] = 1; ix[1] = 1; }
        service counter[i in 3] on h { loop { count[i] += 1; } }
        invariant h.count[0] + h.count[1] + h.count[2] != h.w[0] + 3000;
        invariant forall (k in 0..3) forall (i in 0..63) forall (j in 0..63)
          h.w[h.ix[i]] < 2 + k % 2 || h.w[h.ix[i]] != h.w[h.ix[j]];""")
    return path


def resident_mib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20


def scratch_files(pid):
    return [link for link in Path(f"/proc/{pid}/fd").iterdir() if "deleted" in str(link.resolve())]


def is_clean(cluster):
    node = cluster.nodes()["worker-0"]
    folder = Path(node["dir"])
    own_files = {folder / f"ringcheck-{name}" for name in ("bookmark", "worker-secret", "worker-host")}
    try:
        return (not children(node["pid"]) and resident_mib(node["pid"]) < 200
                and set(filter(Path.is_file, folder.rglob("*"))) <= own_files
                and not any(link.stat().st_blocks for link in scratch_files(node["pid"])))
    except FileNotFoundError:  # A thread or a file went while it was looked at.
        return False


@pytest.mark.parametrize("kind", ["slow-step", "wide-choice", "slow-compile", "large"])
def test_a_job_delays_no_other_and_leaves_nothing_once_cancelled(cluster, tmp_path, kind):
    variant = {"slow-step": [SLOW_STEP], "wide-choice": [SLOW_STEP.with_name("wide-choice.ring")],
               "slow-compile": [slow_to_compile(tmp_path)],
               "large": [*lanes(12, 6)]}[kind]
    jobs = [cluster.jobs("submit", *variant, "--no-reuse")[0]["job"] for _ in range(2)]
    eventually(lambda: (cluster.call(0, f"/jobs/{jobs[1]}")["seconds"] or 0) > 3)
    [small] = cluster.jobs("submit", LANES, "--no-reuse", "--wait", timeout_s=SOON_S)
    assert small["verdict"] == "safe"
    assert cluster.run("cancel", *jobs).returncode == 0
    eventually(lambda: is_clean(cluster), SOON_S)
    for job in cluster.jobs("wait", *jobs):
        assert job["verdict"] == "incomplete"
        assert (job["collision_probability"] > 0) == (job["states"] > 1)


def test_a_variant_that_takes_too_much_memory_to_compile_is_incomplete(cluster, tmp_path):
    path = long_program(tmp_path)
    pid = cluster.nodes()["worker-0"]["pid"]
    for command in (["submit", path, "--wait"], ["check", path, "--memory", "1G"]):
        [job] = cluster.jobs(*command)
        assert job["verdict"] == "incomplete"
        assert "compiling the variant needs more than" in job["reason"]
    assert is_alive(pid)


def test_replays_that_fit_only_one_at_a_time_take_turns(start_cluster, tmp_path):
    small = start_cluster(1, "--worker-memory", "300M", port_offset=20)
    (tmp_path / "hang.ring").write_text("""param N = 1; fabric { }
        host h { mem ticks: mod 300000; mem go: bool; }
        service clock on h { loop { ticks += 1; } } process p on h { await (go); }""")
    jobs = small.jobs("submit", tmp_path / "hang.ring", "-DN=1,2", "--wait", timeout_s=600)
    assert [(job["verdict"], job["reason"]) for job in jobs] == [("violation", None)] * 2


def test_a_child_that_is_still_starting_dies_with_its_parent(tmp_path):
    with subprocess.Popen([RINGCHECK, "check", slow_to_compile(tmp_path)]) as parent:
        while not (offspring := children(parent.pid)):
            assert parent.poll() is None
        parent.kill()
    try:
        eventually(lambda: not is_alive(int(offspring[0])), SOON_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(offspring[0]), signal.SIGKILL)


def test_a_short_job_passes_a_long_one_which_never_stops(cluster):
    [long] = cluster.jobs("submit", *lanes(5, 36), "--no-reuse")
    eventually(lambda: (cluster.call(0, f"/jobs/{long['job']}")["states"] or 0) > 4e6)
    [short] = cluster.jobs("submit", *lanes(5, 25), "--no-reuse", "--wait")
    assert (short["verdict"], short["states"]) == ("safe", 25 ** 5)
    assert cluster.call(0, f"/jobs/{long['job']}")["verdict"] is None
    [long] = cluster.jobs("wait", long["job"])
    assert (long["verdict"], long["states"], long["recoveries"]) == ("safe", 36 ** 5, 0)
    log = (cluster.dir / "logs" / "worker-0.log").read_text()
    epochs = [line for line in log.splitlines() if f"job {long['job']} begins" in line]
    assert len(epochs) == 1


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_nodes_stop_on_a_signal_in_the_middle_of_a_step(cluster, tmp_path, number):
    cluster.up()
    slow = [SLOW_STEP, slow_to_compile(tmp_path)]
    jobs = [job["job"] for path in slow for job in cluster.jobs("submit", path, "--no-reuse")]
    time.sleep(1)
    pids = [node["pid"] for node in cluster.nodes().values()]
    offspring = [child for pid in pids for child in children(pid)]
    for pid in pids:
        os.kill(pid, number)
    eventually(lambda: not any(map(is_alive, pids + offspring)), SOON_S)
    cluster.up()
    assert cluster.run("cancel", *jobs).returncode == 0
