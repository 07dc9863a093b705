"""Coordinators notice a connection that was closed at its other end without a word to them."""
import os
import subprocess
import sys

import pytest
from local_cluster import COORDINATORS, eventually, litmus_job
from ports import first_port_of

PORT = first_port_of(__file__)
INSIDE = "RINGCHECK_TEST_HAS_ITS_OWN_NETWORK"
UNSHARE = ["unshare", "--map-root-user", "--net", "sh", "-c"]
PEER_PORTS = [PORT + 3 * index + 2 for index in COORDINATORS]


def half_open():
    """The callers' ends of connections to a peer port that the other side has forgotten."""
    with open("/proc/net/tcp") as table:
        rows = [line.split() for line in table][1:]
    ends = {(int(row[1][-4:], 16), int(row[2][-4:], 16)) for row in rows if row[3] == "01"}
    return {(near, far) for near, far in ends if far in PEER_PORTS and (far, near) not in ends}


def test_a_pipe_that_was_reset_at_one_end_is_made_again(start_cluster, tmp_path):
    if INSIDE not in os.environ:
        if subprocess.run([*UNSHARE, "nft add table probe"], capture_output=True).returncode != 0:
            pytest.skip("this machine gives no network namespaces, or has no nft")
        again = [sys.executable, "-m", "pytest", "-q", f"--basetemp={tmp_path}/inside", __file__]
        done = subprocess.run([*UNSHARE, 'ip link set lo up && exec "$@"', "sh", *again], text=True,
                              env={**os.environ, INSIDE: "1"}, capture_output=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return

    cluster = start_cluster(0)
    # The sender of each such packet is reset, and its receiver hears nothing.
    subprocess.run(["nft", "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; "
                    f"add rule ip cut in tcp sport {set(PEER_PORTS)} reject with tcp reset"], check=True)
    eventually(lambda: not any(cluster.call(index, "/cluster")["ready"] for index in COORDINATORS))
    broken = half_open()
    subprocess.run(["nft", "delete table ip cut"], check=True)
    assert broken
    eventually(lambda: not broken & half_open())
    cluster.submit(cluster.await_ready(), litmus_job())
