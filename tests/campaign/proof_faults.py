"""Faults as a search ends: in a proof's last stretch, when one report too few would give a false `safe`, and
in the walk back from a violation, which must still get its trace. And faults in the middle of a proof by
cells, while it recovers from another, and of a hunt, an induction or a proof that outgrows its workers."""
import copy
import functools
import time

from . import damage
from .faults import (Kind, a_member, crash, isolate, kill_children, pause, return_with, the_group,
                     the_group_leader)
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
    second.begin = lambda **_: None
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

KILL, PAUSE = HARMS
CUT_OFF, WIPE = ("cut off", isolate), ("wipe", functools.partial(return_with, damage.empty))
MEMBER, LEADER, GROUP = ("a member", a_member), ("the leader", the_group_leader), ("the group", the_group)
BLOWS = {
    "last stretch": ((CUT_OFF, MEMBER), (CUT_OFF, LEADER), (WIPE, MEMBER), (WIPE, GROUP)),
    "amid a hunt": ((KILL, MEMBER), (KILL, LEADER), (PAUSE, LEADER), (CUT_OFF, MEMBER), (WIPE, GROUP)),
    "amid an induction": ((KILL, LEADER), (("kill the children of", kill_children), LEADER), (PAUSE, LEADER),
                          (CUT_OFF, LEADER), (WIPE, GROUP)),
    "amid an outgrowing proof": ((KILL, MEMBER), (KILL, GROUP), (PAUSE, LEADER), (WIPE, MEMBER)),
}

METHOD_KINDS = [
    Kind(f"aimed: {moment}, {verb} {who}", choose, functools.partial(at_the_end, harm), moment=moment,
         needs_isolation=harm is isolate, edition=5)
    for moment, blows in BLOWS.items() for (verb, harm), (who, choose) in blows
] + [
    Kind(f"aimed: a recovery, {verb} {who}", the_group,
         functools.partial(in_recovery, a_member, choose, harm), moment="amid a proof",
         needs_isolation=harm is isolate, edition=5)
    for (verb, harm), (who, choose) in ((CUT_OFF, MEMBER), (CUT_OFF, LEADER), (WIPE, MEMBER), (WIPE, LEADER))
]
