"""The Debian package, unpacked outside the checkout, is complete and runs a night."""

import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from harness import local
from ports import first_port_of

PORT = first_port_of(__file__)


def output(*command, **options):
    return subprocess.check_output(command, text=True, timeout=600, **options)


@pytest.fixture(scope="module")
def package(tmp_path_factory):
    folder = tmp_path_factory.mktemp("package")
    output("cpack", "--config", Path(local.RINGCHECK).resolve().parent / "CPackConfig.cmake", "-B", folder,
           umask=0o077)
    [deb] = folder.glob("*.deb")
    return deb


@pytest.fixture(scope="module")
def usr(package):
    output("dpkg-deb", "--extract", package, package.parent / "root")
    return package.parent / "root" / "usr"


def test_it_depends_on_no_build_tool(package):
    depends = output("dpkg-deb", "--field", package, "Depends")
    assert "libstdc++6" in depends
    assert not re.search(r"-dev\b|g\+\+|clang", depends)


def test_every_user_may_read_it_whatever_the_builders_umask(package):
    modes = {line.split()[0] for line in output("dpkg-deb", "--contents", package).splitlines()}
    assert modes == {"drwxr-xr-x", "-rw-r--r--", "-rwxr-xr-x"}


def test_it_runs_a_night(usr, tmp_path):
    ringcheck = usr / "bin" / "ringcheck"
    cluster = tmp_path / "cluster"
    assert output(ringcheck, "--version").strip() == local.version()
    output(ringcheck, "up", "--workers", "2", "--dir", cluster, "--port", str(PORT), cwd=tmp_path)
    try:
        environment = {**os.environ, "RINGCHECK_CLUSTER": str(cluster / "cluster.json")}
        output(ringcheck, "nightly", usr / "share/ringcheck/examples/night.json", "--wait", env=environment)
        status = subprocess.run([ringcheck, "status", "--json"], env=environment, capture_output=True)
    finally:
        output(ringcheck, "down", "--dir", cluster)
    jobs = [json.loads(line) for line in status.stdout.splitlines()]
    assert len(jobs) == 22
    for job in jobs:
        assert job["verdict"] == ("safe" if job["params"]["BUG"] == "NONE" else "violation")


@pytest.mark.parametrize("node", ["coordinator", "worker"])
def test_a_unit_passes_only_flags_that_its_command_has(usr, node):
    unit = (usr / f"lib/systemd/system/ringcheck-{node}@.service").read_text()
    flags = re.findall(r"--[a-z-]+", re.search(f"^ExecStart=ringcheck {node} (.*)", unit, re.MULTILINE)[1])
    assert flags and set(flags) <= set(output(usr / "bin" / "ringcheck", node, "--help").split())


@pytest.mark.parametrize("node", ["coordinator", "worker"])
def test_a_unit_outlasts_a_child_that_the_kernel_kills(usr, node):
    assert "\nOOMPolicy=continue\n" in (usr / f"lib/systemd/system/ringcheck-{node}@.service").read_text()


@pytest.mark.parametrize("typed, completed", [("sub", "submit"), ("check --refe", "--reference")])
def test_bash_completes(usr, typed, completed):
    script = 'source "$0"; COMP_WORDS=(ringcheck "$@"); COMP_CWORD=$#; _ringcheck; echo "${COMPREPLY[@]}"'
    completion = usr / "share/bash-completion/completions/ringcheck"
    assert output("bash", "-c", script, completion, *typed.split()).split() == [completed]


def test_editor_files_and_docs_are_there(usr):
    assert list((usr / "share/ringcheck/editors").rglob("*.vim"))
    assert (usr / "share/doc/ringcheck/docs/tutorial.md").is_file()
