"""Writes a year into a job store by repeating its one night, straight into etcd and in the stored format.

Each copy has texts, results and traces of its own, and each result its own entry, which is the worst case.
"""

import base64
import ctypes
import hashlib
import http.client
import json
import random
import socket
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from pathlib import Path

from harness.local import Json

ZSTD_CHECKSUM_FLAG = 201
KEYS_AT_ONCE = 16
# etcd reads back the writes since its last snapshot, which it takes after 10,000. Most are heartbeats.
HEARTBEATS = 12_000


class Zstd:
    def __init__(self) -> None:
        self.library = ctypes.CDLL("libzstd.so.1")
        self.library.ZSTD_createCCtx.restype = ctypes.c_void_p
        self.context = ctypes.c_void_p(self.library.ZSTD_createCCtx())
        self.library.ZSTD_CCtx_setParameter(self.context, ZSTD_CHECKSUM_FLAG, 1)
        self.buffer = ctypes.create_string_buffer(32 << 20)

    def call(self, name: str, data: bytes, *first: object) -> bytes:
        size = getattr(self.library, name)(*first, self.buffer, ctypes.c_size_t(len(self.buffer)), data,
                                           ctypes.c_size_t(len(data)))
        return ctypes.string_at(self.buffer, size)

    def compress(self, data: bytes) -> bytes:
        return self.call("ZSTD_compress2", data, self.context)

    def expand(self, frame: bytes) -> bytes:
        return self.call("ZSTD_decompress", frame)


def encoded(data: bytes) -> str:
    return base64.b64encode(data).decode()


class Etcd:
    def __init__(self, pid: int):
        self.connection = http.client.HTTPConnection("etcd")
        self.connection.sock = socket.socket(socket.AF_UNIX)
        self.connection.sock.connect(f"/proc/{pid}/cwd/client:0")

    def post(self, route: str, body: Json) -> Json:
        self.connection.request("POST", f"/v3/kv/{route}", json.dumps(body))
        answer: Json = json.loads(self.connection.getresponse().read())
        return self.post(route, body) if "error" in answer else answer

    def read(self, folder: str) -> dict[str, bytes]:
        pairs = self.post("range", {"key": encoded(f"{folder}/".encode()),
                                    "range_end": encoded(f"{folder}0".encode())})["kvs"]
        return {base64.b64decode(pair["key"]).decode(): base64.b64decode(pair["value"]) for pair in pairs}

    def write(self, values: dict[str, bytes]) -> None:
        puts = [{"request_put": {"key": encoded(key.encode()), "value": encoded(value)}}
                for key, value in values.items()]
        for first in range(0, len(puts), KEYS_AT_ONCE):
            self.post("txn", {"success": puts[first:first + KEYS_AT_ONCE]})


class Night:
    def __init__(self, etcd: Etcd):
        self.zstd = Zstd()
        entries = [json.loads(self.zstd.expand(frame)) for frame in etcd.read("log").values()]
        self.last, self.length = entries[-1], len(entries)
        self.jobs = [job for entry in entries for job in entry["change"]["submissions"]]
        self.endings = [ending for entry in entries for ending in entry["change"]["endings"]]
        frames: dict[str, bytes] = {}
        for key, chunk in etcd.read("blob").items():
            name = key.split("/")[1]
            frames[name] = frames.get(name, b"") + chunk
        self.blobs = {name: self.zstd.expand(frame) for name, frame in frames.items()}

    def entry(self, **lists: list[Json]) -> dict[str, bytes]:
        change = {name: lists.get(name, []) if isinstance(last, list) else last
                  for name, last in self.last["change"].items()}
        self.last = {**self.last, "change": change, "id": random.getrandbits(63), "previous": self.last["id"]}
        self.length += 1
        text = json.dumps(self.last, separators=(",", ":"), sort_keys=True)
        return {f"log/{self.length:012}": self.zstd.compress(text.encode())}

    def copy(self, number: int) -> dict[str, bytes]:
        values: dict[str, bytes] = {}

        def blob(name: str) -> str:
            if not name:
                return name
            frame = self.zstd.compress(self.blobs[name] + b" " * number)
            name = hashlib.sha256(frame).hexdigest()[:32]
            values[f"blob/{name}/0000"] = frame
            return name

        shift = number * len(self.jobs)
        night = str(date.fromisoformat(self.jobs[0]["night"]) - timedelta(days=number))
        jobs = [{**job, "job": job["job"] + shift, "key": f"{job['key']}/{number}", "night": night,
                 "text": blob(job["text"]), "identity": random.randbytes(16).hex(),
                 "meaning": random.randbytes(16).hex()} for job in self.jobs]
        values.update(self.entry(submissions=jobs))
        for ending in self.endings:
            own = {name: blob(ending[name]) for name in ("result", "trace")}
            values.update(self.entry(endings=[{**ending, **own, "job": ending["job"] + shift}]))
        return values


def repeat_the_night(pids: list[int], nights: int) -> None:
    """One of `pids` is an etcd's. Every job must have ended, and nothing else may be saved meanwhile."""
    pid = next(pid for pid in pids if Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
    etcd = Etcd(pid)
    night = Night(etcd)
    for number in range(1, nights):
        etcd.write(night.copy(number))

    def beat(count: int) -> None:
        own = Etcd(pid)
        for _ in range(count):
            own.post("deleterange", {"key": encoded(b"barrier")})

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(beat, [HEARTBEATS // 20] * 20))
