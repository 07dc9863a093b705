"""Faults as a search ends: in a proof's last stretch, when one report too few would give a false `safe`, and
in the walk back from a violation, which must still get its trace."""
import functools
import time

from .faults import Kind, a_member, crash, pause, the_group, the_group_leader

HARMS = (("kill", crash), ("pause", pause))


def at_the_end(harm, strike):
    """The end is only foreseen, so the faults are spread around it."""
    time.sleep(strike.aim.delay_s * strike.dice.uniform(0, 1.2))
    harm(strike)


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
