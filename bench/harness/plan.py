"""The jobs of a night, drawn from a seed and a calibration table."""

import bisect
import itertools
import math
import random
from dataclasses import dataclass, replace

from harness import local
from harness.calibration import Bug, Shape, Table

ALL = ["credit-ring", "fetch-add-tail", "standby-replay", "striped-flush", "pull-credits", "cursor-rewind",
       "rendezvous", "shared-inbox"]
# Held-out families are never profiled or tuned for, so they show what a new design can expect.
HELD_OUT = ["rendezvous"]
TUNED = [family for family in ALL if family not in HELD_OUT]

# The ordinary night: how many jobs lie between which numbers of states.
ORDINARY = [(150, 1e3, 1e6), (90, 1e6, 1e8), (42, 1e8, 1e9), (15, 1e9, 5e9)]
RUNAWAYS = 3
BROKEN_SHARE = 0.25
WORST_JOBS = 300
WORST_STATES = 5e9
STATE_LIMIT = 1.2e10  # A job's default, at which a runaway ends.
PROBE_STATES = 1e3, 5e5
WIDE_STATES = 200_000  # For each message.

USERS = [f"user{number:02}" for number in range(40)]
HEAVY_USERS = 3
HEAVY_SHARE = 0.8

USUAL_MESSAGES = 150  # About 1,000 levels. Longer rings are drawn only if no shape is wide enough.
MOST_MESSAGES = 4000
TOLERANCE = 1.15


@dataclass
class Job:
    family: str
    defines: local.Defines
    verdict: str
    states: int
    exact: bool  # Whether `states` is the count under --exhaustive, or only an estimate.
    user: str = "prober"  # Until the job is dealt to one of USERS.
    max_states: int | None = None
    workers: int | None = None
    exhaustive: bool = False
    seconds: float = 0  # What it takes on one thread, if that is known.
    kind: str = ""  # Of its violation, if that is known.
    sweep: int = 0  # Jobs with the same number above 0 have counts that are linear in their lengths.
    rehearsal: int = 0  # The first that has this job, or 0.

    @property
    def name(self) -> str:
        return f"{self.family} {local.describe(self.defines)}"

    @property
    def length(self) -> int:
        return int(self.defines[length_parameter(self.family)])

    @property
    def shape(self) -> str:
        """Its name without its length."""
        rest = {name: value for name, value in self.defines.items() if name != length_parameter(self.family)}
        return f"{self.family} {local.describe(rest)}"

    def is_wide(self, states: int) -> bool:
        return length_parameter(self.family) in self.defines and states >= WIDE_STATES * self.length


def length_parameter(family: str) -> str:
    return "BYTES" if family == "rsocket-credits" else "MESSAGES"


def ratio(a: float, b: float) -> float:
    return max(a / b, b / a)


def nearest_messages(shape: Shape, states: float) -> int:
    above = 1 + bisect.bisect_left(range(1, MOST_MESSAGES), states, key=shape.states)
    return min(above, max(above - 1, 1), key=lambda messages: ratio(shape.states(messages), states))


class Planner:
    """`share` scales the number of jobs, and `size` the states of each."""

    def __init__(self, table: Table, families: list[str], seed: int, share: float, size: float, exact: bool):
        self.shapes = {name: [shape for shape in table.shapes if shape.family == name] for name in families}
        self.bugs = [bug for bug in table.bugs if bug.family in families]
        self.random = random.Random(seed)
        self.share, self.size, self.exact = share, size, exact
        self.turn = self.random.randrange(len(families))
        self.unused_probes: dict[str, list[Job]] = {"safe": [], "violation": []}

    def ordinary(self) -> list[Job]:
        sizes = [self.between(low, high) * self.size
                 for count, low, high in ORDINARY for _ in range(self.scaled(count))]
        runaways = [self.runaway() for _ in range(self.scaled(RUNAWAYS))]
        # A search ends at its first violation, so only a job that is no larger than some bug can have one.
        largest = max(bug.states for bug in self.bugs)
        small = [at for at, states in enumerate(sizes) if states <= largest]
        wanted = round(BROKEN_SHARE * (len(sizes) + len(runaways)))
        broken = self.random.sample(small, min(wanted, len(small)))
        jobs = [(self.broken if at in broken else self.correct)(states) for at, states in enumerate(sizes)]
        return self.deal(jobs + runaways)

    def worst(self) -> list[Job]:
        return self.deal([self.correct(WORST_STATES * self.size * self.random.uniform(0.9, 1.1))
                          for _ in range(self.scaled(WORST_JOBS))])

    def single(self) -> list[Job]:
        """1e10 states at full size. Their number is known for any build."""
        lanes = 5
        states = max(3, round(100 * self.size ** (1 / lanes)))
        return [Job("lanes", {"LANES": lanes, "STATES": states}, "safe", states ** lanes, True,
                    exhaustive=True)]

    def listed(self, jobs: list[Job]) -> list[Job]:
        """A share takes jobs evenly by size, from those of up to `size` times the largest."""
        by_size = sorted(jobs, key=lambda job: job.states)
        by_size = [job for job in by_size if job.states <= by_size[-1].states * self.size]
        count = min(self.scaled(len(jobs)), len(by_size))
        return self.deal([by_size[int((at + 0.5) * len(by_size) / count)] for at in range(count)])

    def probe(self) -> Job:
        """A small job, whatever the size of the night. None comes twice until the safe ones are used up."""
        unused = self.unused_probes
        if not unused["safe"]:
            unused["violation"] = [self.with_bug(bug) for bug in self.bugs if bug.states <= PROBE_STATES[1]]
            unused["safe"] = [self.with_length(shape, messages)
                              for shapes in self.shapes.values() for shape in shapes
                              for messages in range(1, USUAL_MESSAGES)
                              if PROBE_STATES[0] <= shape.states(messages) <= PROBE_STATES[1]]
        states = self.between(*PROBE_STATES)
        jobs = unused["violation" if unused["violation"] and self.random.random() < BROKEN_SHARE else "safe"]
        return jobs.pop(min(range(len(jobs)), key=lambda at: ratio(jobs[at].states, states)))

    def scaled(self, count: int) -> int:
        return max(1, round(count * self.share))

    def between(self, low: float, high: float) -> float:
        return math.exp(self.random.uniform(math.log(low), math.log(high)))

    def correct(self, states: float) -> Job:
        """The families take turns. Within one, any shape that comes close enough is as likely as another."""
        self.turn += 1
        shapes = list(self.shapes.values())[self.turn % len(self.shapes)]

        def misfit(choice: tuple[Shape, int]) -> tuple[float, int]:
            shape, messages = choice
            return max(ratio(shape.states(messages), states), TOLERANCE), max(messages, USUAL_MESSAGES)

        choices = [(shape, nearest_messages(shape, states)) for shape in shapes]
        self.random.shuffle(choices)
        return self.with_length(*min(choices, key=misfit))

    def with_length(self, shape: Shape, messages: int) -> Job:
        return Job(shape.family, {**shape.defines, "MESSAGES": messages}, "safe", shape.states(messages),
                   self.exact and (shape.exact or messages <= len(shape.counts)))

    def broken(self, states: float) -> Job:
        nearest = sorted(self.bugs, key=lambda bug: ratio(bug.states, states))[:4]
        return self.with_bug(self.random.choice(nearest))

    def with_bug(self, bug: Bug) -> Job:
        return Job(bug.family, bug.defines, "violation", bug.states, self.exact)

    def runaway(self) -> Job:
        limit = round(STATE_LIMIT * self.size)
        endless = self.correct(3 * limit)
        return replace(endless, verdict="incomplete", states=limit, exact=False, max_states=limit,
                       exhaustive=True)

    def deal(self, jobs: list[Job]) -> list[Job]:
        """Shuffles the jobs, and gives a few users most of the work."""
        self.random.shuffle(jobs)
        heavy = total = 0
        light_users = itertools.cycle(USERS[HEAVY_USERS:])
        for job in sorted(jobs, key=lambda job: -job.states):
            total += job.states
            if heavy + job.states / 2 <= HEAVY_SHARE * total:
                heavy += job.states
                job.user = self.random.choice(USERS[:HEAVY_USERS])
            else:
                job.user = next(light_users)
        return jobs
