"""Deals out ports, so that test files can run side by side."""
import functools
from pathlib import Path

TESTS = Path(__file__).resolve().parents[1]
PORTS_OF_A_FILE = 120
# Above these lie the ports that old stores name, and those of campaigns.
FIRST_PORT, END_PORT = 10_000, 20_000


@functools.cache
def files_with_ports():
    return sorted(file for file in TESTS.glob("*/test_*.py")
                  if file.parent.name == "cluster" or "first_port_of(" in file.read_text())


def first_port_of(test_file):
    """It and the PORTS_OF_A_FILE - 1 that follow belong to that file alone."""
    port = FIRST_PORT + PORTS_OF_A_FILE * files_with_ports().index(Path(test_file).resolve())
    assert port + PORTS_OF_A_FILE <= END_PORT, "more files want ports than there are ports"
    return port
