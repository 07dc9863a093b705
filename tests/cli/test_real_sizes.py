"""Queues, pools, choices and states of real sizes load, and a bug in their last places is found."""
import json

import pytest
from cli_support import ROOT, run, run_json

SIZES = ROOT / "tests/cli/sizes"
KINDS = {"send-queue": "overflow", "in-flight": "assertion", "pool": "stuck", "arms": "assertion",
         "slots": "corrupt", "widest": "invariant"}
TOO_WIDE = """fabric { } host tx { mem from[64]: 0..1 << 40; } host rx { mem to[64]: 0..1 << 40; }
    qp link: tx <-> rx { depth = 4096; }
    process sender on tx { from[0] = 1 << 40; write_from(link, rx.to[0], from[0], words = 64); }
    process reader on rx { await (to[0] != 0); }"""


@pytest.mark.parametrize("name", KINDS)
def test_the_last_place_can_be_used(name):
    run("check", SIZES / f"{name}.ring", "--workers=2", status=0)


@pytest.mark.parametrize("command", [["check", "--workers=2"], ["simulate", "--runs=2000", "--seed=1"]])
@pytest.mark.parametrize("name", KINDS)
def test_a_bug_in_a_late_place_is_found_and_replays(tmp_path, name, command):
    trace = tmp_path / "bug.trace"
    [result] = run_json(*command, SIZES / f"{name}.ring", "-DBUG=true", "--trace-out", trace, status=1)
    [replayed] = run_json("replay", trace, status=1)
    assert result["violation"]["kind"] == replayed["violation"]["kind"] == KINDS[name]


def test_the_engines_agree_on_a_long_queue_that_a_fault_cuts(tmp_path):
    variant = tmp_path / "cut.ring"
    variant.write_text("""fabric { loss = 1; } host tx { } host rx { mem word[2]: 0..1 << 40; }
        qp link: tx <-> rx { depth = 300; placement = any; }
        process sender on tx { for (n in 1..5) { write(link, rx.word[n % 2], n << 36); } poll(link); }
        process reader on rx { assert(word[0] + word[1] != 1); }""")
    [fast], [literal] = (run_json("check", variant, engine, status=0)
                         for engine in ("--small-steps", "--reference"))
    assert fast["states"] == literal["states"] > 100


@pytest.mark.parametrize("command",
                         [["check"], ["check", "--profile"], ["simulate"], ["nightly", "--dry-run"]])
def test_a_state_past_the_limit_is_refused_with_its_largest_part(tmp_path, command):
    (tmp_path / "wide.ring").write_text(TOO_WIDE)
    (tmp_path / "night.json").write_text(json.dumps({"name": "night", "jobs": [{"file": "wide.ring"}]}))
    file = "night.json" if "nightly" in command else "wide.ring"
    error = run(*command, file, status=2, cwd=tmp_path).stderr
    assert "wider than the limit of 256 KiB, and its largest part is 'link from tx'" in error
