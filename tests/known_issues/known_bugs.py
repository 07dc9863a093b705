"""Marks a test as showing an open bug, so that it may fail for that bug's reason and for no other."""
import json
import os
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
BINARY = os.path.abspath(os.environ.get("RINGCHECK", ROOT / "build/ringcheck"))


class StillBroken(Exception):
    """The answer was the very one that the bug is known to give."""


def known_bug(entry):
    path = f"journal/bugs/{entry}.md"
    assert (ROOT / path).exists(), path
    return pytest.mark.xfail(strict=True, raises=StillBroken, reason=path)


def expect(answer, right, known):
    if answer == known:
        raise StillBroken(f"{answer!r}, where {right!r} is right")
    assert answer == right


def ringcheck(*arguments):
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=300)


def check(folder, text, *options):
    """The result of one variant."""
    (folder / "a.ring").write_text(text)
    done = ringcheck("check", folder / "a.ring", "--json", "--workers=2", *options)
    assert done.returncode in (0, 1, 3), done.stderr
    return json.loads(done.stdout)


def status_of(folder, text, *options):
    (folder / "a.ring").write_text(text)
    return ringcheck("check", folder / "a.ring", "--workers=2", *options).returncode
