"""Speaks to the etcd of one coordinator."""
import base64
import contextlib
import http.client
import json
import os
import socket

from local_cluster import eventually


@contextlib.contextmanager
def etcd_of(cluster, index):
    """Gives a function that posts a request about one key, which has no value, to that member."""
    sockets = os.open(cluster.dir / f"coordinator-{index}" / "sockets", os.O_RDONLY)
    link = http.client.HTTPConnection("localhost")
    link.sock = socket.socket(socket.AF_UNIX)
    link.sock.connect(f"/proc/self/fd/{sockets}/client:0")
    os.close(sockets)

    def post(route):
        link.request("POST", f"/v3/{route}", json.dumps({"key": base64.b64encode(b"-").decode()}))
        response = link.getresponse()
        response.read()
        return response.status

    with contextlib.closing(link):
        yield post


def await_writes(cluster, index):
    """Until that member has applied all that was saved, and its database holds it."""
    with etcd_of(cluster, index) as post:
        eventually(lambda: post("kv/range") == post("maintenance/hash") == 200)
