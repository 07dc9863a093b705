"""`check` says where a variant's states come from: on request, and when a search ends at a limit."""
import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cli_support import BINARY, BLIND_RETRY, LANES, ROOT, environment, one_line, run, run_json

DIALS = ROOT / "tests/cli/dials.ring"
SRD = [ROOT / "bench/coupled-night/srd-reorder.ring", "-DSLOTS=16", "-DWINDOW=4", "-DMESSAGES=32"]


def profile_of(*variant):
    [printed] = run_json("check", *variant, "--profile", status=0)
    assert "verdict" not in printed
    return printed["profile"]


def test_the_factors_of_a_product_are_exact_and_a_copy_goes_with_its_original():
    profile = profile_of(DIALS)
    assert (profile["states"], profile["whole"]) == (7 * 5, True)
    assert [(each["kind"], each["name"], each["values"], each["factor"], each["alone"], each["implies"])
            for each in profile["sources"]] == [
        ("variable", "dial.wide", 7, 7, 7, []),
        ("variable", "twins.one", 5, 5, 5, [{"kind": "variable", "name": "twins.other"}])]
    text = one_line(run("check", DIALS, "--profile", status=0).stdout)
    assert "in all 35 states" in text and "5.00 5.00 5 variable twins.one, with twins.other" in text


@pytest.mark.parametrize("name, more", [("failback-arm", []), ("faa-revoke", []),
                                        ("srd-reorder", ["-Dfabric.late_receives.lane[0]=1"])])
def test_a_whole_sample_has_the_states_of_the_search(name, more):
    variant = [ROOT / f"bench/coupled-night/{name}.ring", "-DMESSAGES=2", *more]
    [searched] = run_json("check", *variant, "--exhaustive", "--workers", 1, status=0)
    profile = profile_of(*variant)
    assert (profile["states"], profile["depth"]) == (searched["states"], searched["depth"])
    assert profile["whole"] and "profile" not in searched


def test_events_and_timers_are_not_called_faults(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host a { } host b { } qp q: a <-> b; timer nap on a;
        process p on a { for (n in 1..4) { choose { when (true) { start(nap); } when (true) { stop(nap); } }
                                           send(q, n); poll(q); } }
        service s on b {
          loop { arm(q, notices); while (has_notice(q)) { recv(q); } get_event(q, notices); } }""")
    names = {each["name"] for source in profile_of(tmp_path / "a.ring")["sources"]
             for each in (source, *source["implies"])}
    assert "faults" not in names and {"timer nap", "events of q"} <= names


def test_a_large_variant_is_sampled_in_the_least_memory():
    profile = profile_of(*SRD, "--memory", "256M")
    assert not profile["whole"] and profile["states"] > 20_000
    named = [(source["kind"], source["name"]) for source in profile["sources"]]
    assert named[0] == ("queues", "lane[0] from tx") and ("memory", "rx.slot") in named


def test_a_level_that_is_too_wide_is_sampled_in_part():
    profile = profile_of(ROOT / "tests/cli/wide-choice.ring")
    assert profile["depth"] == 1 and not profile["whole"] and profile["sources"]


@pytest.mark.parametrize("limit", [["--max-states", 10], ["--max-depth", 2]])
def test_a_search_that_ends_at_a_limit_gives_the_same_profile(limit):
    [result] = run_json("check", DIALS, *limit, status=3)
    assert result["verdict"] == "incomplete" and result["profile"] == profile_of(DIALS)
    assert "Where the states come from" in run("check", DIALS, *limit, status=3).stdout


def test_a_profile_names_the_lines_that_fill_a_queue(tmp_path):
    variant = tmp_path / "tail.ring"
    variant.write_text("""fabric { } host tx { mem old: 0..8; } host rx { mem slot[8]: 0..8; mem tail: 0..8; }
        qp link: tx <-> rx { depth = 16; signaled = false; } stream all: 8;
        process sender on tx { for (n in 0..7) { write(link, rx.slot[n], n + 1);
          fetch_add(link, rx.tail, 1, old); } }
        process reader on rx { for (n in 0..7) { await (tail > n); deliver(all, slot[n]); } }""")
    assert [(each["kind"], each["lines"]) for each in profile_of(variant)["sources"]] == [
        ("queues", ["3", "4"])]
    assert "(lines 3 and 4)" in run("check", variant, "--profile", status=0).stdout


def test_a_profile_names_the_setting_that_multiplies_the_states(tmp_path):
    variant = tmp_path / "credits.ring"
    variant.write_text("""
        fabric { } host tx { mem old: 0..12; mem head: 0..12; }
        host rx { mem slot[4]: 0..12; mem tail: 0..12; }
        qp link: tx <-> rx { depth = 4; signaled = false; frees = ack; } stream all: 12;
        process sender on tx { for (n in 0..11) { await (n - head < 4); write(link, rx.slot[n % 4], n + 1);
          fetch_add(link, rx.tail, 1, old); } }
        process reader on rx { for (n in 0..11) {
          await (tail > n); deliver(all, slot[n % 4]); write(link, tx.head, n + 1); } }""")
    [printed] = run_json("check", variant, "--profile", status=0)
    gain = printed["profile"]["states"] / profile_of(variant, "-Dfabric.atomics=ordered")["states"]
    assert printed["cheaper_settings"] == [
        {"name": "fabric.atomics", "value": "ordered", "factor": round(gain, 2)}]
    assert f"{gain:.2f}  -D fabric.atomics=ordered" in run("check", variant, "--profile", status=0).stdout


def test_a_violation_has_no_profile():
    [result] = run_json("check", BLIND_RETRY, status=1)
    assert "profile" not in result


def test_a_violation_before_the_first_step_leaves_nothing_to_profile(tmp_path):
    variant = tmp_path / "at-once.ring"
    variant.write_text("fabric { } host h { mem x: 0..1; } process p on h { assert(false); x = 1; }")
    text = one_line(run("check", variant, "--profile", status=0).stdout)
    assert "has a violation before its first step" in text and "0 states" not in text


def test_what_has_no_meaning_with_a_profile_is_refused():
    assert "one variant" in run("check", LANES, "-DSTATES=3,4", "--profile", status=2).stderr
    assert "--reference" in run("check", LANES, "--profile", "--reference", status=2).stderr


def samplers_of(process):
    """The main thread starts the child that compiles, and a very short search optimises nothing."""
    try:
        return [int(child) for file in Path(f"/proc/{process.pid}/task").glob("*/children")
                if file.parent.name != str(process.pid) for child in file.read_text().split()]
    except OSError:  # A thread ended meanwhile.
        return []


@pytest.mark.parametrize("fault", ["killed", "interrupted"])
def test_a_sample_that_fails_leaves_the_result_as_it_is(fault):
    arguments = ["check", *SRD, "--exhaustive", "--workers", 1, "--max-depth", 1]
    [expected] = run_json(*arguments, status=3)
    process = subprocess.Popen([BINARY, *map(str, arguments), "--json"], stdout=subprocess.PIPE,
                               env=environment())
    while process.poll() is None:
        for child in samplers_of(process):
            with contextlib.suppress(ProcessLookupError):
                if fault == "killed":
                    os.kill(child, signal.SIGKILL)
                else:
                    process.send_signal(signal.SIGINT)
        time.sleep(0.002)
    result = json.loads(process.communicate()[0])
    assert process.returncode == 3 and "profile" in expected and "profile" not in result
    assert all(result[key] == expected[key] for key in ["verdict", "reason", "states", "digest"])
