"""Runs the ringcheck executable as a user would."""
import contextlib
import json
import os
import shutil
import subprocess
import threading
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.path.abspath(os.environ.get("RINGCHECK", ROOT / "build/ringcheck"))
LITMUS = ROOT / "tests/litmus"
BLIND_RETRY = LITMUS / "blind-retry-ring.ring"
LANES = ROOT / "examples/lanes.ring"
WEAK_SAFE = ROOT / "tests/cli/weak-safe.ring"
LONG_TRACE = ROOT / "tests/cli/long-trace.ring"
LIMIT_S = 600  # It only ends a command that hangs. Beside the other tests, sound ones have taken 88 s.
STARTED_LIMIT_S = 120

RESULT_KEYS = {
    "job", "user", "file", "params", "state", "verdict", "reason", "states", "depth", "digest", "transitions",
    "seconds", "workers", "recoveries", "collision_probability", "fingerprint_bits", "violation",
    "done_reached", "progress_reached", "aborts_reached", "bounds", "assumptions", "coverage", "format",
    "build", "fabric_version",
}

# Markup in a message and in a comment, and a terminal escape in the file's name.
MARKUP = "</script><img src=x id=injected> <!-- & {{data}}"
MARKUP_NAME = "a\x1b[2J<b>'.ring"
MARKUP_VARIANT = f"""fabric {{ }}
host h {{ mem x: 0..1; }}
process p on h {{
  x = 1;  // {MARKUP}
  assert(x == 0, "{MARKUP}");
}}
"""


def environment():
    """The second search is off, so that it cannot make up for a bug in the first."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith("RINGCHECK_")}
    return {**inherited, "RINGCHECK_NO_SECOND_SEARCH": "1"}


@contextlib.contextmanager
def started(*arguments):
    """A running command, which is killed if it takes too long."""
    command = [BINARY, *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment()) as process:
        limit = threading.Timer(STARTED_LIMIT_S, process.kill)
        limit.start()
        try:
            yield process
        finally:
            limit.cancel()
            process.kill()


def run(*arguments, status, cwd=None):
    """Runs a command, and checks its exit status."""
    done = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=LIMIT_S,
                          cwd=cwd, env=environment())
    assert done.returncode == status, done.stdout + done.stderr
    return done


def run_json(*arguments, status, cwd=None):
    """The objects that a command prints with --json, which must be all that it prints."""
    lines = run(*arguments, "--json", status=status, cwd=cwd).stdout.splitlines()
    return [json.loads(line) for line in lines]


def one_line(text):
    return " ".join(text.split())


def cluster_option(folder, port):
    """For a fixture: the option that names a cluster of two workers."""
    try:
        run("up", "--workers", 2, "--dir", folder, "--port", port, status=0)
        yield f"--cluster={folder / 'cluster.json'}"
    finally:
        run("down", "--dir", folder, status=0)
        shutil.rmtree(folder)
