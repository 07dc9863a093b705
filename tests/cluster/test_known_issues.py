"""Open bugs that only a cluster shows. Each test waits for the right answer or for the known wrong one."""
import json
import shutil
import subprocess

from known_bugs import expect, known_bug
from local_cluster import COORDINATORS, RINGCHECK, eventually, litmus_job
from test_damage import damage_value, database
from test_gate import save_job
from test_nights import VARIANT
from test_operator import back_up, change_mark, erase_notes, folder, put_in, serves_unless, start

PORT = 25400


@known_bug("store-new-move-during-upgrade")
def test_three_folders_can_be_moved_when_two_have_been_upgraded(start_cluster, tmp_path):
    """The folders are made what a rolling upgrade from 0.3.0 leaves before its last step."""
    cluster = start_cluster(0)
    save_job(cluster, *COORDINATORS)
    cluster.down()
    for index in 0, 1:
        change_mark(folder(cluster, index),
                    lambda mark: mark | {"standing": mark["standing"] | {"all_noted": False}})
    erase_notes(folder(cluster, 2))
    shutil.rmtree(folder(cluster, 2) / "etcd" / "tally")
    for index in COORDINATORS:
        back_up(cluster, index, tmp_path / "moved")
        put_in(cluster, index, tmp_path / "moved")
    start(cluster, *COORDINATORS)
    expect(serves_unless(cluster, 0, "ringcheck restore"), right=True, known=False)


@known_bug("store-new-entry-lost-on-all-disks")
def test_an_entry_that_no_disk_has_costs_only_its_own_job(start_cluster):
    cluster = start_cluster(0)
    for _ in range(4):
        save_job(cluster, *COORDINATORS)
    for index in COORDINATORS:  # An entry that is only in etcd's log would come back sound.
        eventually(lambda: b"log/%012d" % 4 in database(cluster, index).read_bytes())
    cluster.down()
    damage_value(cluster, b"log/%012d" % 3, *COORDINATORS)
    start(cluster, *COORDINATORS)
    expect(serves_unless(cluster, 0, "log/%012d is damaged" % 3), right=True, known=False)


@known_bug("cluster-18-shared-worker-key")
def test_one_worker_can_be_revoked(start_cluster):
    """It is the only worker, so a verdict can only be its own."""
    cluster = start_cluster(1)
    cluster.call(0, "/revoke", {"user": "worker-0"})
    (job,) = cluster.submit(0, litmus_job())
    answer = cluster.call(0, "/wait", {"jobs": [job["job"]], "timeout_s": 60, "finished_only": True})
    expect([job["verdict"] for job in answer["jobs"]], right=[], known=["violation"])


@known_bug("reports-new-namesakes-that-claim-one-name")
def test_a_manifest_that_states_anothers_name_hides_no_violation(start_cluster, tmp_path):
    cluster = start_cluster(1)
    for project, bug in ("broken", 1), ("sound", 0):
        (tmp_path / project).mkdir()
        (tmp_path / project / "a.ring").write_text(VARIANT.replace("BUG = 0", f"BUG = {bug}"))
        manifest = tmp_path / project / "night.json"
        manifest.write_text(json.dumps({"name": "rings", "jobs": [{"file": "a.ring"}]}))
        assert cluster.run("nightly", manifest, "--night=2001-02-03", "--wait").returncode == bug
    expect(cluster.run("report").returncode, right=1, known=0)


@known_bug("jobs-new-restart-on-full-disk-ends-jobs")
def test_a_worker_uses_memory_that_another_program_held_when_it_started(start_cluster, tmp_path):
    cluster = start_cluster(0)
    meminfo = tmp_path / "meminfo"
    meminfo.write_text("MemTotal: 2000000 kB\nMemAvailable: 200000 kB\n")
    cluster.children.append(subprocess.Popen([
        "unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"',
        meminfo, RINGCHECK, "worker", "--cluster", cluster.file, "--port=0", "--disk=20M",
        "--dir", cluster.dir / "worker-small"]))
    cluster.await_ready()
    eventually(lambda: cluster.call(0, "/workers")["workers"])
    meminfo.write_text("MemTotal: 2000000 kB\nMemAvailable: 1900000 kB\n")
    (tmp_path / "a.ring").write_text("""fabric { cpu = sc; } host h { mem x: 0..16000000; }
        process p on h { x = any(0, 16000000); } invariant h.x < 20000000;""")
    [job] = cluster.jobs("submit", tmp_path / "a.ring", "--exhaustive", "--wait")
    expect((job["verdict"], "does not fit in the memory" in str(job["reason"])),
           right=("safe", False), known=("incomplete", True))
