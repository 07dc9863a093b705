"""Whatever sums up a violation of MESSAGES=any says which length fails."""
import re

from cli_support import ROOT, one_line, run

RING = ROOT / "examples/credit-ring.ring"


def test_a_sweep_and_its_junit_file(tmp_path):
    done = run("check", RING, "-DMESSAGES=any,5", "-DSLOTS=4", "-DBUG=EARLY_CREDIT", "--workers", 2,
               "--junit", tmp_path / "a.xml", status=1)
    for text in (done.stdout, (tmp_path / "a.xml").read_text()):
        assert text.count("It fails with MESSAGES=5 fabric.unplaced.link[0]=10.") == 1


def test_a_weakening():
    done = run("check", RING, "-DMESSAGES=any", "--assumptions", "--workers", 2, status=0)
    text = one_line(done.stdout)
    assert re.search(r"`cpu = arm`: violation \(corrupt\) at depth \d+ with MESSAGES=1\.", text)
