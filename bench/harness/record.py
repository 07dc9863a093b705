"""What a night has given so far, and its file of JSON lines, from which a run goes on. Thread-safe."""

import json
import os
import threading
from pathlib import Path

from harness.judge import Finished
from harness.local import Json
from harness.manifest import Job


class Record:
    """A row is the `start`, a job that is `sent`, an `answer`, a look at the `fleet`, or the `end`."""

    def __init__(self, file: Path | None):
        self.file = file
        self.lock = threading.Lock()
        text = file.read_bytes() if file and file.exists() else b""
        self.whole_bytes = text.rfind(b"\n") + 1  # A run that was killed may have left half a line.
        self.saved: list[Json] = [json.loads(line) for line in text[:self.whole_bytes].splitlines()]

    def add(self, kind: str, **fields: object) -> None:
        row: Json = {"row": kind, **fields}
        with self.lock:
            self.saved.append(row)
            if self.file:
                with self.file.open("ab") as file:
                    os.truncate(self.file, self.whole_bytes)
                    self.whole_bytes += file.write(json.dumps(row).encode() + b"\n")

    def rows(self, kind: str) -> list[Json]:
        with self.lock:
            return [row for row in self.saved if row["row"] == kind]

    def sent(self, probes: bool) -> dict[str, Job]:
        return {row["key"]: Job(**row["job"]) for row in self.rows("sent") if row["probe"] == probes}

    def unanswered(self, probes: bool) -> dict[str, Job]:
        answered = {row["key"] for row in self.rows("answer")}
        return {key: job for key, job in self.sent(probes).items() if key not in answered}

    def finished(self, probes: bool) -> list[Finished]:
        jobs = self.sent(probes)
        return [Finished(jobs[row["key"]], row["result"], row["trace"], row["wait_s"])
                for row in self.rows("answer") if row["key"] in jobs]
