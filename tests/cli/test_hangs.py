"""Hangs that are too large to list, tests that a bound decides, and services that outlive the processes."""
from pathlib import Path

import pytest
from cli_support import LITMUS, one_line, run, run_json

HERE = Path(__file__).parent
ENGINES = pytest.mark.parametrize("engine", [[], ["--reference"]], ids=["fast", "reference"])

# A state of the replay has 16,000 words that the fast engine drops, so not all that wait can be kept.
WIDE_REPLAY = """fabric { cpu = sc; }
host h { mem unread[16000]: 0..1000000 = 1000000; mem go: bool; mem x: 0..999; }
service s on h { x = any(1, 999); loop { await (x != 0); mfence; } }
process p on h { await (go); }
"""

ROOM = """fabric { }
host tx { mem old: 0..1; }
host rx { mem cell: 0..1; }
qp link: tx <-> rx { depth = 1; when_full = WHEN_FULL; }
process p on tx { BODY }
"""


def variant(tmp_path, text):
    (tmp_path / "t.ring").write_text(text)
    return tmp_path / "t.ring"


def hang(tmp_path, file, *options):
    """The violation, and the text of its replay."""
    [result] = run_json("check", file, *options, "--trace-out", tmp_path / "t.trace", status=1)
    assert (result["violation"]["kind"], result["violation"]["minimal"]) == ("stuck", True)
    return result["violation"], one_line(run("replay", tmp_path / "t.trace", status=1).stdout)


def test_a_hang_behind_heartbeats_replays(tmp_path):
    violation, text = hang(tmp_path, HERE / "hang-behind-heartbeats.ring")
    assert violation["depth"] == 1 and violation["line"] == 25
    assert "receiver waits at" in text and "rx_beat[1] loops for ever" in text


@ENGINES
def test_a_hang_in_a_wide_ring_replays_and_runs_on_to_the_full_ring(tmp_path, engine):
    violation, text = hang(tmp_path, HERE / "hang-in-a-wide-ring.ring", *engine)
    assert "producer waits at hang-in-a-wide-ring.ring:20" in violation["message"]
    assert "places rx.slot[63] = 64" in text


def test_a_hang_whose_replay_has_large_states_replays(tmp_path):
    assert "p waits at" in hang(tmp_path, variant(tmp_path, WIDE_REPLAY))[0]["message"]


@ENGINES
def test_a_safe_names_the_bound_behind_a_guard(engine):
    [result] = run_json("check", LITMUS / "room-test-hides-a-bound.ring", *engine, status=0)
    [waited] = result["bounds"]["waited"]
    assert waited == {"bound": "depth", "value": 1, "queue_pair": "link", "queue": "send"}


@pytest.mark.parametrize("engine", [[], ["--reference"], ["--reference", "--literal"]])
@pytest.mark.parametrize("when_full", ["wait", "overflow"])
@pytest.mark.parametrize("body, named", [
    ("write(link, rx.cell, 1); if (has_room(link)) { old = 1; }", True),
    ("read(link, rx.cell, old, signaled = false); choose { when (has_room(link)) { } when (true) { } }",
     True),
    ("if (has_room(link)) { write(link, rx.cell, 1); }", False)])
def test_a_bound_is_named_if_it_decided_a_test(tmp_path, engine, when_full, body, named):
    file = variant(tmp_path, ROOM.replace("WHEN_FULL", when_full).replace("BODY", body))
    assert bool(run_json("check", file, *engine, status=0)[0]["bounds"]["waited"]) == named


def test_a_hang_names_the_bound_behind_a_guard(tmp_path):
    body = "write(link, rx.cell, 1); await (has_room(link));"
    text = ROOM.replace("WHEN_FULL", "wait").replace("BODY", body)
    assert "(the bound depth = 1 blocks it)" in hang(tmp_path, variant(tmp_path, text))[0]["message"]


@pytest.mark.parametrize("seed", range(1, 6))
def test_a_random_run_lasts_while_a_service_has_work(seed):
    [result] = run_json("simulate", HERE / "simulate-stops-early.ring", "--runs", 1, "--seed", seed, status=1)
    assert result["violation"]["kind"] == "assertion"


def test_a_random_run_ends_once_its_services_only_poll(tmp_path):
    text = "fabric { } host h { mem x: bool; } process p on h { } service s on h { await (x); }"
    [result] = run_json("simulate", variant(tmp_path, text), "--runs", 10, status=3)
    assert result["transitions"] < 10_000
