"""Which kinds of fault a seed deals, and in what order.

One more kind changes what every seed deals. So new kinds come in a new edition, and a run that failed can be
repeated with its own: 1 is that of the last campaign before 0.5.0, and 2 that of 0.5.0.
"""
import random
import re

from .faults import KINDS
from .fleet_changes import CHANGE_KINDS, RACK_KINDS
from .proof_faults import CELL_KINDS, METHOD_KINDS, PROOF_KINDS, WALK_KINDS
from .store_faults import STORE_KINDS

ALL_KINDS = (KINDS + STORE_KINDS + PROOF_KINDS + WALK_KINDS + CHANGE_KINDS + RACK_KINDS + CELL_KINDS
             + METHOD_KINDS)
LAST_EDITION = max(kind.edition for kind in ALL_KINDS)


def chosen_kinds(pattern="", edition=LAST_EDITION, isolated=True, real_disks=False):
    return [kind for kind in ALL_KINDS if re.search(pattern, kind.name) and kind.edition <= edition
            and (isolated or not kind.needs_isolation) and (real_disks or not kind.needs_real_disks)]


def deck(kinds, seed):
    """The kinds for ever, in shuffled rounds that hold each as often as its weight."""
    dice, cards = random.Random(f"{seed}/deck"), [kind for kind in kinds for _ in range(kind.weight)]
    while True:
        yield from dice.sample(cards, len(cards))
