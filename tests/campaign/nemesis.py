"""Deals out faults under load, several at once, and keeps them within what the promises cover.

The seed fixes the order of the kinds, and each fault's moment and draws. Which job is at that moment, and so
which nodes are hit, depends on timing.
"""
import contextlib
import itertools
import random
import threading
import time

from .deck import deck
from .faults import pids_of, stopped
from .history import now
from .moments import MOMENTS, Aim
from .testbed import wait_until

AIM_TIMEOUT_S = 6
CATCH_UP_TIMEOUT_S = 120
ABSENCE_S = 12


class Strike:
    """One fault, as its kind sees it."""

    def __init__(self, nemesis, number, kind):
        self.testbed, self.history, self.moments = nemesis.testbed, nemesis.testbed.history, nemesis.moments
        self.number, self.kind, self.own_moment_s = number, kind, nemesis.options.moment_s
        self.dice = random.Random(f"{nemesis.options.seed}/fault-{number}")
        self.aim, self.job, self.nodes = Aim(), None, []

    def take_aim(self, moment):
        """Without a moment, it aims at one of the three oldest jobs, which have the most to lose."""
        timeout_s = self.own_moment_s if self.kind.moment else AIM_TIMEOUT_S
        self.aim = self.moments.wait_for(moment, timeout_s) if moment else Aim()
        running = sorted(self.moments.groups, key=int)
        self.job = self.aim.job if self.aim.job in running else self.dice.choice(running[:3] or [None])
        self.nodes = self.kind.choose(self)
        if self.job != self.aim.job and all(node.index is None for node in self.nodes):
            self.aim = Aim()

    def group(self):
        names = self.moments.groups.get(self.job, ())
        members = [node for node in self.testbed.workers if node.name in names]
        return members or [self.dice.choice(self.testbed.workers)]

    def begin(self, **details):
        self.history.add("fault", number=self.number, kind=self.kind.name, moment=self.aim.moment,
                         job=self.job, nodes=[node.name for node in self.nodes], **details)

    def note(self, node, text):
        self.history.add("note", fault=self.number, node=node.name, text=text)

    def hold(self, *choices_s):
        time.sleep(self.dice.choice(choices_s) * self.dice.uniform(0.8, 1.2))


class Nemesis:
    def __init__(self, testbed, moments, kinds, options):
        self.testbed, self.moments, self.options = testbed, moments, options
        self.plan = zip(range(1, options.faults + 1), deck(kinds, options.seed))
        self.lock, self.stores = threading.Lock(), threading.Lock()
        self.claimed = set()
        self.halted = False

    def begin_calmly(self, seconds):
        """No fault for so long, and then one short absence: half of a large job's group is paused."""
        history, since = self.testbed.history, now()
        time.sleep(seconds)
        history.add("calm", since=since)
        if not (found := wait_until(self.moments.large_groups, 60)):
            raise RuntimeError("no large job had a group to pause")
        (job, group), since = found[0], now()
        names = sorted(group)[:len(group) // 2]
        with stopped(pids_of(node for node in self.testbed.workers if node.name in names)):
            time.sleep(max(0, since + ABSENCE_S - now()))
        time.sleep(5)
        history.add("absence", since=since, job=job, nodes=names)

    def deal(self):
        """Strikes until the plan is done. Each thread that calls this adds one fault at a time."""
        while not self.halted:
            with self.lock:
                number, kind = next(self.plan, (None, None))
            if kind is None:
                return
            try:
                self.strike(Strike(self, number, kind))
            except Exception:
                self.halted = True
                raise

    def strike(self, strike):
        with self.three_good_stores() if strike.kind.spoils_a_store else contextlib.nullcontext():
            moment = strike.kind.moment or strike.dice.choice((*MOMENTS, None, None))
            for attempt in itertools.count():
                if self.halted:
                    return
                strike.take_aim(moment if attempt < 3 else None)
                if self.claim(strike.nodes):
                    break
                time.sleep(0.05)
            strike.kind.harm(strike)
            self.testbed.history.add("repair", fault=strike.number)
            with self.lock:
                self.claimed -= set(strike.nodes)
        strike.hold(self.options.gap_s)

    def claim(self, nodes):
        with self.lock:
            for node in self.testbed.nodes:
                if node not in self.claimed and node.has_died():
                    node.start()
            if not nodes or self.claimed & set(nodes):
                return False
            self.claimed |= set(nodes)
            return True

    @contextlib.contextmanager
    def three_good_stores(self):
        """No second store is spoilt before the first has been refilled, so a job always keeps a copy."""
        with self.stores:
            self.await_coordinators()
            yield
            self.await_coordinators()

    def await_coordinators(self):
        if not self.halted and not wait_until(self.testbed.all_ready, CATCH_UP_TIMEOUT_S):
            message = f"the three were not ready within {CATCH_UP_TIMEOUT_S} s"
            self.testbed.history.add("trouble", node="coordinators", message=message)
            self.halted = True
