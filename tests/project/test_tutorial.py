"""Runs docs/tutorial.md and docs/modelling.md from top to bottom, each in a new folder.

Each `sh` block must succeed, or end in the status that its comment `# exits with N` gives. If a `text` block
follows, its lines must appear in the output, in order; "..." stands for anything.
"""

import os
import re
import shutil
import subprocess
from pathlib import Path

from harness import local
from ports import first_port_of

PORT = first_port_of(__file__)
ROOT = local.BENCH.parent
BLOCK = re.compile(r"^```(\w+)\n(.*?)^```$", re.MULTILINE | re.DOTALL)


def run_block(commands, folder, environment):
    stated = re.search(r"# exits with (\d)", commands)
    done = subprocess.run(["bash", "-e", "-c", commands.replace("--port 7400", f"--port {PORT}")], cwd=folder,
                          env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert done.returncode == (int(stated[1]) if stated else 0), commands + done.stdout
    return done.stdout


def assert_shown(shown, output):
    """Line breaks and indentation may differ."""
    rest = " ".join(output.split())
    for piece in re.split(r"\.\.\.|\n", shown):
        piece = " ".join(piece.split())
        assert piece in rest, f"{piece!r} is not in\n{output}"
        rest = rest[rest.index(piece) + len(piece):]


def follow(page, folder):
    environment = {**os.environ, "PATH": f"{Path(local.RINGCHECK).resolve().parent}:{os.environ['PATH']}"}
    blocks = BLOCK.findall((ROOT / "docs" / page).read_text())
    assert {kind for kind, _ in blocks} == {"sh", "text"}
    for kind, text in blocks:
        if kind == "sh":
            output = run_block(text, folder, environment)
            environment.update(re.findall(r"^export (\w+)=(\S+)$", text, re.MULTILINE))
        else:
            assert_shown(text, output)


def test_tutorial(tmp_path):
    try:
        follow("tutorial.md", tmp_path)
    finally:
        subprocess.run([local.RINGCHECK, "down", "--dir", tmp_path / "cluster"], capture_output=True)


def test_guide_to_modelling(tmp_path):
    shutil.copytree(ROOT / "examples", tmp_path / "examples")
    follow("modelling.md", tmp_path)
