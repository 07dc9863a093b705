"""The sweeps of bench/cliffs: each protocol along each of its sizes, and the jumps in what they cost."""

import math
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Sequence

from harness import local

JUMP = 3.0  # Times the fitted curve.

# The sizes that are counted, and those at which a state's cost is sampled.
SIZES = {
    "slots": ([2, 4, 8, 12, 16, 24, 32, 48, 64, 100, 128, 180, 256, 384, 512], [8, 64, 256]),
    "window": ([2, 4, 6, 8, 12, 16, 24, 32, 48, 64], [4, 16, 64]),
    "depth": ([4, 64, 512], [4, 64, 512]),
    "length": ([4, 16, 64, 256, 1024, 4096], [16, 4096]),
}

Shape = Callable[[int, int, int], dict[str, int]]  # From slots, window and messages to a protocol's params.


def ring(slots: int, window: int, messages: int) -> dict[str, int]:
    return {"SLOTS": slots, "WINDOW": window, "MESSAGES": messages}


def by_depth(slots: int, window: int, messages: int) -> dict[str, int]:
    return {"SLOTS": slots, "DEPTH": 2 * window, "MESSAGES": messages}


def no_window(slots: int, _window: int, messages: int) -> dict[str, int]:
    return {"SLOTS": slots, "MESSAGES": messages}


@dataclass
class Sweep:
    name: str
    shape: Shape
    along: str
    is_steep: bool  # Its states grow so fast that only tiny sizes can be counted.
    setting: str = ""  # NAME=VALUE, where one file has several protocols.

    @property
    def title(self) -> str:
        return f"{self.name} {self.setting}".strip()

    @property
    def file(self) -> Path:
        return local.BENCH.parent / f"{self.name}.ring"

    def counted_sizes(self) -> list[int]:
        return list(range(1, 7)) if self.is_steep and self.along != "depth" else SIZES[self.along][0]

    def defines(self, size: int) -> dict[str, int | str]:
        """Along `depth`, the window is wider than the ring, so the queues grow and the states need not."""
        laps = size if self.is_steep and size < 7 else 2 * size + 1
        few = 2 if self.is_steep else 5
        sizes = self.shape(*{"slots": (size, 2, laps), "window": (size, size, laps), "depth": (2, size, few),
                             "length": (2, 2, size)}[self.along])
        name, _, value = self.setting.partition("=")
        return {**sizes, **({name: value} if name else {})}


def sweeps(folder: str, names: str, shape: Shape = ring, alongs: Sequence[str] = tuple(SIZES),
           is_steep: bool = False) -> list[Sweep]:
    return [Sweep(f"{folder}/{name}", shape, along, is_steep) for name in names.split() for along in alongs]


NO_WINDOW = "slots", "length"
SWEEPS = [
    *sweeps("bench", "failover-ring", lambda slots, window, messages: by_depth(slots, 2 * window, messages)),
    *sweeps("examples", "credit-ring cursor-rewind fetch-add-tail rendezvous standby-replay striped-flush"),
    *sweeps("examples", "pull-credits", by_depth),
    *sweeps("examples", "reconnect", no_window, NO_WINDOW),
    *sweeps("examples", "nccl-port-failover shared-inbox", no_window, NO_WINDOW, is_steep=True),
    *sweeps("examples", "persistent-log", lambda slots, _window, _messages: {"MESSAGES": slots}, ["slots"]),
    *sweeps("examples", "rsocket-credits", lambda slots, _, messages: {"HALF": slots, "BYTES": messages},
            NO_WINDOW, is_steep=True),
    *sweeps("bench/coupled-night", "faa-revoke failback-arm"),
    *sweeps("bench/coupled-night", "duplex-credits mpsc-tickets srd-reorder stripes-flush", is_steep=True),
    *[Sweep("bench/relay", ring, "window", True, f"PUBLISH={verb}")
      for verb in "WRITE FLUSH READ ADD".split()],
    # These differ from the examples in little but their settings.
    *sweeps("bench/wide-night", "credit-ring cursor-rewind fetch-add-tail standby-replay striped-flush",
            alongs=["slots"]),
]


class Curve:
    """A power law through the last point that did not jump. Its power is the largest that the two points
    before give, and at least `least_power`."""

    def __init__(self, least_power: float, is_fitted: bool = True) -> None:
        self.least_power = least_power
        self.is_fitted = is_fitted
        self.points: list[tuple[int, float]] = []

    def growth_to(self, size: int) -> float:
        if not self.points:
            return 1
        last_size, last = self.points[-1]
        powers = [math.log(last / value) / math.log(last_size / at) for at, value in self.points[-3:-1]]
        return float((size / last_size) ** max([self.least_power, *powers * self.is_fitted]))

    def at(self, size: int) -> float:
        """A fit takes two points."""
        return self.points[-1][1] * self.growth_to(size) if len(self.points) > self.is_fitted else math.inf

    def add(self, size: int, value: float) -> float:
        """Gives the factor by which the value jumps, or 0."""
        if (factor := value / self.at(size)) > JUMP:
            return factor
        self.points.append((size, value))
        return 0
