"""What later releases wrote. `later_releases.py VERSION BINARY` writes that one's archive again.

An archive is a stopped cluster, with all that it had said in `answers.json`, and in `traces/` a few traces of
each kind of violation, each with its result. Its keys are for tests only.
"""
import json
import sys
import tempfile
from collections import Counter
from pathlib import Path

from first_release import pack, unpack_sources, write_traces
from local_cluster import LocalCluster, eventually

COMMITS = {"0.2.0": "ca0b5b5", "0.3.0": "af48316", "0.4.0": "1a7056a", "0.5.0": "0747c0e",
           "0.6.0": "7cdb8e01", "0.7.0": "3889c301"}
PORT = 29450

# Random runs meet the violation at once, and a search would need 60 ** 6 states.
DEEP = """
fabric { }
host h { mem done[6]: bool; }
process p[i in 6] on h {
  var n: 0..60;
  while (n < 59) { choose { when (true) { n += 1; } } }
  done[i] = true;
}
process judge on h {
  await (done[0] && done[1] && done[2] && done[3] && done[4] && done[5]);
  assert(false, "all are done");
}
"""
ONE_WRITE = """
fabric { }
host a { }
host b { mem y: 0..1; }
qp q: a <-> b { }
process p on a { write(q, b.y, 1); poll(q); }
"""


def archive_of(version):
    return Path(__file__).parent / "files-of-later-releases" / f"{version}.tar.xz"


def thin_out(traces):
    seen = Counter()
    for trace in sorted(traces.glob("*.trace"), key=lambda path: (path.stat().st_size, path.name)):
        if not trace.with_suffix(".json").exists():  # One of several that a sweep wrote.
            trace.unlink()
            continue
        file = json.loads(trace.read_text())
        traits = {file["violation"]["kind"], *(step.split()[0] for group in file["steps"] for step in group)}
        if all(seen[trait] >= 3 for trait in traits):
            trace.unlink()
            trace.with_suffix(".json").unlink()
        seen.update(traits)


def write_manifest(sources, day):
    """A night with one variant that passes and one that does not, with other sizes on each of four days."""
    jobs = [{"file": "examples/lanes.ring", "params": {"STATES": 3 + day % 4}},
            {"file": "examples/fetch-add-tail.ring", "params": {"BUG": "BLIND_RETRY"}}]
    (sources / "night.json").write_text(json.dumps({"jobs": jobs}))
    return sources / "night.json"


def write_nights(cluster, sources):
    """The rows of each. In the second, a run with another limit has replaced the first run's jobs."""
    nights = {}
    for day, night in enumerate(("2027-01-04", "2027-01-05")):
        manifest = write_manifest(sources, day)
        for limits in [{}, {"max_states": 10 ** 6}][:day + 1]:
            manifest.write_text(json.dumps({**json.loads(manifest.read_text()), **limits}))
            nights[night] = cluster.jobs("nightly", manifest, "--night", night, "--user", "ada", "--wait")
    return nights


def write_store(version, program, sources, folder):
    cluster = LocalCluster(folder, PORT)
    cluster.program = program
    for name, text in ("deep", DEEP), ("one-write", ONE_WRITE):
        (folder / f"{name}.ring").write_text(text)

    def submit(key, *arguments):
        return cluster.jobs("submit", *arguments, "--key", key, "--user", "ada")[0]["job"]

    def submit_deep(key):
        job = submit(key, folder / "deep.ring", "--no-reuse")
        eventually(lambda: cluster.call(0, f"/jobs/{job}")["states" if version == "0.2.0" else "has_trace"])
        return job

    cluster.up("--workers", 1)
    try:
        submit("weakened", folder / "one-write.ring", "--assumptions", "--wait")
        submit("reused", folder / "one-write.ring", "--wait")
        submit("violation", sources / "examples/fetch-add-tail.ring", "-DBUG=BLIND_RETRY", "--wait")
        submit("limited", sources / "examples/lanes.ring", "--max-states", 10, "--wait")
        nights = write_nights(cluster, sources)
        cancelled = submit_deep("cancelled")
        cluster.jobs("cancel", cancelled)
        cluster.jobs("wait", cancelled)
        submit_deep("running")
        cluster.kill("worker-0")
        submit("queued", folder / "one-write.ring", "--assumptions", "--no-reuse")
        tokens = {user: cluster.run("token", user).stdout.strip() for user in ("ada", "bob")}
        cluster.call(0, "/revoke", {"user": "bob"})
        jobs = [cluster.call(0, f"/jobs/{job['job']}") for job in cluster.call(0, "/jobs")["jobs"]]
        traces = {job["job"]: cluster.exchange(0, f"/api/v1/jobs/{job['job']}/trace")[1].decode()
                  for job in jobs if job["has_trace"]}
        variants = {job["job"]: cluster.call(0, f"/jobs/{job['job']}/variant") for job in jobs}
        (folder / "answers.json").write_text(json.dumps(
            {"jobs": jobs, "traces": traces, "variants": variants, "tokens": tokens, "nights": nights}))
    finally:
        cluster.down()


if __name__ == "__main__":
    version, program = sys.argv[1:]
    with tempfile.TemporaryDirectory() as sources, tempfile.TemporaryDirectory() as scratch:
        store = Path(scratch)
        unpack_sources(Path(sources), COMMITS[version])
        write_store(version, program, Path(sources), store)
        (store / "traces").mkdir()
        write_traces(program, Path(sources), store / "traces")
        thin_out(store / "traces")
        pack(archive_of(version), store, "--exclude=worker-0", "--exclude=logs", ".")
