"""What scripts/portable makes needs nothing of this machine, and LLVM 19 gives the answers of LLVM 14.

These need `scripts/portable build/dist` and the target `ringcheck-llvm19`, which scripts/test builds.
"""

import hashlib
import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import local
from ports import first_port_of

PORT = first_port_of(__file__)
BUILD = Path(local.RINGCHECK).resolve().parent
# The first passes a million states, so its code is compiled again, with optimisation.
VARIANTS = [("fetch-add-tail.ring", "-DRINGS=2", "-DMESSAGES=10"),
            ("standby-replay.ring", "-DBUG=REUSE_ON_CREDIT"),
            ("pull-credits.ring", "-DBUG=READ_ONCE")]
# With no other method beside the search, a variant has only one answer.
OPTIONS = "--json", "--exhaustive"


def run(*command, cwd=None, **environment):
    done = subprocess.run(command, cwd=cwd, env=environment, capture_output=True, text=True, timeout=600)
    assert done.returncode in (0, 1) and done.stdout, done.stderr
    return done.stdout


def answer(output):
    result = json.loads(output)
    if result["verdict"] == "safe":
        return local.answer(result)
    assert result["verdict"] == "violation"
    return result["violation"]["kind"], result["depth"]


def check(ringcheck, variant):
    options = *OPTIONS, "--workers", "1", "--memory", "1G"
    return answer(run(*ringcheck, "check", *variant, *options, cwd=local.EXAMPLES))


@pytest.fixture(scope="module")
def answers():
    return {variant: check([BUILD / "ringcheck"], variant) for variant in VARIANTS}


@pytest.fixture
def root(tmp_path):
    """A root with no library, shell, /etc or /dev."""
    root = tmp_path / "root"
    shutil.copytree(local.EXAMPLES, root)
    shutil.copy(BUILD / "dist/ringcheck", root)
    (root / "proc").mkdir()
    (root / "var/tmp").mkdir(parents=True)
    return root


def ringcheck_in(root):
    return (shutil.which("unshare"), "--map-root-user", "--pid", "--kill-child", "--mount-proc",
            f"--root={root}", "/ringcheck")


@pytest.fixture
def unpacked(tmp_path):
    archive = BUILD / f"dist/ringcheck-{local.version().split()[1]}-linux-x86_64.tar.gz"
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    return tmp_path / archive.name.removesuffix(".tar.gz")


@pytest.fixture
def cluster(unpacked, tmp_path):
    """The archive's three coordinators, with no worker."""
    folder = tmp_path / "cluster"
    try:
        run(unpacked / "bin/ringcheck", "up", "--workers", "0", "--dir", folder, "--port", str(PORT),
            cwd=tmp_path, PATH=unpacked / "bin")
        yield folder
    finally:
        run(unpacked / "bin/ringcheck", "down", "--dir", folder)


@pytest.mark.parametrize("variant", VARIANTS)
def test_the_binary_checks_in_a_bare_root(root, variant, answers):
    assert check(ringcheck_in(root), variant) == answers[variant]


def test_a_worker_in_a_bare_root_serves_the_archives_coordinators(root, unpacked, cluster, answers):
    shutil.copytree(cluster / "credentials", root / "credentials")
    described = (cluster / "cluster.json").read_text()
    (root / "cluster.json").write_text(described.replace("127.0.0.1", "localhost"))
    (root / "etc").mkdir()
    (root / "etc/hosts").write_text("127.0.0.1 localhost\n")
    # The C library would stop at the source that it cannot load, if it read this file.
    (root / "etc/nsswitch.conf").write_text("hosts: resolve [UNAVAIL=return] files\n")
    worker = subprocess.Popen([*ringcheck_in(root), "worker", "--cluster", "cluster.json", "--dir", "worker",
                               "--port", "0", "--memory", "1G"], env={}, start_new_session=True)
    try:
        for variant in VARIANTS:
            output = run(unpacked / "bin/ringcheck", "submit", *variant, *OPTIONS, "--wait",
                         cwd=unpacked / "examples", RINGCHECK_CLUSTER=cluster / "cluster.json")
            assert answer(output.splitlines()[-1]) == answers[variant]
    finally:
        worker.kill()
        worker.wait()


def test_the_archive_has_the_licences_of_its_libraries(unpacked):
    licences = unpacked / "licences"
    notices = {path.name: path.read_text() for path in licences.iterdir() if path.is_file()}
    assert {"etcd-server", "libc6", "libssl-dev", "libstdc++-12-dev", "libzstd-dev"} <= set(notices)
    assert "glibc (= " in notices["debian-sources"] and "golang-" in notices["debian-sources"]
    cited = set(re.findall(r"common-licenses/([\w.-]*\w)", "".join(notices.values())))
    assert "Apache-2.0" in cited and all((licences / "common-licenses" / name).is_file() for name in cited)


def test_the_archives_etcd_needs_no_library_outside_it(unpacked):
    loader = "/lib/ld-linux-x86-64.so.2", "--library-path", "/lib"
    version = run(shutil.which("unshare"), "--map-root-user", f"--root={unpacked}", *loader, "/lib/etcd",
                  "--version")
    assert version.startswith("etcd Version: 3.4.")


@pytest.mark.parametrize("variant", VARIANTS)
def test_llvm_19_gives_the_same_answer(variant, answers):
    assert check([BUILD / "ringcheck-llvm19"], variant) == answers[variant]


def test_the_llvm_19_program_has_no_other_llvm():
    libraries = run(shutil.which("ldd"), BUILD / "ringcheck-llvm19").split()
    assert [name for name in libraries if name.startswith("libLLVM")] == ["libLLVM.so.19.1"]


def test_no_compiler_cache_can_give_the_binary_an_older_prover():
    prover = (BUILD / "ringcheck-prover").read_bytes()
    assert hashlib.sha256(prover).hexdigest() in (BUILD / "prover_files.cc").read_text()
    assert (BUILD / "ringcheck-portable").read_bytes().count(prover) == 1


def test_the_binary_proves_by_induction_in_a_bare_root(root):
    ring = "pull-credits.ring", "-DSLOTS=128", "-DDEPTH=256", "-DMESSAGES=any", "--json", "--workers=1"
    bare, usual = (json.loads(run(*program, "check", *ring, cwd=local.EXAMPLES, RINGCHECK_INDUCTION="1"))
                   for program in (ringcheck_in(root), [BUILD / "ringcheck"]))
    assert bare.items() >= {"verdict": "safe", "method": "induction", "induction": usual["induction"]}.items()
