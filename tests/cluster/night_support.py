"""Small manifests, and clients whose requests are held up."""
import contextlib
import json
import subprocess
import threading

from local_cluster import RINGCHECK, eventually

VARIANT = """param BUG = 0; fabric { } host a { } host b { mem x: 0..1; } qp q: a <-> b;
process p on a { write(q, b.x, 1); poll(q); assert(BUG == 0); }"""
BROKEN = VARIANT.replace("BUG = 0", "BUG = 1")
TOO_WIDE = """fabric { } host h { mem m[16384]: 0..1 << 40; }
process p on h { var v[16384]: 0..1 << 40; for (i in 0..16383) { v[i] = m[i]; m[i] = v[16383 - i] + i; } }"""


def manifest_of(folder, name, *files):
    folder.mkdir(exist_ok=True)
    for file in files:
        (folder / file).write_text(VARIANT)
    (folder / f"{name}.json").write_text(json.dumps({"jobs": [{"file": file} for file in files]}))
    return folder / f"{name}.json"


@contextlib.contextmanager
def holding_proxy(cluster, route, held, release, passes_on=True):
    """Gives options for a client, whose posts to the route go to `held` and wait for `release`."""
    def hold(path, body, _):
        if path != f"/api/v1{route}" or not body:
            return True
        held.append(json.loads(body))
        release.wait(120)
        return passes_on

    with cluster.proxy(hold) as options:
        try:
            yield options
        finally:
            release.set()


def request_of_killed(cluster, *command):
    """The jobs of a client's first submission, which never arrives."""
    held = []
    with holding_proxy(cluster, "/jobs", held, threading.Event(), passes_on=False) as options:
        killed = subprocess.Popen([RINGCHECK, *command, *options, "--patience=120"])
        eventually(lambda: held)
        killed.kill()
        killed.wait()
    return held[0]["jobs"]
