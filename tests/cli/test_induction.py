"""Proofs by induction through `check`, which tries them only under RINGCHECK_INDUCTION=1."""
import json
import shutil
import subprocess

import pytest
from cli_support import BINARY, LIMIT_S, RESULT_KEYS, ROOT, environment

RING = ROOT / "bench/failover-ring.ring"
REAL = RING, "-DSLOTS=128", "-DDEPTH=256"
# The two streams' slots repeat too seldom together for forms to give them one end, so those cannot tell that
# they are equally long.
TWO_STREAMS = """
param N = 3;
fabric { }
host a { }
host b { }
qp q: a <-> b;
stream asked: N;
stream answered: N;
service client on a {
  for (i in 1..N) { send(q, 0); poll(q); recv(q); deliver(answered, i); var slot: mod 31 = i; }
}
service server on b {
  var n: 0..N;
  loop { recv(q); n += 1; deliver(asked, n); send(q, 0); poll(q); var slot: mod 37 = n; }
}
"""


@pytest.fixture
def two_streams(tmp_path):
    (tmp_path / "two.ring").write_text(TWO_STREAMS)
    return tmp_path / "two.ring", "-DN=any"


def check(*arguments, binary=BINARY, switch=(("RINGCHECK_INDUCTION", "1"),)):
    done = subprocess.run([binary, "check", *arguments, "--workers=1"], capture_output=True, text=True,
                          timeout=LIMIT_S, env={**environment(), **dict(switch)})
    return json.loads(done.stdout) if "--json" in arguments else " ".join(done.stdout.split())


def test_a_ring_of_real_size_is_safe_for_every_length():
    result = check(*REAL, "-DMESSAGES=any", "--json")
    assert result.keys() >= RESULT_KEYS
    assert [result[key] for key in ("verdict", "method", "states", "depth", "digest")] == [
        "safe", "induction", 0, None, None]
    assert result["length"].items() >= {"parameter": "MESSAGES", "from": 0}.items()
    induction = result["induction"]
    assert induction["why_not"] is None and induction["smaller_sizes"]["SLOTS"] < 8
    assert min(induction[key] for key in ("mapped_runs", "smaller_states", "runs_at_full_size")) > 0
    assert result["collision_probability"] > 0
    assert result["done_reached"] and result["coverage"]["fault_fired"] and result["caveats"] == []


def test_a_table_says_by_induction_in_place_of_a_count():
    table = check(*REAL, "-DMESSAGES=any", "-Dfabric.stores=8,16")
    assert table.count("by induction") == 2 and " 0 states" not in table


def test_a_long_job_of_one_length_names_its_method():
    text = check(*REAL, "-DMESSAGES=100000", "--max-states=2000000000")
    assert text.startswith("safe: ") and "Searched: by induction, in " in text


def test_a_bug_is_left_to_the_search():
    result = check(*REAL, "-DMESSAGES=any", "-DSETTLE=0", "--json", "--trace=first")
    assert result["verdict"] == "violation" and result["method"] != "induction"


def test_a_small_job_makes_no_attempt():
    result = check(RING, "-DSLOTS=2", "-DDEPTH=2", "-DMESSAGES=any", "--json")
    assert (result["verdict"], result["method"], result.get("induction")) == ("safe", "forms", None)


def test_it_is_off_by_default(two_streams):
    result = check(*two_streams, "--json", switch=())
    assert (result["cause"], result.get("induction")) == ("no_proof", None)


def test_it_is_tried_once_the_forms_have_failed(two_streams):
    assert check(*two_streams).startswith("safe for every N: ")


def test_the_result_says_why_there_was_no_proof(two_streams):
    text = check(*two_streams, "-Dfabric.notice=early")
    assert text.startswith("incomplete: ")
    assert "There is no proof by induction: induction has no rule for `notice = early`." in text


def test_the_program_needs_no_other_beside_it(two_streams, tmp_path):
    assert check(*two_streams, "--json", binary=shutil.copy(BINARY, tmp_path))["method"] == "induction"
