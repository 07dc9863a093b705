"""Clusters off loopback. The first test runs the others in a network namespace that has such addresses."""
import contextlib
import http.client
import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from local_cluster import COORDINATORS, RINGCHECK, ROOT, LocalCluster, eventually

INSIDE = "RINGCHECK_TLS_TEST_INSIDE"
HOSTS = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
OLD_FILES = Path(__file__).parent / "files-of-0.1.0"
ALL_PROTOCOLS = 3
UNSHARE = ["unshare", "--map-root-user", "--net"]


class RemoteCluster(LocalCluster):
    """It starts from the files of 0.1.0. Each machine then gets only the files that are meant for it."""

    def __init__(self, folder):
        super().__init__(folder, 7400)
        shutil.copytree(OLD_FILES, folder, dirs_exist_ok=True)
        self.ada = (OLD_FILES / "ada.token").read_text().strip()  # Until a cluster is founded.

    def upgrade(self, *flags):
        assert self.run("credentials", "--dir", self.dir, *flags).returncode == 0

    def machine(self, name, *keys):
        (self.dir / name / "credentials").mkdir(parents=True, exist_ok=True)
        for key in keys:
            shutil.copy(self.dir / "credentials" / key, self.dir / name / "credentials")
        return shutil.copy(self.file, self.dir / name)

    def start(self, name, file, *arguments):
        with open(self.dir / f"{name}.log", "w") as log:
            command = [RINGCHECK, *arguments, "--cluster", file, "--dir", self.dir / name / "data"]
            self.spawn(list(map(str, command)), stdout=log, stderr=log)

    def start_coordinators(self, *flags):
        for index in COORDINATORS:
            file = self.machine(f"c{index}", "coordinator.key", "worker.key")
            self.start(f"c{index}", file, "coordinator", "--index", index, "--listen", HOSTS[index], *flags)
        eventually(lambda: all(map(listens, HOSTS)))
        assert self.run("found", "--dir", self.dir / "c0" / "data").returncode == 0
        eventually(lambda: "the gate opens" in (self.dir / "c0.log").read_text())
        self.ada = self.run("token", "ada").stdout.strip()

    def as_user(self, *arguments):
        return self.run(*arguments, "--cluster", self.machine("user"), token=self.ada)

    def await_service(self, *flags):
        eventually(lambda: self.as_user("status", *flags).returncode == 0)

    def refusal(self):
        done = self.as_user("status", "--patience", "0.01")
        assert done.returncode == 4
        return done.stderr


def listens(host):
    with socket.socket() as probe:
        return probe.connect_ex((host, 7400)) == 0


def get(connection, path, token=""):
    with contextlib.closing(connection):
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response, response.read()


@contextlib.contextmanager
def captured():
    """Every packet in this namespace, as one string of bytes."""
    packets, done = bytearray(), threading.Event()

    def record():
        while True:
            try:
                packets.extend(tap.recv(1 << 17))
            except TimeoutError:
                if done.is_set():
                    return

    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS)) as tap:
        tap.settimeout(0.005)
        recorder = threading.Thread(target=record)
        recorder.start()
        try:
            yield packets
        finally:
            done.set()
            recorder.join()


def openssl(folder, arguments):
    subprocess.run(["openssl", *arguments.split()], cwd=folder, check=True, capture_output=True)


def certify(folder, hosts=HOSTS, days=1, authority="own"):
    """Writes api.crt as an operator would, and gives the coordinator's flags for it."""
    new_key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    if not (folder / "api.key").exists():
        openssl(folder, f"req {new_key} -subj /CN=api -keyout api.key -out api.csr")
    if not (folder / f"{authority}.crt").exists():
        openssl(folder, f"req -x509 {new_key} -subj /CN={authority} -keyout {authority}.key "
                        f"-out {authority}.crt")
    (folder / "names").write_text("subjectAltName=" + ",".join(f"IP:{host}" for host in hosts))
    openssl(folder, f"x509 -req -in api.csr -CA {authority}.crt -CAkey {authority}.key -days {days} "
                    "-extfile names -out draft.crt")
    (folder / "draft.crt").replace(folder / "api.crt")
    return ["--tls-cert", folder / "api.crt", "--tls-key", folder / "api.key"]


@pytest.fixture
def cluster(tmp_path):
    made = RemoteCluster(tmp_path)
    yield made
    for child in made.children:
        child.kill()
        child.wait()
    for data in tmp_path.glob("*/data"):
        shutil.rmtree(data, ignore_errors=True)


def test_in_a_namespace(tmp_path):
    if subprocess.run([*UNSHARE, "true"], capture_output=True).returncode != 0:
        pytest.skip("this machine gives no network namespaces")
    setup = "".join(f"ip address add {host}/32 dev lo && " for host in HOSTS)
    setup += 'ip link set lo up && exec "$@"'
    tests = [sys.executable, "-m", "pytest", "-q", f"--basetemp={tmp_path}/inside",
             f"{__file__}::TestOffLoopback"]
    done = subprocess.run([*UNSHARE, "sh", "-c", setup, "sh", *tests], env={**os.environ, INSIDE: "1"},
                          text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr


class TestOffLoopback:
    __test__ = INSIDE in os.environ

    def test_nothing_crosses_in_the_clear(self, cluster):
        cluster.upgrade()
        mark = "a-remark-that-only-its-readers-may-see"
        variant = cluster.dir / "lanes.ring"
        variant.write_text((ROOT / "examples" / "lanes.ring").read_text() + f"// {mark}\n")
        with captured() as packets:
            cluster.start_coordinators()
            for index, host in enumerate(HOSTS):
                cluster.start(f"w{index}", cluster.machine(f"w{index}", "worker.key"), "worker",
                              "--listen", host, "--name", f"worker-named-{index}", "--memory", "500M")
            tls = ssl.create_default_context(cafile=cluster.dir / "ca.crt")
            tls.verify_flags |= ssl.VERIFY_X509_STRICT
            eventually(lambda: get(http.client.HTTPSConnection(HOSTS[1], 7400, context=tls),
                                   "/api/v1/workers", cluster.ada)[1].count(b'"idle"') == 3)
            done = cluster.as_user("submit", variant, "-D", "LANES=4", "-D", "STATES=20", "--workers", 3,
                                   "--exhaustive", "--wait", "--json")
            job = json.loads(done.stdout)
            assert (job["verdict"], job["states"], job["workers"], job["user"]) == ("safe", 20 ** 4, 3, "ada")
            for child in cluster.children:
                child.kill()
        keys = [path.read_text().strip() for path in (cluster.dir / "credentials").glob("*.key")]
        secrets = [cluster.ada, mark, "worker-named", "lanes.ring", "/raft/", '"call"', "Bearer", *keys]
        assert len(packets) > 500_000
        assert [text for text in secrets if text.encode() in packets] == []
        assert not any(bytes.fromhex(key) in packets for key in keys)

    def test_old_files_name_the_step_and_plain_http_must_be_asked_for_at_both_ends(self, cluster):
        cluster.start_coordinators()
        worker = ["worker", "--dir", cluster.dir / "w", "--listen", HOSTS[0],
                  "--cluster", cluster.machine("w", "worker.key")]
        for refused in (cluster.as_user("status"), cluster.run(*worker, timeout_s=30)):
            assert refused.returncode == 2 and "run `ringcheck credentials --dir DIR`" in refused.stderr
        cluster.upgrade()
        cluster.await_service()
        assert "use https://" in cluster.as_user("status", "--plain-http", "--patience", "0.01").stderr
        page, _ = get(http.client.HTTPConnection(HOSTS[0], 7400), "/")
        assert (page.status, page.headers["Location"]) == (307, f"https://{HOSTS[0]}:7400/")

    def test_behind_a_proxy_the_api_is_plain_too(self, cluster):
        cluster.upgrade()
        cluster.start_coordinators("--plain-http")
        with captured() as packets:
            cluster.await_service("--plain-http")
            assert cluster.as_user("status").returncode == 0
            for child in cluster.children:
                child.kill()
        assert cluster.ada.encode() in packets  # So the capture would show a token.

    def test_a_server_without_tls_never_sees_the_token(self, cluster):
        cluster.upgrade()
        for host in HOSTS:
            cluster.spawn(
                [sys.executable, "-m", "http.server", "--bind", host, "7400"], cwd=OLD_FILES.parent,
                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        eventually(lambda: all(map(listens, HOSTS)))
        with captured() as packets:
            cluster.refusal()
        assert packets and cluster.ada.encode() not in packets

    @pytest.mark.parametrize("flaw,cause", [({"days": -1}, "has expired"),
                                            ({"hosts": ["192.0.2.9"]}, "is for another host than 192.0.2."),
                                            ({"authority": "foreign"}, "is not from an authority")])
    def test_a_bad_certificate_is_named_and_a_renewed_one_is_taken_up(self, cluster, flaw, cause):
        certify(cluster.dir)
        cluster.upgrade("--api-ca", cluster.dir / "own.crt")
        cluster.upgrade()
        cluster.start_coordinators(*certify(cluster.dir, **flaw))
        assert cluster.refusal().count(f"its certificate {cause}") == 3
        if "days" in flaw:
            certify(cluster.dir)
            cluster.await_service()

    def test_another_clusters_coordinators_are_not_trusted(self, cluster):
        cluster.start_coordinators()
        shutil.rmtree(cluster.dir / "credentials")
        cluster.upgrade("--coordinators", ",".join(HOSTS))
        assert cluster.refusal().count("is not from an authority") == 3

    def test_a_coordinator_does_not_start_with_the_wrong_key(self, cluster):
        flags = [*certify(cluster.dir)[:3], cluster.dir / "own.key"]
        done = cluster.run("coordinator", "--index", 0, "--dir", cluster.dir / "c" / "data", *flags,
                           timeout_s=30)
        assert done.returncode == 2 and "own.key as the certificate's key" in done.stderr
