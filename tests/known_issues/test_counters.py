"""Counters that fail at their wrap, and are not tried there."""
from known_bugs import check, expect, known_bug

HAND_OVER = """param MESSAGES = 5; fabric { cpu = sc; }
    host h { mem put: 0..65535; mem got: 0..65535; mem cell: 0..MESSAGES; } stream jobs: MESSAGES;
    process giver on h {
      for (n in 1..MESSAGES) { await (put == got); cell = n; put = (put + 1) %% %(modulus)d; %(then)s }
    }
    process taker on h {
      for (n in 1..MESSAGES) { await (%(test)s); deliver(jobs, cell); got = (got + 1) %% %(modulus)d; }
    }"""


def is_safe(folder, test, modulus=65536, then=""):
    return check(folder, HAND_OVER % {"test": test, "modulus": modulus, "then": then})["verdict"] == "safe"


@known_bug("070-new-copies-near-the-wrap")
def test_a_counter_is_tried_though_its_modulus_is_one_too_small(tmp_path):
    assert not is_safe(tmp_path, "put > got")
    expect(is_safe(tmp_path, "put > got", modulus=65535), right=False, known=True)


@known_bug("070-new-copies-near-the-wrap")
def test_a_sentinel_is_tried_though_an_assume_cuts_the_length(tmp_path):
    test = "put != got && put != 0"
    assert not is_safe(tmp_path, test)
    expect(is_safe(tmp_path, test, then="assume(n <= 5);"), right=False, known=True)
