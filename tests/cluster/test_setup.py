"""`credentials`, `up` and `down` on folders that are already in use."""
import contextlib
import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from local_cluster import RINGCHECK, LocalCluster, eventually, is_alive
from ports import first_port_of

PORT = first_port_of(__file__)


def make(folder, *arguments):
    """The coordinators in the file, after `credentials` has run."""
    cluster = LocalCluster(folder, PORT)
    done = cluster.run("credentials", "--dir", folder, *arguments)
    assert done.returncode == 0, done.stderr
    return [tuple(one[key] for key in ("host", "api_port", "worker_port", "peer_port"))
            for one in json.loads(cluster.file.read_text())["coordinators"]]


def test_coordinators_keep_their_ports_unless_others_are_given(tmp_path):
    make(tmp_path, "--coordinators", "a,b:9000,c", "--port", 8000)
    listing = json.loads((tmp_path / "cluster.json").read_text())
    listing["coordinators"][0]["peer_port"] = 8100
    (tmp_path / "cluster.json").write_text(json.dumps(listing))
    assert make(tmp_path, "--coordinators", "a,b,new") == [
        ("a", 8000, 8001, 8100), ("b", 9000, 9001, 9002), ("new", 8000, 8001, 8002)]
    moved = make(tmp_path, "--coordinators", "a,b,c:6000", "--port", 7000)
    assert [one[1] for one in moved] == [7000, 7000, 6000]


def test_credentials_names_the_keys_that_it_makes_anew(tmp_path):
    make(tmp_path, "--coordinators", "a,b,c")
    (tmp_path / "credentials" / "worker.key").unlink()
    for news in "worker.key are new", "the keys are kept":
        assert news in LocalCluster(tmp_path, PORT).run("credentials", "--dir", tmp_path).stdout


@pytest.mark.parametrize("hosts", ["[fd00::1],[fd00::2],[fd00::3]", "[fd00::1] [fd00::2]:7400 [fd00::3]",
                                   "fd00::1,fd00::2,fd00::3"])
def test_ipv6_addresses_need_no_port(tmp_path, hosts):
    listed = make(tmp_path, "--coordinators", *hosts.split())
    assert listed == [(f"fd00::{i}", 7400, 7401, 7402) for i in (1, 2, 3)]


def test_a_copy_of_a_running_clusters_folder_has_no_nodes(start_cluster, tmp_path):
    cluster = start_cluster(1, "--worker-memory", "256M")
    copy = tmp_path / "copy"
    shutil.copytree(cluster.dir, copy, ignore=shutil.ignore_patterns("coordinator-?"))
    assert "Stopped 0 of 4" in cluster.run("down", "--dir", copy).stdout
    done = cluster.run("up", "--dir", copy)
    assert done.returncode == 2 and f"Port {PORT} of coordinator-0 is in use" in done.stderr
    assert all(is_alive(node["pid"]) for node in cluster.nodes().values())


def test_nodes_whose_folder_was_moved_can_be_stopped(start_cluster, tmp_path):
    cluster = start_cluster(1, "--worker-memory", "256M")
    pids = [node["pid"] for node in cluster.nodes().values()]
    cluster.dir = cluster.dir.rename(tmp_path / "moved")
    cluster.file = cluster.dir / "cluster.json"
    done = cluster.run("up", "--dir", cluster.dir)
    assert done.returncode == 2 and "ringcheck down" in done.stderr
    cluster.down()
    assert not any(map(is_alive, pids))
    cluster.up()


def test_down_finds_a_node_that_is_executing_itself_afresh(start_cluster, tmp_path):
    """These stand-ins do nothing else, so they have no command line for much of the time."""
    cluster = start_cluster(0)
    script = tmp_path / "again"
    script.write_text('#!/bin/sh\nexec "$0" "$@"\n')
    script.chmod(0o755)
    cluster.down()
    listing = json.loads(cluster.file.read_text())
    for _ in range(8):
        nodes = [subprocess.Popen([script, "--dir", cluster.dir / "node"]) for _ in range(8)]
        cluster.children += nodes
        listing["nodes"] = [{"name": "node", "role": "coordinator", "pid": node.pid, "dir": str(node.args[2])}
                            for node in nodes]
        cluster.write_listing(listing)
        assert "Stopped 8 of 8" in cluster.run("down", "--dir", cluster.dir).stdout


def is_named_by_a_process(file):
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(file) in (path / "cmdline").read_bytes():
                return True
    return False


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_an_up_that_is_cut_short_leaves_no_node_that_down_misses(start_cluster, how):
    cluster = start_cluster(0)
    cluster.down()
    flags = ["--dir", cluster.dir, "--workers", "12", "--worker-memory", "256M"]
    with subprocess.Popen([RINGCHECK, "up", *flags]) as up:
        while up.poll() is None and not (cluster.dir / "logs" / "worker-1.log").exists():
            pass
        up.send_signal(how)
    cluster.down()
    eventually(lambda: not is_named_by_a_process(cluster.file), 10)
