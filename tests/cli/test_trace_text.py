"""The text of a trace at production sizes."""
from cli_support import ROOT, run


def test_a_long_array_shows_the_element_that_changed(tmp_path):
    variant = tmp_path / "array.ring"
    variant.write_text("""fabric { } host h { mem x: 0..31; }
        process p on h { var open[32]: bool; x = 20; open[x] = true; mfence; assert(!open[x]); }""")
    assert "now open[20] = 1" in run("check", variant, status=1).stdout


def test_a_queue_full_of_failed_requests_is_folded(tmp_path):
    ring = ROOT / "bench/deep-bugs/standby-replay.ring"
    run("simulate", ring, "-DSLOTS=32", "-DWINDOW=32", "-DMESSAGES=100",
        "-DBUG=NO_CLOSE", "--runs", 10_000, "--trace-out", tmp_path / "trace", status=1)
    folded = run("replay", tmp_path / "trace", status=1).stdout
    summary = " ".join(folded.split("\n\n")[1].split())
    assert "failed, but landed late" in summary and "The retry" not in summary
    assert folded.count("\n") < 300 < run("replay", tmp_path / "trace", "--full", status=1).stdout.count("\n")
