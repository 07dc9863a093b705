"""Faults just as a proof's last stretch becomes final, when one report too few would give a false `safe`."""
import functools
import time

from .faults import Kind, a_member, crash, pause, the_group, the_group_leader


def at_the_end(harm, strike):
    """The end is only foreseen, so the faults are spread around it."""
    time.sleep(strike.aim.delay_s * strike.dice.uniform(0, 1.2))
    harm(strike)


PROOF_KINDS = [
    Kind(f"last stretch: {verb} {who}", choose, functools.partial(at_the_end, harm), moment="last stretch")
    for verb, harm in (("kill", crash), ("pause", pause))
    for who, choose in (("a member", a_member), ("the dealer", the_group_leader), ("the group", the_group))
]
