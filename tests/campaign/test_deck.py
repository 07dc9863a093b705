"""Seeds that failed, and those of CI, keep their faults. The digests are of the scripts of their time."""
import itertools

import pytest

from .deck import chosen_kinds, deck
from .history import sha256
from .test_campaign import SMALL_KINDS


@pytest.mark.parametrize("kinds, seed, faults, digest", [
    (chosen_kinds(edition=1), 9, 167, "7cdeb8e30f8d"),
    (chosen_kinds(edition=1), 11, 166, "6c664d910846"),
    (chosen_kinds(edition=1), 12, 166, "b17777c7f2c4"),
    (chosen_kinds(edition=2), 8, 167, "b325a4e6e421"),
    (chosen_kinds(SMALL_KINDS, edition=2), 1, 24, "e3b0590f3a2f"),
    (chosen_kinds("^(fleet|terminate):"), 1, 8, "76b2838e0519")])
def test_a_seed_deals_what_it_dealt(kinds, seed, faults, digest):
    names = [kind.name for kind in itertools.islice(deck(kinds, seed), faults)]
    assert sha256("\n".join(names).encode()).startswith(digest)
