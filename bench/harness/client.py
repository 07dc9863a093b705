"""A client of the coordinators' HTTP API (docs/api.md) that rides out their failures. Thread-safe."""

import http.client
import json
import os
import re
import ssl
import time
from pathlib import Path

from harness.local import Json
from harness.manifest import Job

PATIENCE_S = 300
WAIT_S = 10
RETRIED_STATUSES = (429, 503, 504)


def is_loopback(host: str) -> bool:
    return re.fullmatch(r"localhost|::1|127(\.\d+){3}", host) is not None


class Client:
    def __init__(self, cluster_file: Path):
        cluster = json.loads(cluster_file.read_text())
        token_file = cluster_file.parent / cluster["credentials"] / "token"
        token = os.environ.get("RINGCHECK_TOKEN") or token_file.read_text().strip()
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.addresses = [(node["host"], node["api_port"]) for node in cluster["coordinators"]]
        self.current = 0
        self.tls = None
        self.authority = cluster_file.parent / "ca.crt"
        # As the command line decides it.
        if cluster.get("api_ca") or not all(is_loopback(host) for host, _ in self.addresses):
            trusted = cluster.get("authority", "") + cluster.get("api_ca", "")
            self.tls = ssl.create_default_context(cadata=trusted or None)

    def connection(self, index: int) -> http.client.HTTPConnection:
        if self.tls is None:
            return http.client.HTTPConnection(*self.addresses[index], timeout=WAIT_S + 5)
        return http.client.HTTPSConnection(*self.addresses[index], timeout=WAIT_S + 5, context=self.tls)

    def request(self, route: str, body: Json | None = None) -> bytes:
        """Every request that is sent here can be repeated safely: submissions carry keys."""
        deadline = time.monotonic() + PATIENCE_S
        while time.monotonic() < deadline:
            asked = self.current
            connection = self.connection(asked)
            try:
                connection.request("GET" if body is None else "POST", "/api/v1/" + route,
                                   None if body is None else json.dumps(body), self.headers)
                response = connection.getresponse()
                text = response.read()
                if response.status < 400:
                    return text
                problem = text.decode(errors="replace")
                if response.status not in RETRIED_STATUSES:
                    raise RuntimeError(f"{route} was refused: {problem}")
            except (OSError, http.client.HTTPException) as error:
                problem = str(error)
            finally:
                connection.close()
            self.current = (asked + 1) % len(self.addresses)
            time.sleep(0.1)
        raise RuntimeError(f"{route} got no answer in {PATIENCE_S} s: {problem}")

    def call(self, route: str, body: Json | None = None) -> Json:
        answer: Json = json.loads(self.request(route, body))
        return answer

    def submit(self, user: str, jobs: dict[str, Job]) -> list[str]:
        """The ids of the jobs. Each key is searched once, even if the cluster knows its variant."""
        def entry(key: str, job: Job) -> Json:
            variant = {"files": [{"name": job.path.name, "text": job.path.read_text()}],
                       "defines": {name: str(value) for name, value in job.defines.items()}}
            return {"variant": variant, "key": key, "reuse": False,
                    **({"trace": job.trace} if job.trace else {})}

        saved = self.call("jobs", {"user": user, "jobs": [entry(*item) for item in jobs.items()]})
        return [job["job"] for job in saved["jobs"]]

    def finished(self, ids: list[str]) -> list[Json]:
        """Those of the jobs that have finished. Waits a while if there are none."""
        return list(self.call("wait", {"jobs": ids, "timeout_s": WAIT_S, "finished_only": True})["jobs"])
