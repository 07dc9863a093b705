"""The kinds of fault. A kind is a choice of nodes and a harm, which also repairs them.

Both are functions of a Strike (nemesis.py). A harm calls strike.begin() just before it takes effect.
"""
import contextlib
import ctypes
import dataclasses
import functools
import itertools
import os
import shutil
import signal
import time
from typing import Callable

from . import damage
from .gauges import overflow_files
from .history import now
from .testbed import RACKS, Node, kill, send, wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def a_member(strike):
    return [strike.dice.choice(strike.group())]


def the_group_leader(strike):
    leader = strike.testbed.group_leader(strike.job)
    named = [node for node in strike.group() if node.name == leader]
    return named or (strike.group() if len(strike.group()) == 1 else [])


def the_group(strike):
    return strike.group()


def the_members_with_logs(strike):
    return [node for node in strike.group() if damage.holds_data(node.data / str(strike.job))]


def a_member_with_logs(strike):
    members = the_members_with_logs(strike)
    return members and [strike.dice.choice(members)]


def a_worker_that(condition, strike):
    """Any member, if no such worker turns up soon."""
    found = wait_until(lambda: list(filter(condition, strike.testbed.workers)), 5)
    return [strike.dice.choice(found)] if found else a_member(strike)


an_overflowing_worker = functools.partial(a_worker_that, overflow_files)
a_worker_with_a_child = functools.partial(a_worker_that, Node.children)


def all_workers(strike):
    return strike.testbed.workers


def a_rack(strike):
    workers = strike.testbed.workers
    return workers[workers.index(*a_member(strike)) % RACKS::RACKS]


def a_coordinator(strike):
    coordinators, answered = strike.testbed.coordinators, strike.aim.coordinator
    return [strike.dice.choice(coordinators) if answered is None else coordinators[answered]]


def a_coordinator_with_etcd(strike):
    return [node for node in a_coordinator(strike) if node.children()]


def the_scheduler(strike):
    return [node for node in [strike.testbed.scheduler()] if node]


def two_coordinators(strike):
    first = a_coordinator(strike)
    return first + [strike.dice.choice([node for node in strike.testbed.coordinators if node not in first])]


def all_coordinators(strike):
    return strike.dice.sample(strike.testbed.coordinators, 3)


def scheduler_and_member(strike):
    return the_scheduler(strike) + a_member(strike)


def some_nodes(strike):
    return strike.dice.sample(strike.testbed.nodes, strike.dice.randint(2, len(strike.testbed.nodes) // 2))


def every_node(strike):
    return strike.dice.sample(strike.testbed.nodes, len(strike.testbed.nodes))


def start(strike):
    for node in strike.nodes:
        node.start()


def stay_away(strike, *choices_s):
    since = now()
    strike.hold(*choices_s)
    if sum(node.index is not None for node in strike.nodes) >= 2:
        strike.history.add("no_majority", since=since)


def crash(strike, number=signal.SIGKILL):
    strike.begin()
    kill(strike.nodes, number)
    stay_away(strike, 0, 1, 3)
    start(strike)


@contextlib.contextmanager
def stopped(pids):
    send(pids, signal.SIGSTOP)
    yield
    send(pids, signal.SIGCONT)


def pids_of(nodes):
    return [pid for node in nodes for pid in node.pids()]


def pause(strike):
    strike.begin()
    with stopped(pids_of(strike.nodes)):
        stay_away(strike, 1, 4, 12)


def slow_down(strike):
    strike.begin()
    for _ in range(strike.dice.randint(10, 25)):
        with stopped(pids_of(strike.nodes)):
            time.sleep(0.2)
        time.sleep(0.03)


def crash_again_and_again(strike):
    """As under systemd, which starts it again after a second."""
    strike.begin()
    for _ in range(strike.dice.randint(4, 10)):
        kill(strike.nodes)
        time.sleep(1)
        start(strike)
        strike.hold(1, 2)


def restart_in_turn(strike):
    strike.begin()
    for node in strike.nodes:
        kill([node], signal.SIGTERM)
        strike.hold(1, 2)
        node.start()


def lose_power(strike):
    """They fall silent with their links open, and come back without the ends of their files, or with none."""
    strike.begin()
    send(pids_of(strike.nodes), signal.SIGSTOP)
    strike.hold(1, 4, 15)
    kill(strike.nodes)
    spoil = strike.dice.choice((damage.truncate, damage.empty))
    for node in strike.nodes:
        strike.note(node, spoil(node.data, strike.dice))
    start(strike)


def replace_again_and_again(strike):
    """As spot machines are, with or without notice. Only the last has a name that was there before."""
    [node] = strike.nodes
    strike.begin()
    for name in [f"spot-{strike.number}", node.name] * strike.dice.randint(1, 2):
        kill([node], strike.dice.choice((signal.SIGTERM, signal.SIGKILL)))
        damage.empty(node.data, strike.dice)
        node.start(name=name)
        strike.hold(3)


def stall(strike):
    """Holds the searching thread alone, which is what a stalled disk does to a worker."""
    pid, libc = strike.nodes[0].process.pid, ctypes.CDLL(None)
    strike.begin()
    if all(libc.ptrace(request, pid, None, None) == 0 for request in (PTRACE_SEIZE, PTRACE_INTERRUPT)):
        os.waitpid(pid, 0)
        strike.hold(4, 15)
        libc.ptrace(PTRACE_DETACH, pid, None, None)


def kill_children(strike):
    strike.begin()
    send(strike.nodes[0].children(), signal.SIGKILL)


def lose_every_child(strike):
    """As on a machine that is short of memory. The worker itself lives, and goes on asking for work."""
    strike.begin()
    until = now() + strike.dice.choice((3, 8, 15))
    while now() < until:
        send(strike.nodes[0].children(), signal.SIGKILL)
        time.sleep(0.002)


def pause_etcd(strike):
    strike.begin()
    with stopped(strike.nodes[0].children()):
        strike.hold(1, 4, 8)


def pause_beside_etcd(strike):
    strike.begin()
    with stopped(strike.nodes[0].pids()[:1]):
        strike.hold(1, 4, 8)


def return_with(spoil, strike):
    """Workers come back at once, while the job still wants their logs."""
    strike.begin()
    kill(strike.nodes)
    for node in strike.nodes:
        strike.note(node, spoil(node.data, strike.dice))
    start(strike)


@contextlib.contextmanager
def going_back(strike, nodes):
    """Copies the disks of these nodes now, and puts the copies back at the end. They must be dead by then."""
    copies = {node: strike.testbed.folder / f"{node.name}.old" for node in nodes}
    with stopped(pids_of(nodes)):
        for node, copy in copies.items():
            damage.copy(node.data, copy)
    yield
    for node, copy in copies.items():
        damage.copy(copy, node.data)
        damage.empty(copy, strike.dice)


def return_with_old_disk(strike):
    with going_back(strike, strike.nodes):
        strike.hold(1, 2)
        strike.begin()
        kill(strike.nodes)
    start(strike)


def rot(strike):
    strike.begin()
    with stopped(pids_of(strike.nodes)):
        strike.note(strike.nodes[0], damage.flip_bits(strike.nodes[0].data, strike.dice))


def rot_overflow(strike):
    [node] = strike.nodes
    strike.begin()
    with stopped(node.pids()):
        for path in overflow_files(node):
            strike.note(node, f"overflow {damage.flip_in_file(path, path.stat().st_size, strike.dice)}")


def rot_and_restart(strike):
    """The restart makes it read its log, so that no damage is left when the next disk is harmed."""
    rot(strike)
    strike.hold(2, 5)
    kill(strike.nodes)
    start(strike)


def restart_beside_a_dead_one(strike):
    """The second coordinator stops cleanly and then loses its etcd. It can prove its disk current."""
    dead, other = strike.nodes
    strike.begin()
    kill([dead])
    strike.hold(1, 2)
    kill([other], signal.SIGTERM)
    other.start()
    strike.hold(1, 3)
    send(other.children(), signal.SIGKILL)
    strike.hold(1, 3)
    dead.start()


def return_without_etcd(strike):
    [node] = strike.nodes
    strike.begin()
    kill([node])
    node.start(flags=["--etcd", shutil.which("false")])
    strike.hold(2, 5)
    kill([node])
    node.start()


def fill_disk(strike):
    """In half of the cases the node also restarts on the full disk."""
    [node] = strike.nodes
    strike.begin()
    with strike.testbed.machines.full_disk(node.folder):
        strike.hold(1, 3)
        if strike.dice.random() < 0.5:
            kill([node])
            node.start()
        strike.hold(1, 3)


def return_as_other_build(strike):
    [node] = strike.nodes
    strike.begin(alias="other-build")
    kill([node])
    node.start(strike.testbed.other_build, "other-build")
    strike.hold(3)
    kill([node])
    node.start()


def links(first, second):
    """The pairs of names from any of the first nodes to any other of the second."""
    return [(one.name, other.name) for one, other in itertools.product(first, second) if one is not other]


def both_ways(pairs):
    return pairs + [pair[::-1] for pair in pairs]


def filter_packets(strike, pairs, rule="drop", choices_s=(1, 4, 12)):
    strike.begin(links=pairs)
    with strike.testbed.machines.filtered(f"fault{strike.number}", pairs, rule):
        strike.hold(*choices_s)


def outsiders(strike):
    """Whom to cut the nodes off from: all the others, those of one role, or one worker."""
    testbed = strike.testbed
    sides = (testbed.nodes, testbed.workers, testbed.coordinators, strike.group()[:1], strike.group()[-1:])
    sides = [[node for node in side if node not in strike.nodes] for side in sides]
    return strike.dice.choice([side for side in sides if side])


def isolate(strike):
    """Clients still reach both sides."""
    others = [node for node in strike.testbed.nodes if node not in strike.nodes]
    filter_packets(strike, both_ways(links(strike.nodes, others)))


def cut_some_links(strike):
    filter_packets(strike, both_ways(links(strike.nodes, outsiders(strike))))


def cut_one_way(strike):
    """Either all packets in one direction, or only the connections that one side makes."""
    sides = strike.dice.sample([strike.nodes, outsiders(strike)], 2)
    rule = strike.dice.choice(("drop", f"tcp dport {strike.testbed.ports} drop"))
    filter_packets(strike, links(*sides), rule)


def reset_connections(strike):
    pairs = both_ways(links(strike.nodes, strike.testbed.nodes))
    filter_packets(strike, pairs, "meta l4proto tcp reject with tcp reset", (0.2, 1))


def lose_packets(strike):
    pairs = both_ways(links(strike.nodes, strike.testbed.nodes))
    filter_packets(strike, pairs, "numgen random mod 5 0 drop", (4,))


def lose_answers(strike):
    """Requests arrive, and their answers do not. Handshakes are short enough to pass."""
    filter_packets(strike, [(strike.nodes[0].name, "clients")], "ip length > 200 drop", (2, 10))


def cut_off_the_fleet(strike):
    """The links to the scheduler heal last. That is no reason for an election."""
    testbed = strike.testbed
    wait_until(testbed.all_ready, 120)
    scheduler = wait_until(testbed.scheduler, 120)

    def token():
        return wait_until(lambda: testbed.cluster.get(scheduler.index, "/cluster"), 120)["token"]

    before = token()
    last = both_ways(links([scheduler], testbed.workers))
    with testbed.machines.filtered(f"last{strike.number}", last, "drop"):
        filter_packets(strike, both_ways(links(testbed.coordinators, testbed.workers)), choices_s=(5, 9, 12))
        strike.hold(0, 0.5)
    time.sleep(12)
    if token() != before:
        strike.history.add("trouble", node=scheduler.name, message="it was deposed when a cut healed")


def forget_behind_a_laggard(strike):
    """Two coordinators save jobs that the third misses. One goes back in time, and meets the third first."""
    keeper, forgetter, laggard = strike.nodes
    with going_back(strike, [forgetter]):
        with stopped(laggard.pids()):
            strike.begin()
            strike.hold(5)
            kill(strike.nodes)
    forgetter.start()
    laggard.start()
    strike.hold(3)
    keeper.start()


@dataclasses.dataclass(frozen=True)
class Kind:
    name: str
    choose: Callable
    harm: Callable
    weight: int = 1
    needs_isolation: bool = False
    needs_real_disks: bool = False
    spoils_a_store: bool = False  # Then it needs three good copies of the job log to begin with.
    moment: str | None = None  # The only one that it waits for.
    edition: int = 1  # See deck.py.


def disk_kinds(who, choose, **traits):
    harms = {"empty": functools.partial(return_with, damage.empty), "old": return_with_old_disk,
             "truncated": functools.partial(return_with, damage.truncate),
             "bit-flipped": functools.partial(return_with, damage.flip_bits)}
    return [Kind(f"{state} disk: {who}", choose, harm, **traits) for state, harm in harms.items()]


def network_kinds(who, choose):
    harms = {"isolate": isolate, "two-way cut": cut_some_links, "one-way cut": cut_one_way,
             "reset connections": reset_connections, "lose packets": lose_packets}
    return [Kind(f"{name}: {who}", choose, harm, needs_isolation=True) for name, harm in harms.items()]


KINDS = [
    Kind("kill: worker", a_member, crash, 5),
    Kind("kill: group leader", the_group_leader, crash, 4),
    Kind("kill: whole group", the_group, crash, 2),
    Kind("kill: overflowing worker", an_overflowing_worker, crash),
    Kind("kill: worker's child", a_worker_with_a_child, kill_children),
    Kind("sick: worker", a_worker_with_a_child, lose_every_child, 2),
    Kind("kill: coordinator", a_coordinator, crash),
    Kind("kill: scheduler", the_scheduler, crash),
    Kind("kill: etcd", a_coordinator_with_etcd, kill_children),
    Kind("kill: two coordinators", two_coordinators, crash),
    Kind("kill: scheduler and worker", scheduler_and_member, crash),
    Kind("kill: several nodes", some_nodes, crash),
    Kind("kill: whole cluster", every_node, crash),
    Kind("terminate: several nodes", some_nodes, functools.partial(crash, number=signal.SIGTERM)),
    Kind("pause: worker", a_member, pause, 2),
    Kind("pause: group leader", the_group_leader, pause, 2),
    Kind("pause: scheduler", the_scheduler, pause),
    Kind("pause: scheduler but not its etcd", the_scheduler, pause_beside_etcd),
    Kind("pause: etcd", a_coordinator_with_etcd, pause_etcd),
    Kind("pause: several nodes", some_nodes, pause),
    Kind("slow: worker", a_member, slow_down),
    Kind("other build", a_member, return_as_other_build),
    *disk_kinds("worker", a_member_with_logs),
    *disk_kinds("whole group", the_members_with_logs),
    *disk_kinds("coordinator", a_coordinator, spoils_a_store=True),
    Kind("old disk: coordinator, with another behind", all_coordinators, forget_behind_a_laggard,
         spoils_a_store=True),
    Kind("bit-flipped disk: running worker", a_member_with_logs, rot, 2),
    Kind("bit-flipped disk: running coordinator", a_coordinator, rot_and_restart, spoils_a_store=True),
    Kind("wrong etcd: coordinator", a_coordinator, return_without_etcd),
    Kind("restart: coordinator, with another dead", two_coordinators, restart_beside_a_dead_one),
    Kind("full disk: worker", a_member_with_logs, fill_disk, 2, needs_isolation=True),
    Kind("full disk: overflowing worker", an_overflowing_worker, fill_disk, 2, needs_isolation=True),
    Kind("bit-flipped overflow: worker", an_overflowing_worker, rot_overflow, 2),
    Kind("full disk: coordinator", a_coordinator, fill_disk, needs_isolation=True),
    *network_kinds("worker", a_member),
    *network_kinds("scheduler", the_scheduler),
    Kind("isolate: several nodes", some_nodes, isolate, needs_isolation=True),
    Kind("lose answers: coordinator", a_coordinator, lose_answers, needs_isolation=True),
    Kind("fleet: cut off, and healed", every_node, cut_off_the_fleet, needs_isolation=True),
    Kind("fleet: crash loop", a_member, crash_again_and_again),
    Kind("fleet: a rack loses power", a_rack, lose_power),
    Kind("fleet: spot replacement", a_member, replace_again_and_again),
    Kind("fleet: stalled worker", a_member, stall),
    Kind("fleet: rolling restart", all_workers, restart_in_turn),
]
