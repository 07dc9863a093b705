"""Verdicts in a group whose members differ in size."""
from local_cluster import ROOT
from test_searches import check_expected_results
from test_sick_workers import start_worker


def test_every_litmus_file_gives_its_expected_result(start_cluster):
    """One case of each, since every member compiles it. A violation has more to do in a group."""
    def pick(lines):
        return [min(lines, key=lambda line: line.verdict != "violation")]

    trio = start_cluster(0)
    for name, memory in ("small", "512M"), ("medium", "1G"), ("large", "3G"):
        start_worker(trio, name, "--memory", memory)
    files = sorted(ROOT.glob("tests/litmus/*.ring"))
    for first in range(0, len(files), 50):
        check_expected_results(trio, files[first:first + 50], "--workers", 3, pick=pick)
    assert any(job["workers"] == 3 for job in trio.call(0, "/jobs")["jobs"])
