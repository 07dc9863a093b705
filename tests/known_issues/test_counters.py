"""Counters that fail at their wrap, and are not tried there."""
from known_bugs import check, expect, known_bug

HAND_OVER = """param MESSAGES = 5; fabric { cpu = sc; }
    host h { mem put: 0..65535; mem got: 0..65535; mem cell: 0..MESSAGES; } %(stream)s
    process giver on h {
      for (n in 1..MESSAGES) { await (put == got); cell = n; put = (put + 1) %% %(modulus)d; }
    }
    process taker on h {
      for (n in 1..MESSAGES) { await (%(test)s); %(take)s got = (got + 1) %% %(modulus)d; }
    }"""
USUAL = {"modulus": 65536, "stream": "stream jobs: MESSAGES;", "take": "deliver(jobs, cell);"}


def is_safe(folder, test, **changes):
    return check(folder, HAND_OVER % (USUAL | changes | {"test": test}))["verdict"] == "safe"


@known_bug("070-new-counters-that-no-copy-wraps")
def test_a_counter_is_tried_though_its_modulus_is_not_wide(tmp_path):
    assert not is_safe(tmp_path, "put > got", modulus=65535)
    expect(is_safe(tmp_path, "put > got", modulus=60000), right=False, known=True)


@known_bug("070-new-counters-that-no-copy-wraps")
def test_a_sentinel_is_tried_though_there_is_no_stream(tmp_path):
    test = "put != got && put != 0"
    assert not is_safe(tmp_path, test)
    expect(is_safe(tmp_path, test, stream="", take="assert(cell == n);"), right=False, known=True)
