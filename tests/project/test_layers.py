"""Includes point one way."""
import re
from graphlib import TopologicalSorter
from pathlib import Path

SOURCES = Path(__file__).resolve().parents[2] / "src"
LAYERS = ["base", "language", "merge", "reference", "compiler", "shard", "search", "hunt",
          "cells", "cycles", "induction", "report", "job", "conform", "net", "scheduler", "worker",
          "coordinator", "cli"]


def includes():
    for path in [*SOURCES.rglob("*.h"), *SOURCES.rglob("*.cc")]:
        for included in re.findall(r'^#include "(.+/.+)"', path.read_text(), re.MULTILINE):
            yield path.relative_to(SOURCES), Path(included)


def test_a_layer_includes_only_those_before_it():
    assert sorted(LAYERS) == sorted(path.name for path in SOURCES.iterdir() if path.is_dir())
    assert [(file, included) for file, included in includes()
            if LAYERS.index(included.parts[0]) > LAYERS.index(file.parts[0])] == []


def test_the_folders_inside_a_layer_have_no_cycle():
    """The files at the top of a layer are left out, since they hold both its interface and its assembly."""
    folders: TopologicalSorter[Path] = TopologicalSorter()
    for file, included in includes():
        if file.parent != included.parent and len(file.parts) > 2 and len(included.parts) > 2:
            folders.add(file.parent, included.parent)
    assert list(folders.static_order())  # It raises CycleError, which names the folders.
