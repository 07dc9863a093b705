"""Faults as a search ends: in a proof's last stretch, when one report too few would give a false `safe`, and
in the walk back from a violation, which must still get its trace. And faults in the middle of a proof by
cells, while it recovers from another."""
import copy
import functools
import time

from .faults import Kind, a_member, crash, pause, the_group, the_group_leader
from .testbed import kill

HARMS = (("kill", crash), ("pause", pause))


def at_the_end(harm, strike):
    """The end is only foreseen, so the faults are spread around it."""
    time.sleep(strike.aim.delay_s * strike.dice.uniform(0, 1.2))
    harm(strike)


def in_recovery(first, choose, harm, strike):
    """The recovery begins as the scheduler hears of the first victims' new processes."""
    strike.begin()
    victims = [node for node in first(strike) if node in strike.nodes]
    kill(victims)
    for node in victims:
        node.start()
    strike.moments.wait_for("recovery", 5)
    time.sleep(strike.dice.uniform(0, 0.5))
    second = copy.copy(strike)
    second.begin = lambda: None
    second.nodes = [node for node in choose(strike) if node in strike.nodes]
    harm(second)


PROOF_KINDS = [
    Kind(f"last stretch: {verb} {who}", choose, functools.partial(at_the_end, harm), moment="last stretch")
    for verb, harm in HARMS
    for who, choose in (("a member", a_member), ("the dealer", the_group_leader), ("the group", the_group))
]

WALK_KINDS = [
    Kind(f"walk back: {verb} {who}", choose, harm, moment="trace walk", edition=3)
    for verb, harm in HARMS
    for who, choose in (("a member", a_member), ("the leader", the_group_leader), ("the group", the_group))
]

CELL_KINDS = [
    Kind(f"cells: {after}, then {verb} {who}", the_group, functools.partial(in_recovery, first, choose, harm),
         moment="amid a proof", edition=4)
    for after, first, (verb, harm), who, choose in (
        ("a loss", a_member, HARMS[0], "a member", a_member),
        ("a loss", a_member, HARMS[0], "the leader", the_group_leader),
        ("a loss", a_member, HARMS[1], "a member", a_member),
        ("a power cut", the_group, HARMS[0], "a member", a_member),
        ("a power cut", the_group, HARMS[0], "the group", the_group))
]
