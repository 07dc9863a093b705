"""The campaign's commands. Each exits with 1 if a promise was broken."""
import argparse
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .clients import Cluster
from .deck import LAST_EDITION, chosen_kinds
from .evidence import Evidence
from .figures import summary
from .gauges import Gauges
from .history import History, read_history
from .load import Load, User
from .machines import Isolated, Loopback, enter_namespaces
from .moments import Moments
from .nemesis import Nemesis
from .promises import breaches
from .testbed import Testbed
from .variants import CALM, find_answers, variants_to_answer

BREACHES_SHOWN = 10


def answers_to(variants, options):
    return find_answers(variants, options.answers, options.threads, options.checks_at_once)


def answers(options):
    found = answers_to((CALM, *variants_to_answer(options)), options)
    for variant, answer in found.items():
        depth = answer["depth"] or "none"
        print(f"{answer['states']:>16,} states  depth {depth:<5} {answer['verdict']:<11}{variant}")
    return 0


def load(options):
    clients = Load(Cluster(options.cluster), History(options.history), options)
    signal.signal(signal.SIGTERM, lambda *_: clients.ending.set())
    clients.start()
    clients.ending.wait(options.duration_s)
    clients.finish()
    print(*summary(Evidence(read_history(options.history))), sep="\n")
    return 0


def check(options):
    evidence = Evidence(read_history(*options.histories))
    variants = sorted({variant for _, variant in evidence.searched()})
    found = breaches(evidence, answers_to(variants, options))
    print(*summary(evidence), sep="\n")
    for name, sentences in found.items():
        print(f"BROKEN {name}: {len(sentences)}" if sentences else f"held   {name}")
        for sentence in sentences[:BREACHES_SHOWN]:
            print(f"         {sentence[:2000]}")
    return 1 if any(found.values()) else 0


def run_side_by_side(options, folder):
    """Shares the faults among several clusters, each with the next seed."""
    runs = {}
    for index in range(options.clusters):
        seed, faults = options.seed + index, len(range(index, options.faults, options.clusters))
        own = ["--clusters", 1, "--seed", seed, "--faults", faults, "--dir", folder / str(seed),
               "--answers", options.answers, "--port", options.port + index * (9 + options.workers)]
        runs[seed] = subprocess.Popen([sys.executable, "-m", "campaign", *sys.argv[1:], *map(str, own)],
                                      stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for seed, process in runs.items():
        print(f"\nSeed {seed}. {process.communicate()[0]}", end="", flush=True)
    failed = [seed for seed, process in runs.items() if process.returncode != 0]
    print(f"\nFAILED: seeds {failed}" if failed else f"\nEvery promise held on all {len(runs)} clusters.")
    return 1 if failed else 0


def run(options):
    if not options.loopback and options.clusters == 1:
        enter_namespaces(options.real_disks)
    folder = Path(options.dir or tempfile.mkdtemp(prefix="campaign-")).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    print(f"The history and the logs go to {folder}", flush=True)
    options.answers = options.answers or folder / "answers.json"
    options.histories = [folder / "history.jsonl"]
    variants = variants_to_answer(options) + ((CALM,) if options.calm_s else ())
    moments = Moments(answers_to(variants, options))
    if options.clusters > 1:
        return run_side_by_side(options, folder)
    history = History(options.histories[0])
    history.listeners.append(moments.listen)
    kinds = chosen_kinds(options.kinds, options.edition, not options.loopback, options.real_disks)
    if not kinds:
        sys.exit(f"no kind of fault matches {options.kinds}")
    machines = Loopback() if options.loopback else Isolated(options.real_disks)
    with Testbed(folder, machines, history, options) as testbed:
        nemesis, clients = Nemesis(testbed, moments, kinds, options), Load(testbed.cluster, history, options)
        signal.signal(signal.SIGTERM, lambda *_: setattr(nemesis, "halted", True))
        nemesis.await_coordinators()
        clients.start()
        clients.observers.append(clients.spawn(Gauges(testbed).watch, clients.ended))
        if options.calm_s:
            calm = clients.spawn(nemesis.begin_calmly, options.calm_s)
            clients.users.append(clients.spawn(User(clients, "calm", [CALM], True).run_beside, calm))
            calm.join()
        for thread in [clients.spawn(nemesis.deal) for _ in range(options.at_once)]:
            thread.join()
        clients.finish()
        testbed.record_leftovers()
    return check(options)


def add_faults(parser):
    parser.add_argument("--faults", type=int, default=100)
    parser.add_argument("--clusters", type=int, default=1, help="they share the faults; 3 cores each")
    parser.add_argument("--calm-s", type=float, default=60, help="before any fault; a short absence follows")
    parser.add_argument("--at-once", type=int, default=2, help="the most faults that are in force together")
    parser.add_argument("--gap-s", type=float, default=1, help="from a repair to the next fault")
    parser.add_argument("--kinds", default="", metavar="REGEX", help="keeps the kinds of fault that match")
    parser.add_argument("--edition", type=int, default=LAST_EDITION, help="leaves out later kinds of fault")
    parser.add_argument("--moment-s", type=float, default=20, help="a kind's wait for its own moment")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--memory-mib", type=int, default=300, help="of each worker")
    parser.add_argument("--unequal", action="store_true", help="workers have 1, 2 and 5 times that in turn")
    parser.add_argument("--disk-mib", type=int, default=500, help="of each worker")
    parser.add_argument("--dir", help="a new folder for the history and the logs")
    machines = parser.add_mutually_exclusive_group()
    machines.add_argument("--real-disks", action="store_true",
                          help="ext4 for coordinators, and power cuts; needs root")
    machines.add_argument("--loopback", action="store_true", help="no namespaces, so no cuts or full disks")
    parser.add_argument("--port", type=int, default=29500, help="the first of 9, and one for each worker")


def add_scale(parser):
    parser.add_argument("--scale", type=float, default=1, help="1 gives large jobs of up to 1e7 states")
    parser.add_argument("--large-users", type=int, default=2, help="each has one large job at a time")
    parser.add_argument("--wide-users", type=int, default=1, help="each has one wide job at a time")
    parser.add_argument("--long-users", type=int, default=1, help="each has one long proof at a time")
    parser.add_argument("--cell-users", type=int, default=1, help="each has one short, wide proof at a time")
    parser.add_argument("--induced-users", type=int, default=1, help="their proofs are by induction")
    parser.add_argument("--hunt-users", type=int, default=1, help="their bugs are found by random runs")
    parser.add_argument("--hand-over-users", type=int, default=1, help="their proofs go on by levels")
    parser.add_argument("--ladder-users", type=int, default=1, help="each has one ladder at a time")
    parser.add_argument("--walk-users", type=int, default=1, help="their traces take long to walk back")
    parser.add_argument("--hurried-users", type=int, default=1, help="their jobs have limits on time")


def add_answers(parser, required=False):
    parser.add_argument("--answers", required=required, metavar="FILE",
                        help="keeps the right answers; `ringcheck check` finds those that it lacks")
    parser.add_argument("--threads", type=int, help="for `ringcheck check`")
    parser.add_argument("--checks-at-once", type=int, default=1, help="so many of those run side by side")


def add_load(parser):
    add_scale(parser)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--small-users", type=int, default=2)
    parser.add_argument("--hogs", type=int, default=1, help="each submits endless jobs, and cancels them")
    parser.add_argument("--prompt-s", type=float, default=2, help="the time for a cancel or SIGTERM to act")
    parser.add_argument("--largest-group", type=int, default=4, help="of the jobs that fix their group")
    parser.add_argument("--settle-s", type=float, default=300, help="the time for the last jobs to end")


def parse_options():
    parser = argparse.ArgumentParser("scripts/campaign", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(action, text):
        added = commands.add_parser(action.__name__, help=text, description=text,
                                    formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        added.set_defaults(action=action)
        return added

    added = command(run, "start a cluster on this machine, harm it under load, and check the history")
    add_faults(added)
    add_load(added)
    add_answers(added)
    added = command(load, "put load on any cluster and record its history; SIGTERM ends the submissions")
    added.add_argument("--cluster", required=True, help="its cluster.json")
    added.add_argument("--history", required=True, metavar="FILE", help="a new file")
    added.add_argument("--duration-s", type=float, default=300)
    add_load(added)
    added = command(answers, "find the right answers beforehand")
    add_scale(added)
    add_answers(added, required=True)
    added = command(check, "hold a history against the promises")
    added.add_argument("histories", nargs="+", metavar="HISTORY", help="several files are merged by time")
    add_answers(added)
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_options()
    if getattr(arguments, "induced_users", 0):
        os.environ["RINGCHECK_INDUCTION"] = "1"  # For the workers, and for each `check`.
    sys.exit(arguments.action(arguments))
