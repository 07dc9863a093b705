"""`check --assumptions`, and the `-D fabric.NAME=VALUE` that it rests on."""
import signal
import subprocess

import pytest
from cli_support import BINARY, LANES, ROOT, one_line, run, run_json

FLAGGED = ROOT / "tests/cli/flag-behind-data.ring"


def verdicts(result):
    return {f"{item['setting']}={item['value']}": item.get("verdict") for item in result["weakenings"]}


def test_a_define_overrides_a_setting_everywhere(tmp_path):
    trace = tmp_path / "bug.trace"
    result, = run_json("check", FLAGGED, "-Dfabric.placement=any", "--trace-out", trace, status=1)
    assert result["params"]["fabric.placement"] == result["bounds"]["queue_pairs"][0]["placement"] == "any"
    assert "fabric.placement=any" in run("replay", trace, status=1).stdout
    assert run_json("replay", trace, "--on", FLAGGED, status=1)[0]["outcome"] == "violates"


@pytest.mark.parametrize("define, complaint", [
    ("fabric.placment=any", "did you mean 'fabric.placement'"),
    ("fabric.placement=all", "no such member"),
    ("fabric.placement=7", "from 0 to 2"),
    ("fabric.depth=0", "from 1 to"),
    ("fabric.loss=some", "integer"),
])
def test_a_bad_setting_is_refused(define, complaint):
    assert complaint in run("check", FLAGGED, "-D", define, status=2).stderr


@pytest.mark.parametrize("engine", [[], ["--reference"]])
def test_each_setting_that_breaks_it_has_a_trace(tmp_path, engine):
    result, = run_json("check", FLAGGED, "--assumptions", "--trace-out", tmp_path / "bug.trace", *engine,
                       status=0)
    assert result["verdict"] == "safe"
    assert verdicts(result).items() >= {"placement=any": "violation", "nic_failures=1": "violation",
                                        "cpu=arm": "violation",
                                        "loss=1": "safe", "link_failures=1": "safe"}.items()
    broken = [item for item in result["weakenings"] if item["verdict"] == "violation"]
    assert len(list(tmp_path.iterdir())) == len(broken)
    for item in broken:
        replayed, = run_json("replay", tmp_path / f"bug.{item['setting']}.trace", status=1)
        assert replayed["violation"]["summary"] == item["violation"]["summary"]


def test_the_text():
    text = one_line(run("check", FLAGGED, "--assumptions", status=0).stdout)
    assert "It breaks with `placement = any`: violation (assertion)" in text
    assert "`-D fabric.placement=any` shows the trace." in text
    assert "It stays safe with `loss = 1`, but with more caveats: Some runs end in a permitted" in text


def test_a_weaker_fabric_that_holds_names_what_the_model_still_assumes(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host tx { mem got: 0..1; } host rx { mem x: 0..1; }
        qp q: tx <-> rx; process sender on tx { fetch_add(q, rx.x, 1, got); }""")
    text = one_line(run("check", tmp_path / "a.ring", "--assumptions", status=0).stdout)
    own, weaker = text.split("On a weaker fabric")
    phrase = "an atomic never arrives ahead of an earlier write"
    assert phrase not in own and phrase in weaker.split("That also assumes:", 1)[1]


def test_a_fault_is_swapped_for_another_kind(tmp_path):
    command = ["check", ROOT / "tests/litmus/retry-on-the-dead-rail.ring", "-DFAULT=lost", "--assumptions"]
    result, = run_json(*command, "--trace-out", tmp_path / "bug.trace", status=0)
    swaps = {item["setting"]: item for item in result["weakenings"] if "instead" in item}
    assert swaps.keys() == {"link_failures", "nic_failures"}
    assert swaps["link_failures"]["instead"] == {"setting": "loss", "value": "0"}
    replayed, = run_json("replay", tmp_path / "bug.link_failures-for-loss.trace", status=1)
    assert replayed["bounds"]["fabric"].items() >= {"loss": 0, "link_failures": 1}.items()
    text = one_line(run(*command, status=0).stdout)
    assert "It breaks with `link_failures = 1; loss = 0`: violation (stuck)" in text
    assert "`-D fabric.link_failures=1 -D fabric.loss=0` shows the trace." in text
    assert "It stays safe with any one of" in text


def test_the_kinder_settings_are_named_and_tried():
    result, = run_json("check", ROOT / "tests/litmus/retry-on-the-dead-rail.ring", "-DFIXED=1",
                       "-Dfabric.when_full=wait", "--assumptions", status=0)
    assumed = "; ".join(result["assumptions"])
    for words in ["no fault ever touches handshake", "dead_adapter = flushes", "reuse = fresh",
                  "when_full = wait"]:
        assert words in assumed
    assert verdicts(result).items() >= {"dead_adapter=silent": "violation", "reuse=same": "safe"}.items()


def test_what_cannot_apply_is_left_out():
    assert run_json("check", LANES, "--assumptions", status=0)[0]["weakenings"] == []
    tried = verdicts(run_json("check", FLAGGED, "--assumptions", "-Dfabric.reliable=true", status=0)[0])
    assert not {"loss=1", "nic_failures=1", "notice=early", "rnr=fail"} & tried.keys()
    tried = verdicts(run_json("check", FLAGGED, "--assumptions", "-DCHECKED=false", "-Dfabric.placement=any",
                              "-Dfabric.loss=1", status=0)[0])
    assert "placement=any" not in tried and "loss=2" in tried


def test_the_upgrade_line_is_an_assumption_too():
    def tried(example, *defines):
        command = ["check", ROOT / f"bench/wide-night/{example}.ring", *defines, "--assumptions"]
        return verdicts(run_json(*command, status=0)[0])

    assert tried("credit-ring")["frees=poll"] == "violation"
    assert tried("shared-inbox")["atomics=any"] == "safe"
    assert "arrival=any" not in tried("credit-ring")


def test_a_result_assumes_only_what_the_variant_can_feel():
    def assumed(file):
        return "; ".join(run_json("check", ROOT / file, status=0)[0]["assumptions"])

    assert "frees = ack" in assumed("bench/wide-night/shared-inbox.ring")
    assert "atomics = ordered" in assumed("bench/wide-night/shared-inbox.ring")
    assert "atomics" not in assumed("bench/wide-night/credit-ring.ring")
    assert "notice = ordered" in assumed("examples/cursor-rewind.ring")
    assert "frees" not in assumed("examples/cursor-rewind.ring")


def test_a_receive_that_is_posted_late_needs_rnr_retries(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { } host tx { } host rx { } receives r on rx: 1 = 0;
        qp q: tx <-> rx { receives = r; }
        process sender on tx { send(q, 1); assert(poll(q) == OK); }
        process receiver on rx { post_recv(r); recv(q); }""")
    result, = run_json("check", tmp_path / "a.ring", "--assumptions", status=0)
    assert verdicts(result).items() >= {"rnr=fail": "violation", "notice=early": "safe"}.items()


def test_arrival_is_weakened_only_where_placement_is_relaxed(tmp_path):
    two_pairs = FLAGGED.read_text().replace("placement = word; }", "placement = any; arrival = ordered; }"
                                            "\nqp other: tx <-> rx;")
    (tmp_path / "a.ring").write_text(two_pairs)
    result, = run_json("check", tmp_path / "a.ring", "-DCHECKED=false", "--assumptions", status=0)
    assert verdicts(result)["arrival=any"] == "safe"


def test_a_variant_that_is_not_safe_is_not_weakened():
    assert "weakenings" not in run_json("check", LANES, "-DREPEAT=1", "--assumptions", status=1)[0]


def test_a_search_that_stops_short_is_unknown():
    states = run_json("check", FLAGGED, status=0)[0]["states"]
    text = one_line(run("check", FLAGGED, "--assumptions", "--max-states", states, status=0).stdout)
    assert "It is unknown with `loss = 1`: " in text


def test_an_interrupt_keeps_the_safe(tmp_path):
    """The first weakening to break it writes a trace, and a later one has no end in sight."""
    command = [BINARY, "check", FLAGGED, "-DENDLESS=true", "--assumptions", "--workers", "1", "--trace-out",
               tmp_path / "bug.trace"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert "Wrote the trace" in process.stderr.readline()
        process.send_signal(signal.SIGINT)
        text = one_line(process.stdout.read())
    assert process.returncode == 0 and text.startswith("safe")
    assert "It is unknown with `placement = any`" in text


@pytest.mark.parametrize("reads", [
    "for (i in 1..9) { assert(slot[i] == 0); }",
    "assert(!slot[1] && !slot[2]); if (slot[2]) { return; }",
    "var n: 0..1 = any(0, slot[1]);",
], ids=["nine loads", "a word of a short circuit", "the range of any"])
@pytest.mark.parametrize("engine", [[], ["--reference"]], ids=["fast", "reference"])
def test_a_load_that_the_model_holds_back_leaves_a_variant_undecided(tmp_path, reads, engine):
    (tmp_path / "a.ring").write_text(f"""param FENCE = 0; fabric {{ cpu = arm; }}
        host h {{ mem slot[10]: bool; mem head: bool; }}
        process reader on h {{ {reads} if (FENCE) {{ load_fence; }} head = 1; }}
        process writer on h {{ await (head); slot[0] = 1; }}""")
    result, = run_json("check", tmp_path / "a.ring", *engine, status=3)
    assert result["verdict"] == "incomplete" and "on Arm the load at a.ring:3" in result["reason"]
    assert result["coverage"]["held_loads"] == [{"file": "a.ring", "line": 3}]
    assert "held_loads" not in run_json("check", tmp_path / "a.ring", "-DFENCE=1", status=0)[0]["coverage"]


@pytest.mark.parametrize("notices, fence, status", [(3, 0, 0), (4, 0, 3), (4, 1, 0)])
def test_more_old_answers_than_a_thread_keeps_leave_a_variant_undecided(tmp_path, notices, fence, status):
    """Each notice turns the answer twice."""
    (tmp_path / "a.ring").write_text(f"""fabric {{ cpu = arm; }} host a {{ }} host b {{ mem over: bool; }}
        qp q: a <-> b; process sender on a {{ for (n in 1..{notices}) {{ send(q, 0); poll(q); }} }}
        process taker on b {{ for (n in 1..{notices}) {{ recv(q); }} over = true; }}
        process watcher on b {{ await (over); var busy: bool;
          for (n in 1..10) {{ busy = has_notice(q); if ({fence}) {{ load_fence; }} }}
          assert(busy <= 1); }}""")
    result, = run_json("check", tmp_path / "a.ring", status=status)
    assert status == 0 or "on Arm the load at a.ring:5" in result["reason"]


@pytest.mark.parametrize("notices, status", [(3, 0), (4, 3)])
def test_a_dropped_answer_brings_no_older_one_past_a_lock(tmp_path, notices, status):
    (tmp_path / "a.ring").write_text(f"""fabric {{ cpu = arm; }} host a {{ }} host b {{ mem over: bool; }}
        qp q: a <-> b; process sender on a {{ for (n in 1..{notices}) {{ send(q, 0); poll(q); }} }}
        process taker on b {{ atomic {{ for (n in 1..{notices}) {{ recv(q); }} over = true; }} }}
        process watcher on b {{ if (over) {{ var busy: bool = has_notice(q);
          atomic {{ assert(!has_notice(q)); }} assert(busy <= 1); }} }}""")
    run_json("check", tmp_path / "a.ring", status=status)


@pytest.mark.parametrize("reads, status", [
    ("for (i in 1..8) { assert(slot[i] == 0); }", 0),
    ("var copy[2]: bool; for (i in 0..1) { copy[i] = slot[i]; } if (copy[1]) { return; } "
     "assert(!copy[0]);", 1),
    ("assert(!slot[0] && !slot[slot[1] + 1]);", 1),
], ids=["eight loads", "an array", "a loaded index in a short circuit"])
def test_a_load_just_within_the_limits_of_the_model_is_decided(tmp_path, reads, status):
    (tmp_path / "a.ring").write_text(f"""fabric {{ cpu = arm; }}
        host h {{ mem slot[10]: bool; mem head: bool; }}
        process reader on h {{ {reads} head = 1; }}
        process writer on h {{ await (head); slot[0] = 1; }}""")
    result, = run_json("check", tmp_path / "a.ring", "--reference", status=status)
    assert status == 1 or "held_loads" not in result["coverage"]


def test_a_load_that_only_a_short_length_holds_back_leaves_a_proof_undecided(tmp_path):
    (tmp_path / "a.ring").write_text("""param N = 1; const SHORT = N < 2; fabric { cpu = arm; } stream s: N;
        host h { mem slot[2]: bool; mem head: bool; }
        process reader on h {
          if (SHORT) { var n: 0..1 = any(0, slot[1]); }
          head = 1;
          for (i in 1..N) { deliver(s, i); }
        }
        process writer on h { await (head); slot[0] = 1; }""")
    result, = run_json("check", tmp_path / "a.ring", "-DN=any", status=3)
    assert "on Arm the load at a.ring:4" in result["reason"]


def test_a_load_held_at_a_short_length_hides_no_later_violation(tmp_path):
    (tmp_path / "a.ring").write_text("""param N = 1; fabric { cpu = arm; } stream s: N;
        host h { mem slot[2]: bool; mem head: bool; }
        process reader on h {
          var n: 0..1 = any(0, slot[1]);
          head = 1;
          for (i in 1..N) { assert(i < 3); deliver(s, i); }
        }
        process writer on h { await (head); slot[0] = 1; }""")
    result, = run_json("check", tmp_path / "a.ring", "-DN=any", status=1)
    assert (result["violation"]["with"], result["length"]["skipped"]) == ("N=3", True)
