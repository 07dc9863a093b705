"""`check --without`, and what a result says of the reductions that were off."""

import pytest
from cli_support import ROOT, run, run_json

RING = ROOT / "examples/cursor-rewind.ring"
SRD = ROOT / "bench/coupled-night/srd-reorder.ring"


@pytest.mark.parametrize("name", ["dead-values", "pulled-steps", "following-steps", "deferred-polls"])
def test_a_switch_adds_states_and_is_named(name):
    [usual] = run_json("check", RING, "--exhaustive", status=0)
    [without] = run_json("check", RING, "--without", name, status=0)
    assert "reductions_off" not in usual and without["states"] > usual["states"]
    assert [off["name"] for off in without["reductions_off"]] == [name]


@pytest.mark.parametrize("name", ["eager-steps", "dead-values", "following-steps"])
def test_a_path_replays_under_the_switches_of_its_search(name):
    [result] = run_json("check", RING, "-DBUG=NO_SKIP", "--without", name, status=1)
    assert result["violation"]["minimal"]


def test_an_unknown_name_is_refused_with_the_known_ones():
    assert "dead-values" in run("check", RING, "--without", "pruning", status=2).stderr


def test_a_profile_and_a_search_at_its_limit_say_what_was_off(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host tx { } host rx { mem word: 0..200; }
        completions cq on tx: 1; qp lane[2]: tx <-> rx { completions = cq; }
        process sender on tx { for (n in 1..200) { write(lane[n % 2], rx.word, n); poll(cq); } }""")
    for option, status in (("--profile", 0), ("--max-states=500", 3)):
        output = run("check", tmp_path / "a.ring", option, status=status).stdout
        assert "pulled-steps, for lane[0] and lane[1]: its shared completion queue can overrun." in output


def states_of(*arguments):
    [result] = run_json("check", *arguments, "--exhaustive", status=0)
    return result["states"]


def test_srd_is_pulled_beside_a_doorbell_and_late_receives():
    assert 2 * states_of(SRD, "-DMESSAGES=2") < states_of(SRD, "-DMESSAGES=2", "--without", "pulled-steps")


def test_equal_additions_with_dropped_results_run_in_one_order(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host tx { mem sink: mod 1; } host rx { mem tail: 0..24; }
        qp link: tx <-> rx { depth = 12; }
        process sender on tx { for (n in 0..11) { fetch_add(link, rx.tail, min(2, 12 - n), sink); } }
        process receiver on rx { var seen: 0..24; while (seen < 22) { await (tail > seen); seen += 2; } }""")
    assert states_of(tmp_path / "a.ring") < 200


def test_a_late_notice_forgets_its_number_in_a_long_stream(tmp_path):
    (tmp_path / "a.ring").write_text("""param N = 1; fabric { link_failures = 1; } host tx { } host rx { }
        stream s: N;
        qp rail[i in 2]: tx <-> rx { path = i; } qp side: tx <-> rx { path = 2; reliable = true; }
        process sender on tx {
          var up: 0..1;
          for (n in 1..N) { loop { send(rail[up], n); if (poll(rail[up]) == OK) { break; } up = 1; }
                            recv(side); }
        }
        service receiver on rx {
          var taken: 0..N;
          loop { choose { when (r in 0..1: has_notice(rail[r])) {
            var n: 0..N = recv(rail[r]);
            if (n == taken + 1) { deliver(s, n); taken = n; send(side, 0); poll(side); }
          } } }
        }""")
    assert states_of(tmp_path / "a.ring", "-DN=300") < 2.1 * states_of(tmp_path / "a.ring", "-DN=150")


def test_an_abort_behind_a_false_assertion_costs_no_reduction(tmp_path):
    (tmp_path / "a.ring").write_text("""param MAY_QUIT = 0; fabric { loss = 1; } may_abort loss > 0;
        host a { mem quit: bool; } host b { mem y: 0..3; } qp q: a <-> b;
        process p on a { for (n in 1..3) { write(q, b.y, n); } }
        service s on a { await (quit); assert(MAY_QUIT > 0); abort; }""")
    for may_quit in (0, 1):
        [result] = run_json("check", tmp_path / "a.ring", f"-DMAY_QUIT={may_quit}",
                            "--without", "dead-values", status=0)
        assert any("`abort`" in off["why"] for off in result["reductions_off"]) == bool(may_quit)


def test_pulled_steps_sample_a_read_of_device_memory_amid_a_later_atomic():
    [result] = run_json("check", ROOT / "tests/cli/device-read-amid-an-atomic.ring", status=1)
    assert (result["violation"]["kind"], result["reason"]) == ("final", None)
