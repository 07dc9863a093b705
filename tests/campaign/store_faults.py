"""Faults of the job store that involve its operator, who obeys every refusal but never tells a lie.

Each spoils at most one disk, or else first makes sure that the disk which is left has everything.
"""
import contextlib
import functools
import http.client
import json
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from . import RINGCHECK, damage
from .faults import Kind, a_coordinator, all_coordinators, pids_of, start, stopped, two_coordinators
from .history import now
from .promises import RECOVERY_S
from .testbed import kill, send, wait_until

ADVICE_S = 3
# etcd takes a snapshot every 10,000 entries and keeps 5,000 more. A member further behind gets a copy.
ENTRIES_FOR_A_SNAPSHOT = 15_100


def problems(testbed):
    answers = [testbed.cluster.get(node.index, "/cluster", 0.3) for node in testbed.coordinators]
    return " ".join(answer["problem"] or "" for answer in answers if answer)


def rejoin_as_advised(strike, *truthful):
    """The command may fail, since the advice can be out of date."""
    until = now() + ADVICE_S
    while now() < until:
        advice = problems(strike.testbed)
        for node in truthful:
            if f"`ringcheck rejoin --dir {node.folder}`" in advice:
                done = subprocess.run([RINGCHECK, "rejoin", "--dir", node.folder],
                                      capture_output=True, text=True)
                strike.note(node, f"rejoin: {done.stdout}{done.stderr}")
        time.sleep(0.1)


@contextlib.contextmanager
def backed_up(strike, node):
    """Stops it and makes the documented backup, which is put back at the end, after a crash."""
    backup = strike.testbed.folder / f"{node.name}.backup"
    kill([node], signal.SIGTERM)
    damage.copy(node.data, backup)
    yield
    kill([node])
    damage.copy(backup, node.data)
    damage.empty(backup, strike.dice)


def crash_beside_a_dead_one(strike):
    dead, other = strike.nodes
    strike.begin()
    kill([dead])
    strike.hold(0, 2)
    kill([other])
    other.start()
    rejoin_as_advised(strike, other)
    dead.start()


def put_back_after_a_rejoin(strike):
    """One peer sees the stop for the backup, and then nothing until the backup has been put back."""
    silent, victim, third = strike.nodes
    strike.begin()
    away = strike.dice.random() < 0.5
    kill([third] if away else [])
    with backed_up(strike, victim):
        send(silent.pids(), signal.SIGSTOP)
        for node in [victim] + [third] * away:
            node.start()
        rejoin_as_advised(strike, victim, third)
        strike.hold(2)
        kill([third])
    send(silent.pids(), signal.SIGCONT)
    victim.start()
    rejoin_as_advised(strike, silent)
    third.start()


def lose_the_best_of_a_cold_round(strike):
    keeper, victim, laggard = strike.nodes
    strike.begin()
    kill([laggard])
    strike.hold(1)
    with backed_up(strike, victim):
        victim.start()
        strike.hold(4)
    victim.start()
    laggard.start()
    wait_until(victim.children, 5)
    strike.hold(0, 0.3, 1)
    kill([keeper])
    rejoin_as_advised(strike, laggard)
    keeper.start()


def lose_one_as_all_return(strike):
    """The other two cannot know that neither is an old image, so they may wait for the operator."""
    lost, *others = strike.nodes
    strike.begin()
    kill(strike.nodes)
    start(strike)
    strike.hold(0.04, 0.2, 1)
    kill([lost])
    damage.empty(lost.data, strike.dice)
    rejoin_as_advised(strike, *others)
    lost.start()


def restore(strike):
    """Once the first disk is gone, the source takes part in every write, so no job is given up."""
    first, second, source = strike.nodes
    cluster = strike.testbed.cluster
    # Another fault may have restarted them while this one waited for its claim.
    if not wait_until(strike.testbed.all_ready, 120):
        raise RuntimeError("the three were not ready")
    strike.begin()
    kill([first])
    if not wait_until(lambda: cluster.exchange(source.index, "/revoke", {"user": "nobody"})[0] == "ok", 120):
        raise RuntimeError("two coordinators saved nothing")
    kill([second, source])
    since = now()
    for node in (first, second):
        damage.empty(node.data, strike.dice)
    subprocess.run([RINGCHECK, "restore", "--dir", source.folder], check=True, stdout=subprocess.DEVNULL)
    cluster.renew_token()
    start(strike)
    wait_until(strike.testbed.all_ready, 120)
    strike.history.add("restore", since=since)


def return_after_a_replacement(strike):
    """The old machine has its own ports, which only its own cluster.json still names."""
    node, testbed = strike.nodes[0], strike.testbed
    folder, file = testbed.folder / "replaced", testbed.folder / "replaced.json"
    listing = json.loads(testbed.cluster.path.read_text())
    first = listing["coordinators"][0]["api_port"]
    listing["coordinators"][node.index].update(api_port=first - 3, worker_port=first - 2, peer_port=first - 1)
    file.write_text(json.dumps(listing))
    strike.begin()
    kill([node])
    folder.mkdir()
    damage.copy(node.data, folder / "etcd")
    damage.empty(node.data, strike.dice)
    node.start()
    wait_until(testbed.all_ready, 120)
    flags = ["--index", str(node.index), "--cluster", file, "--dir", folder, "--listen", node.host]
    with subprocess.Popen([*node.prefix, RINGCHECK, "coordinator", *flags], stderr=subprocess.PIPE) as old:
        strike.hold(4)
        old.kill()
        if b"the gate opens" in old.stderr.read():
            strike.history.add("trouble", node=node.name, message="its old machine passed the gate")
    shutil.rmtree(folder)


def fill_the_raft_log(node):
    """Writes that change nothing stand for the heartbeats of half an hour."""
    def write(count):
        connection = http.client.HTTPConnection("etcd")
        while count > 0 and now() < deadline:
            try:
                if connection.sock is None:
                    connection.sock = socket.socket(socket.AF_UNIX)
                    connection.sock.settimeout(5)
                    connection.sock.connect(f"/proc/{node.children()[0]}/cwd/client:0")
                connection.request("POST", "/v3/kv/deleterange", '{"key": "YmFycmllcg=="}')
                response = connection.getresponse()
                response.read()
                count -= response.status == 200
            except (OSError, IndexError, http.client.HTTPException):
                connection.close()
                time.sleep(0.1)
        connection.close()

    deadline = now() + 120
    with ThreadPoolExecutor(10) as pool:
        list(pool.map(write, [ENTRIES_FOR_A_SNAPSHOT // 10] * 10))


def spread_by_snapshots(strike):
    """The scheduler's etcd usually leads, so it is the one that sends its database to the others."""
    leader = strike.testbed.scheduler() or strike.nodes[0]
    strike.begin()
    with stopped(leader.pids()):
        strike.note(leader, damage.flip_an_entry(leader.data / "member" / "snap" / "db", strike.dice))
    for node in strike.nodes:
        if node is not leader:
            with stopped(node.pids()):
                fill_the_raft_log(leader)
            wait_until(strike.testbed.all_ready, 120)
    kill(strike.nodes)
    start(strike)


def switch_off(strike, nodes):
    send(pids_of(nodes), signal.SIGSTOP)
    with contextlib.ExitStack() as disks:
        for node in nodes:
            disks.enter_context(strike.testbed.machines.without_power(node.folder))
        kill(nodes)


def kill_them(_, nodes):
    kill(nodes)


def stop_them(_, nodes):
    kill(nodes, signal.SIGTERM)


def coordinators_and_their_witnesses(strike):
    """The workers are only kept from other faults."""
    return all_coordinators(strike) + strike.testbed.workers


def restart_with_no_operator(end, strike):
    """One is away, and one or both of the others restart."""
    away, *pair = strike.nodes[:3]

    def they_serve():
        return all(strike.testbed.cluster.get(node.index, "/jobs?limit=1") for node in pair)

    wait_until(strike.testbed.all_ready, 120)
    strike.begin()
    end(strike, [away])
    for victims in (pair[:1], pair):
        wait_until(they_serve, 120)
        strike.hold(3)
        end(strike, victims)
        for node in victims:
            node.start()
        since = now()
        if not wait_until(they_serve, RECOVERY_S):
            strike.history.add("trouble", node="coordinators", message="two that run did not serve")
        strike.note(pair[0], f"{len(victims)} restarted, and the wait took {now() - since:.1f} s")
    away.start()


def cut_power(strike):
    strike.begin()
    switch_off(strike, strike.nodes)
    last, *others = strike.nodes
    for node in others:
        node.start()
    rejoin_as_advised(strike, *others)
    last.start()


STORE_KINDS = [
    Kind("store: rejoin beside a dead one", two_coordinators, crash_beside_a_dead_one),
    Kind("store: backup put back after a rejoin", all_coordinators, put_back_after_a_rejoin,
         spoils_a_store=True),
    Kind("store: backup put back, and a crash in the round", all_coordinators, lose_the_best_of_a_cold_round,
         spoils_a_store=True),
    Kind("store: one is lost as all return", all_coordinators, lose_one_as_all_return, spoils_a_store=True,
         edition=2),
    Kind("store: restore", all_coordinators, restore, spoils_a_store=True),
    Kind("store: a replaced one returns", all_coordinators, return_after_a_replacement, spoils_a_store=True,
         edition=3),
    Kind("store: flipped bit, then snapshots", all_coordinators, spread_by_snapshots, spoils_a_store=True),
    Kind("store: power cut of one", a_coordinator, cut_power, needs_real_disks=True),
    Kind("store: power cut of all", all_coordinators, cut_power, needs_real_disks=True),
    *[Kind(f"store: {name}, with no operator", coordinators_and_their_witnesses,
           functools.partial(restart_with_no_operator, end), needs_real_disks=end is switch_off)
      for name, end in (("crashes", kill_them), ("stops", stop_them), ("power cuts", switch_off))],
]
