"""Open bugs that it takes a cluster to show."""
import json
from pathlib import Path

from known_bugs import expect, known_bug
from local_cluster import COORDINATORS, RINGCHECK, eventually
from test_bookmarks import WENT_BACK, back_up_all, put_all_in, start_worker
from test_gate import save_job
from test_lost_revocations import revoke_and_found_under_a_new_key
from test_operator import serves_unless, start
from worker_support import workers


@known_bug("050-43-new-hosts-orphan-bookmarks")
def test_a_command_is_a_witness_though_its_cluster_file_has_both_moved_and_changed(start_cluster, tmp_path):
    cluster = start_cluster(0)
    back_up_all(cluster, tmp_path)
    assert cluster.run("token", "ada", "--revoke").returncode == 0
    cluster.kill(*COORDINATORS)
    put_all_in(cluster, tmp_path)
    cluster.await_ready()
    listing = json.loads(cluster.file.read_text())
    listing["coordinators"][0]["peer_port"] += 50
    moved = tmp_path / "cluster.json"
    moved.write_text(json.dumps(listing))
    done = cluster.run("status", "--cluster", moved, token=cluster.admin_token())
    eventually(lambda: WENT_BACK in cluster.run("status").stderr)
    expect(WENT_BACK in done.stderr, right=True, known=False)


@known_bug("050-45-new-key-discards-revocations")
def test_a_revoked_name_outlasts_a_founding_under_a_new_key(start_cluster):
    cluster = start_cluster(1)
    revoke_and_found_under_a_new_key(cluster)
    assert cluster.run("status").returncode == 0  # The administrator shows the list of revoked workers.
    expect(cluster.call(0, "/workers")["revoked"]["names"], right=["worker-0"], known=[])


@known_bug("050-new-old-workers-cannot-vouch")
def test_a_worker_of_another_build_vouches_for_a_coordinator(start_cluster, tmp_path):
    cluster = start_cluster(0)
    other = tmp_path / "other-build"
    build = cluster.call(0, "/cluster")["build"][-16:].encode()
    other.write_bytes(Path(RINGCHECK).read_bytes().replace(build, b"f" * 16))
    other.chmod(0o755)
    start_worker(cluster, other)
    other.unlink()
    eventually(lambda: workers(cluster))
    cluster.kill(0)
    save_job(cluster, 1, 2)
    cluster.kill(1)
    start(cluster, 1)
    expect(serves_unless(cluster, 1, "ringcheck rejoin"), right=True, known=False)
