"""What 0.1.0 wrote, and its variants. Run with that release's binary, this writes the two archives again."""
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import ROOT, LocalCluster, eventually

COMMIT = "71e5243"
FILES = Path(__file__).parent / "files-of-0.1.0"

# Each violation is reached only under a rule that version 2 of the fabric has dropped.
OLD_RULES = """
param RULE = 0;
fabric { }
host tx { mem x: 0..9; mem y: 0..9; }
host rx { mem x: 0..9; }
qp q: tx <-> rx { depth = 1; }
process sender on tx {
  if (RULE == 0) { for (n in 1..3) { write(q, rx.x, n, signaled = false); } }
  if (RULE == 1) { for (n in 1..2) { send(q, n); poll(q); } }
  if (RULE == 2) { x = 1; write_from(q, rx.x, x); poll(q); }
  if (RULE == 3) { for (n in 1..2) { fetch_add(q, rx.x, 1, y); poll(q); } }
  assert(false, "it got through");
}
"""
SILENT_SENDS = """
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx;
stream messages: 5;
process sender on tx { for (n in 1..5) { send(q, n, signaled = false); } }
service receiver on rx { loop { deliver(messages, recv(q)); } }
"""
NO_GOAL = "fabric { }\nhost h { mem x: bool; }\nservice s on h { await (x); }\n"


def unpack_sources(folder, commit=COMMIT):
    archive = subprocess.check_output(["git", "-C", ROOT, "archive", commit, "examples", "tests"])
    subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    for name, text in ("old-rules", OLD_RULES), ("silent-sends", SILENT_SENDS), ("no-goal", NO_GOAL):
        (folder / f"{name}.ring").write_text(text)


def pack(archive, folder, *members):
    subprocess.run(["tar", "-cJf", archive, "--sparse", "--hole-detection=raw", "--exclude=*.tmp",
                    "--exclude=sockets", "--exclude=*.log", "-C", folder, *members], check=True)


def write_traces(program, sources, folder):
    """Of every violation that a file expects: the shortest, and a random one. Beside each, its result."""
    cases = [(sources / "old-rules.ring", f"RULE={rule}") for rule in range(4)]
    for file in sorted(sources.glob("*/**/*.ring")):
        lines = re.findall(r"^// expect(?: with ([^:]+))?: violation", file.read_text(), re.MULTILINE)
        cases += [(file, defines) for defines in lines if file.parent.name != "cli"]
    for number, (file, defines) in enumerate(cases):
        for command in ["check", "--workers", "1"], ["simulate", "--seed", "1"]:
            trace = folder / f"{number}-{file.stem}-{command[0]}.trace"
            done = subprocess.run([program, *command, file.name, *(f"-D{one}" for one in defines.split()),
                                   "--json", "--trace-out", trace], cwd=file.parent, capture_output=True)
            if done.returncode == 1:
                trace.with_suffix(".json").write_bytes(done.stdout)


def write_store(program, sources, folder):
    """A stopped cluster, and in `answers.json` all that it had said."""
    cluster = LocalCluster(folder, 29400)
    cluster.program = program
    lanes, ring = sources / "examples/lanes.ring", sources / "examples/fetch-add-tail.ring"

    def submit(key, *arguments):
        return cluster.jobs("submit", *arguments, "--key", key, "--user", "ada")[0]["job"]

    cluster.up("--workers", 1)
    try:
        submit("safe", sources / "silent-sends.ring", "--wait")
        submit("reused", sources / "silent-sends.ring", "--wait")
        submit("violation", ring, "-DBUG=BLIND_RETRY", "--wait")
        submit("stuck", sources / "examples/pull-credits.ring", "-DBUG=READ_ONCE", "--wait")
        submit("limited", lanes, "--max-states", 100, "--wait")
        (folder / "night.json").write_text(json.dumps({"jobs": [{"file": "silent-sends.ring"}]}))
        (folder / "silent-sends.ring").write_text(SILENT_SENDS)
        cluster.jobs("nightly", folder / "night.json", "--night", "2027-01-04", "--user", "bob", "--wait")
        endless = submit("cancelled", lanes, "-DLANES=5", "-DSTATES=100")
        eventually(lambda: cluster.jobs("status", endless)[0]["states"] > 0)
        cluster.jobs("cancel", endless)
        cluster.jobs("wait", endless)
        running = submit("running", lanes, "-DLANES=4", "-DSTATES=80")
        eventually(lambda: cluster.jobs("status", running)[0]["states"] > 1e6)
        cluster.kill("worker-0")
        submit("queued", sources / "silent-sends.ring", "--no-reuse")
        submit("no goal", sources / "no-goal.ring")
        tokens = {user: cluster.run("token", user).stdout.strip() for user in ("ada", "bob")}
        cluster.call(0, "/revoke", {"user": "bob"})
        ids = [job["job"] for job in cluster.jobs("status")]
        jobs = [cluster.call(0, f"/jobs/{job}") for job in ids]
        traces = {job["job"]: cluster.exchange(0, f"/api/v1/jobs/{job['job']}/trace")[1].decode()
                  for job in jobs if job["has_trace"]}
        variants = {job: cluster.call(0, f"/jobs/{job}/variant") for job in ids}
        (folder / "answers.json").write_text(json.dumps(
            {"build": cluster.call(0, "/cluster")["build"], "jobs": jobs, "traces": traces,
             "variants": variants, "tokens": tokens}))
    finally:
        cluster.down()
    pack(FILES / "store.tar.xz", folder, "--exclude=worker-0", "--exclude=logs", ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        sources, traces, store = (Path(scratch) / name for name in ("sources", "traces", "store"))
        for each in sources, traces, store:
            each.mkdir()
        unpack_sources(sources)
        write_traces(sys.argv[1], sources, traces)
        pack(FILES / "traces.tar.xz", traces, ".")
        write_store(sys.argv[1], sources, store)
