"""The files that a command was asked for are written, whatever becomes of standard output."""
import os
import subprocess
from xml.etree import ElementTree

import pytest
from cli_support import BINARY, BLIND_RETRY, environment, run


@pytest.mark.parametrize("output, status", [("no reader", 1), ("full", 2), ("closed", 2)])
def test_files_outlive_standard_output(output, status, tmp_path):
    def check(*options):
        reader, writer = os.pipe()
        os.close(reader)
        redirect = {"no reader": "2>&1", "full": ">/dev/full", "closed": ">&-"}[output]
        done = subprocess.run(["sh", "-c", f'exec "$@" {redirect}', "-", BINARY, "check", BLIND_RETRY, *options],
                              cwd=tmp_path, env=environment(), stdout=writer, timeout=120)
        os.close(writer)
        assert done.returncode == status

    check("--trace-out=bug.trace")
    run("replay", tmp_path / "bug.trace", status=1)
    check("--junit=j.xml")
    assert ElementTree.parse(tmp_path / "j.xml").getroot().get("failures") == "1"
