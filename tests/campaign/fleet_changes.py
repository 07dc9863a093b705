"""Machines that are added, revoked or replaced, and racks that are cut off."""
import contextlib
import functools
import itertools
import signal
import time

from . import COORDINATORS, damage
from .clients import ApiClient
from .faults import Kind, a_rack, both_ways, filter_packets, isolate, links
from .history import now
from .store_faults import return_after_a_replacement
from .testbed import kill, wait_until
from .variants import SMALL

PATIENCE_S = 120


def a_spare(strike):
    return [strike.dice.choice(strike.testbed.spares)]


def all_spares(strike):
    return strike.testbed.spares


def coordinators_from(index, strike):
    return strike.testbed.coordinators[index:] + strike.testbed.coordinators[:index]


@contextlib.contextmanager
def joined(strike):
    """Gives the new names under which the spares work. They then go for good, with or without notice."""
    names = [f"{node.name}-{strike.number}" for node in strike.nodes]
    strike.begin()
    for node, name in zip(strike.nodes, names):
        node.start(name=name)
    yield names
    kill(strike.nodes, strike.dice.choice((signal.SIGTERM, signal.SIGKILL)))
    for node in strike.nodes:
        damage.empty(node.folder, strike.dice)


def add_workers(strike):
    with joined(strike):
        strike.hold(4, 12)


def have_it_prove(strike, name):
    """Submits small jobs to the whole fleet, until that worker has had a part in a `safe`."""
    testbed, deadline = strike.testbed, now() + max(PATIENCE_S, strike.own_moment_s)
    api = ApiClient(testbed.cluster, strike.history, name, itertools.cycle(COORDINATORS).__next__)
    ended = 0
    while name not in strike.moments.provers and now() < deadline:
        call = api.submit([{"key": f"{strike.moments.run}/{ended}", "variant": SMALL[0], "comment": "",
                            "reuse": False, "workers": len(testbed.workers + testbed.spares)}])
        for job in call.get("jobs", ()):
            ended += any(seen["verdict"] for seen in api.wait(job["job"]).get("jobs", ()))
        time.sleep(0.2)


def revoke(strike):
    """The worker is a new one, since each of the others has had a part in much of the night."""
    cluster = strike.testbed.cluster

    def is_revoked():
        return any(cluster.exchange(index, "/revoke", {"workers": [name]})[0] == "ok"
                   for index in COORDINATORS)

    with joined(strike) as [name]:
        have_it_prove(strike, name)
        wait_until(lambda: strike.moments.is_busy(name), 10)
        since = now()
        if not wait_until(is_revoked, PATIENCE_S):
            raise RuntimeError(f"{name} could not be revoked")
        strike.history.add("revocation", since=since, worker=name)
        strike.hold(1, 4)


CHANGE_KINDS = [
    Kind("change: workers are added", all_spares, add_workers, edition=3),
    Kind("change: a worker is revoked", a_spare, revoke, edition=3),
    *[Kind(f"change: the replaced coordinator {index} returns", functools.partial(coordinators_from, index),
           return_after_a_replacement, spoils_a_store=True, edition=3) for index in COORDINATORS],
]


def cut_from_other_workers(strike):
    """The scheduler still hears both sides."""
    others = [node for node in strike.testbed.workers if node not in strike.nodes]
    filter_packets(strike, both_ways(links(strike.nodes, others)), choices_s=(4, 12, 30))


RACK_KINDS = [
    Kind("rack: cut from the other workers", a_rack, cut_from_other_workers, needs_isolation=True, edition=3),
    Kind("rack: isolate", a_rack, isolate, needs_isolation=True, edition=3),
]
