"""Searches with very many levels."""
import subprocess
import sys

from cli_support import BINARY

# A child's peak starts at its parent's, so the parent must be smaller than pytest.
METER = """import resource, subprocess, sys
subprocess.check_call(sys.argv[1:], stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"""


def peak_mib(file, messages):
    command = [BINARY, "check", file, f"-DN={messages}", "--exhaustive", "--workers=1", "--max-depth=1000000"]
    return int(subprocess.check_output([sys.executable, "-c", METER, *command], timeout=300)) / 1024


def test_a_ring_of_one_slot_needs_little_more_memory_for_more_messages(tmp_path):
    (tmp_path / "a.ring").write_text("""param N = 1; fabric { cpu = sc; }
        host h { mem full: bool; mem slot: 0..N; } stream s: N;
        process producer on h { for (i in 1..N) { await (!full); slot = i; full = true; } }
        process consumer on h { for (i in 1..N) { await (full); deliver(s, slot); full = false; } }""")
    growth_mib = peak_mib(tmp_path / "a.ring", 40_000) - peak_mib(tmp_path / "a.ring", 2000)
    assert growth_mib <= 8
