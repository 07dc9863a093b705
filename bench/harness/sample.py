"""What a job costs on one thread, from the first seconds of `check` at the job's real size.

A result that a limit cut short cannot tell the search's time from that of compiling and of earlier tries. So
this reads the progress that `check` shows on a terminal, and the processor time used at each line.
"""

import json
import os
import pty
import re
import signal
import subprocess
import tempfile
import termios
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from harness import local

PROGRESS = re.compile(r"([\d,]+) states?(?: of about [\d,]+ to [\d,]+)?, (depth|message) ([\d,]+),")
WARM_STATES = 500_000  # Up to here, a search may still lack its compiled code.
MOST_EARLIER_SEARCH_S = 60


@dataclass
class Line:
    states: int
    unit: str  # "depth" by levels, "message" by stretches.
    reached: int
    cpu_s: float


@dataclass
class Sample:
    lines: list[Line]  # Of the last search.
    result: local.Json | None  # If the job ended.
    cpu_s: float
    peak_mib: int

    @property
    def method(self) -> str:
        return "stretches" if self.lines and self.lines[-1].unit == "message" else "levels"

    @property
    def state_s(self) -> float:
        """The processor time of each further state. For a job that ended, all its time is counted."""
        if self.result:
            return self.cpu_s / max(1, int(self.result["states"]))
        first, last = self.lines[0], self.lines[-1]
        return (last.cpu_s - first.cpu_s) / (last.states - first.states)


def cpu_s(pid: int) -> float:
    ticks = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def sample(family: str, defines: local.Defines, seconds: float, long: bool) -> Sample:
    """Runs the job until it ends, or one of its searches has had that much processor time.

    A `long` job should go by stretches, so a search by levels is taken for one that it will give up."""
    screen, terminal = pty.openpty()
    termios.tcsetwinsize(terminal, (24, 1000))
    command = [local.RINGCHECK, "check", str(local.family_file(family)), *local.flags(defines),
               "--json", "--workers=1", "--memory=3G"]
    lines: list[Line] = []
    with tempfile.TemporaryFile() as output, open(screen) as shown, subprocess.Popen(
            command, stdout=output, stderr=terminal, env={**os.environ, "TERM": "xterm"}) as process:
        os.close(terminal)
        with suppress(OSError):  # That is how a terminal ends.
            for states, unit, reached in (found for text in shown for found in PROGRESS.findall(text)):
                line = Line(int(states.replace(",", "")), unit, int(reached.replace(",", "")),
                            cpu_s(process.pid))
                if lines and line.states == lines[-1].states:
                    continue
                if lines and not WARM_STATES <= lines[-1].states < line.states:
                    lines.clear()
                lines.append(line)
                if line.cpu_s - lines[0].cpu_s >= (MOST_EARLIER_SEARCH_S if long and unit == "depth"
                                                   else seconds):
                    os.kill(process.pid, signal.SIGKILL)
                    break
        _, status, usage = os.wait4(process.pid, 0)
        code = os.waitstatus_to_exitcode(status)
        if code not in (0, 1, -signal.SIGKILL):
            raise RuntimeError(f"{' '.join(command)} exited with {code}")
        output.seek(0)
        return Sample(lines, json.load(output) if code >= 0 else None, usage.ru_utime + usage.ru_stime,
                      usage.ru_maxrss // 1024)
