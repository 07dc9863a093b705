"""The history file: one JSON record a line. Each has a `type`, and all but `result` a `time`."""
import hashlib
import json
import threading
import time

FORMAT = 4
WALL_OFFSET_S = time.time() - time.monotonic()


def now():
    """Seconds since 1970, on a clock that never steps."""
    return WALL_OFFSET_S + time.monotonic()


def sha256(data):
    return hashlib.sha256(data).hexdigest()


class History:
    """Appends records, and shows each to the listeners. Thread-safe.

    A finished job is written once, as a `result` record, and from then on as its hash.
    """

    def __init__(self, path):
        self.file = open(path, "x", buffering=1)
        self.lock = threading.Lock()
        self.written = set()
        self.listeners = []

    def add(self, record_type, **fields):
        record = {"type": record_type, "time": now(), **fields}
        with self.lock:
            shortened = {"jobs": list(map(self.shorten, record["jobs"]))} if "jobs" in record else {}
            self.write({**record, **shortened})
        for listener in self.listeners:
            listener(record)
        return record

    def shorten(self, job):
        if job["state"] != "finished":
            return job
        name = sha256(json.dumps(job, sort_keys=True).encode())[:24]
        if name not in self.written:
            self.written.add(name)
            self.write({"type": "result", "name": name, "job": job})
        return name

    def write(self, record):
        self.file.write(json.dumps(record, separators=(",", ":")) + "\n")


def read_history(*paths):
    """The records of these files by time, as they were given to History.add."""
    records, results = [], {}
    for path in paths:
        with open(path) as lines:
            for record in map(json.loads, lines):
                if record["type"] == "result":
                    results[record["name"]] = record["job"]
                    continue
                if record["type"] == "start" and record["format"] != FORMAT:
                    raise ValueError(f"{path} has format {record['format']}, not {FORMAT}")
                if "jobs" in record:
                    record["jobs"] = [results[job] if isinstance(job, str) else job for job in record["jobs"]]
                records.append(record)
    return sorted(records, key=lambda record: record["time"])
