"""`check` with a parameter that is `any`."""
import json
import re

import pytest
from cli_support import ROOT, one_line, run, run_json

EXAMPLES = ROOT / "examples"
COUNT = """param MESSAGES = 3; fabric { } host h { } stream m: MESSAGES;
%s
process p on h { for (n in 1..MESSAGES) { deliver(m, n); %s } }"""


def check(file, *defines, status, flags=()):
    [result] = run_json("check", file, "-DMESSAGES=any", *[f"-D{define}" for define in defines],
                        "--workers", 2, *flags, status=status)
    return result


def counting(folder, statement, declaration=""):
    (folder / "a.ring").write_text(COUNT % (declaration, statement))
    return folder / "a.ring"


def test_a_ring_is_safe_for_every_length():
    ring = EXAMPLES / "standby-replay.ring"
    result = check(ring, status=0)
    assert (result["verdict"], result["method"], result["params"]["MESSAGES"]) == ("safe", "forms", "any")
    assert result["length"] == {"parameter": "MESSAGES", "from": 1, "searched": None, "skipped": False}
    assert result["coverage"]["covers"] == [{"name": "a replay", "reached": True}]
    text = run("check", ring, "-DMESSAGES=any", status=0).stdout
    assert text.startswith("safe for every MESSAGES: ") and "reuse of rx.slot" in one_line(text)


@pytest.mark.parametrize("eras, bits", [(1, 62), (2, 61), (5, 59), (8, 59)])
def test_a_record_leaves_its_count_only_some_bits(tmp_path, eras, bits):
    ring = counting(tmp_path, "var tail: Tail = Tail(era = 1, sent = n); assert(tail.sent == n);",
                    f"struct Tail {{ era: 1..{eras}; sent: 0..MESSAGES; }}")
    assert check(ring, status=0)["length"]["bits"] == {"Tail.sent": bits}
    text = run("check", ring, "-DMESSAGES=any", status=0).stdout
    assert text.startswith(f"safe for every MESSAGES at which Tail.sent fits {bits} bits: ")


@pytest.mark.parametrize("design", [
    "examples/credit-ring", "examples/cursor-rewind", "examples/fetch-add-tail", "examples/pull-credits",
    "examples/rendezvous", "examples/striped-flush", "bench/coupled-night/duplex-credits",
    "bench/coupled-night/failback-arm", "bench/coupled-night/srd-reorder"])
def test_a_protocol_is_proved_as_it_is_written(design):
    assert check(ROOT / f"{design}.ring", status=0)["method"] == "forms"


def test_count_and_digest_do_not_depend_on_the_threads():
    variant = [ROOT / "bench/coupled-night/faa-revoke.ring", "-DMESSAGES=any", "-DSLOTS=4"]
    results = [run_json("check", *variant, "--workers", threads, status=0)[0] for threads in (1, 3)]
    assert len({(result["states"], result["digest"]) for result in results}) == 1
    assert results[1]["workers"] == 3


# Each is safe with the MESSAGES of its file.
@pytest.mark.parametrize("design, defines, least", [
    ("credit-ring", "BUG=EARLY_CREDIT SLOTS=4 WORDS=1", 5),
    ("credit-ring", "BUG=ONE_TOO_MANY SLOTS=4 WORDS=1", 5),
    ("cursor-rewind", "BUG=OLD_LINK_OPEN SLOTS=4 WINDOW=1", 5),
    ("pull-credits", "BUG=UNWRAPPED_DIFFERENCE SLOTS=3", 7),
    ("pull-credits", "BUG=UNWRAPPED_DIFFERENCE SLOTS=4", 9),
    ("rendezvous", "BUG=RELEASE_ON_POST SLOTS=3", 4),
    ("rendezvous", "BUG=RELEASE_ON_POST SLOTS=4", 5),
    ("standby-replay", "BUG=NO_CLOSE SLOTS=4", 5),
    ("standby-replay", "BUG=REUSE_ON_CREDIT SLOTS=4 WINDOW=5", 5),
])
def test_a_late_bug_is_an_ordinary_violation_at_its_least_length(tmp_path, design, defines, least):
    ring, trace = EXAMPLES / f"{design}.ring", tmp_path / "a.trace"
    found = check(ring, *defines.split(), status=1, flags=["--trace-out", trace])
    assert (found["length"]["searched"], found["length"]["skipped"]) == (least, False)
    values = found["violation"].pop("with").split()
    assert values[0] == f"MESSAGES={least}"
    [fixed] = run_json("check", ring, *[f"-D{define}" for define in defines.split() + values], "--workers", 2,
                       status=1)
    assert (found["violation"], found["digest"]) == (fixed["violation"], fixed["digest"])
    assert run_json("replay", trace, status=1)[0]["params"]["MESSAGES"] == least


@pytest.mark.parametrize("statement, declaration, least", [
    ("assert(MESSAGES != 20);", "", 20),
    ("assert(FINE);", "const FINE = MESSAGES != 4;", 4),
    ("assert(n % 5 != 3 || MESSAGES - n != 4);", "", 7),
    ("var small: 0..9 = n;", "", 10),
    ("await (n != 6);", "", 6),
    ("", "final MESSAGES > 0;", 0),
    ("assert(MESSAGES != 2 && n < 6);", "require MESSAGES >= 4;", 6),
])
def test_one_bad_length_is_enough(tmp_path, statement, declaration, least):
    assert check(counting(tmp_path, statement, declaration), status=1)["length"]["searched"] == least


def test_the_text_names_the_length_that_fails(tmp_path):
    text = one_line(run("check", counting(tmp_path, "assert(n < 3);"), "-DMESSAGES=any", status=1).stdout)
    assert " with MESSAGES=3: " in text and "It is safe with every lower MESSAGES." in text


def test_lengths_that_a_require_excludes_are_left_out(tmp_path):
    file = counting(tmp_path, "assert(MESSAGES > 2);", "require MESSAGES >= 3;")
    assert check(file, status=0)["length"]["from"] == 3
    assert "allows no MESSAGES below 3" in run("check", file, "-DMESSAGES=any", status=0).stdout


def test_a_cover_counts_only_if_a_real_run_reaches_it(tmp_path):
    file = counting(tmp_path, 'if (ONE) { cover("short"); } if (n == 5) { cover("long"); } '
                    'if (n > MESSAGES) { cover("never"); } if (MESSAGES == 4) { cover("unsampled"); }',
                    "const ONE = MESSAGES == 1;")
    result = check(file, status=0)
    assert result["coverage"]["covers"] == [
        {"name": "short", "reached": True}, {"name": "long", "reached": True},
        {"name": "never", "reached": False}, {"name": "unsampled", "reached": False, "possible": True}]
    check(file, status=3, flags=["--require-covers"])


def test_a_caveat_goes_only_if_larger_bounds_are_proved_too(tmp_path):
    cleared = check(EXAMPLES / "rendezvous.ring", status=0, flags=["-Dfabric.stores=2"])
    assert cleared["bounds"]["waited"] and cleared["caveats"] == []
    # It breaks only with more stores, and only at length 0, of which forms say nothing.
    race = (ROOT / "tests/cli/stores-hide-a-race.ring").read_text().replace("{ }", "{ stores = 2; }")
    (tmp_path / "a.ring").write_text("param MESSAGES = 0; const SHORT = MESSAGES == 0;\n" +
                                     race.replace("assert(", "assert(!SHORT || "))
    assert any("`stores" in caveat for caveat in check(tmp_path / "a.ring", status=0)["caveats"])


def test_what_no_proof_fits_is_incomplete(tmp_path):
    # The assertion holds because `half` stays at half of `n`, which no gap can express.
    (tmp_path / "a.ring").write_text("""param MESSAGES = 3; fabric { } host h { } stream m: MESSAGES;
process p on h {
  var half: 0..MESSAGES; var rest: 0..MESSAGES;
  for (n in 1..MESSAGES) { deliver(m, n); if (n % 2 == 0) { half += 1; } }
  rest = half;
  while (half > 0) { half -= 1; rest += 1; mfence; }
}""")
    result = check(tmp_path / "a.ring", status=3)
    assert result["verdict"] == "incomplete" and result["violation"] is None
    assert result["reason"].startswith("no proof for every MESSAGES was found, though each one up to ")


def test_incomplete_names_only_lengths_that_the_variant_accepts(tmp_path):
    file = counting(tmp_path, "assert(n < 5);")
    file.write_text(file.read_text().replace("param MESSAGES", "param MESSAGES: 1..4"))
    assert "each one up to 4 is safe" in check(file, status=3)["reason"]


def test_a_limit_ends_the_job():
    result = check(EXAMPLES / "cursor-rewind.ring", status=3, flags=["--max-states", 100])
    assert result["reason"].startswith("the search passed its limit of 100 states")


def test_independent_rings_are_proved_one_by_one():
    ring = ROOT / "bench/wide-night/fetch-add-tail.ring"
    result = check(ring, "RINGS=3", status=0)
    assert (result["method"], result["parts"]) == ("parts+forms", 3)
    assert check(ring, "RINGS=2", "BUG=NO_SETTLE", status=1)["length"]["searched"] == 1


ANSWERS = """param MESSAGES = 4; param LAST = 0; fabric { } host client { } host server { }
    qp link: client <-> server; stream requests: MESSAGES; stream answers: MESSAGES;
    service asker on client {
      var credits: 0..2 = 2; var sent: 0..MESSAGES; var got: 0..MESSAGES;
      loop { choose {
        when (sent < MESSAGES && credits > 0) { send(link, 0); poll(link); sent += 1; credits -= 1; }
        when (has_notice(link)) { recv(link); credits += 1; got += 1; deliver(answers, got); } } } }
    service answerer on server {
      var got: 0..MESSAGES;
      loop { recv(link); got += 1; deliver(requests, got);
             if (got != LAST) { send(link, 0); poll(link); } } }"""


def test_a_stream_that_answers_another_is_as_long(tmp_path):
    (tmp_path / "a.ring").write_text(ANSWERS)
    result = check(tmp_path / "a.ring", status=0)
    assert result["params"] == {"MESSAGES": "any", "LAST": 0} and "one_class" not in json.dumps(result)
    assert check(tmp_path / "a.ring", "LAST=90", status=1)["violation"]["kind"] == "stuck"


def test_a_refusal_gives_the_line():
    done = run("check", EXAMPLES / "shared-inbox.ring", "-DMESSAGES=any", status=2)
    assert "error: MESSAGES cannot be 'any', because " in done.stderr
    assert "for (taken in 0..TICKETS - 1) {" in done.stderr


@pytest.mark.parametrize("command", [["simulate"], ["check", "--reference"], ["check", "--profile"]])
def test_what_needs_real_states_refuses_it(command):
    done = run(*command, EXAMPLES / "credit-ring.ring", "-DMESSAGES=any", status=2)
    assert "needs a number for MESSAGES" in done.stderr


def test_a_trace_cannot_be_given_any_length(tmp_path):
    trace = tmp_path / "a.trace"
    run("check", counting(tmp_path, "assert(n < 3);"), "-DMESSAGES=3", "--trace-out", trace, status=1)
    assert "needs a number for MESSAGES" in run("replay", trace, "-DMESSAGES=any", status=2).stderr


def test_sweeps_manifests_and_expect_lines_take_it(tmp_path):
    file = counting(tmp_path, "assert(n < LIMIT || LIMIT == 0);", "param LIMIT = 5;\n"
                    "// expect with MESSAGES=any: violation assertion\n"
                    "// expect with MESSAGES=any LIMIT=0: safe")
    run("test", file, status=0)
    swept = run_json("check", file, "-DMESSAGES=2,any", status=1)
    assert [result["verdict"] for result in swept] == ["safe", "violation"]
    job = {"file": "a.ring", "params": {"MESSAGES": "any"}, "expect": "violation"}
    (tmp_path / "night.json").write_text(json.dumps({"jobs": [job]}))
    run("check", tmp_path / "night.json", status=0)


def test_weakenings_are_searched_for_every_length_too():
    result = check(EXAMPLES / "fetch-add-tail.ring", status=0, flags=["--assumptions"])
    assert {item["verdict"] for item in result["weakenings"]} == {"safe", "violation"}
    text = run("check", EXAMPLES / "fetch-add-tail.ring", "-DMESSAGES=any", "--assumptions", status=0).stdout
    assert re.search(r"It breaks with `cpu = arm`: violation \(\w+\) at depth \d+ with MESSAGES=\d", text)


def test_a_lease_of_a_short_length_must_be_let_go(tmp_path):
    lease = """const SHORT = MESSAGES < 3; param HEEDS = false;
        host old { mem go: bool; } qp q: old <-> h; timer lease on old; timer grace on h outlasts lease;
        service leader on old {
          if (SHORT) { start(lease); send(q, 0); await (go || (HEEDS && expired(lease))); stop(lease); }
        }
        service admin on old {
          while (SHORT) { choose { when (true) { go = true; break; } when (true) { } } }
        }
        service heir on h { if (SHORT) { recv(q); start(grace); await (expired(grace)); } }"""
    file = counting(tmp_path, "", lease)
    assert check(file, status=1)["violation"]["kind"] == "starved"
    check(file, "HEEDS=true", status=0)


def test_a_default_that_only_a_short_length_fills_gives_no_caveat(tmp_path):
    file = counting(tmp_path, "", """host rx { mem x: bool; } qp q: h <-> rx { frees = ack; unplaced = 8; }
        process sender on h {
          if (MESSAGES == 0) { for (n in 1..5) { write(q, rx.x, true, signaled = false); } }
        }""")
    assert "made a step wait" not in " ".join(check(file, status=0)["caveats"])


def test_code_of_a_short_length_does_not_break_an_undecided_result(tmp_path):
    file = counting(tmp_path, "if (SHORT) { mfence; }", """const SHORT = MESSAGES < 3;
        host g { mem x[3]: bool; mem y: bool; mem seen: bool; mem done: bool; }
        process first on g { x[0] = true; x[1] = true; x[2] = true; seen = y; done = true; }
        process second on g {
          y = true; mfence; var early: bool = !x[0]; await (done);
          if (early && !seen) { var n: 0..50000 = any(0, 50000); await (done); y = n % 2 == 1; }
        }""")
    assert "default bounds show no violation" in check(file, status=3, flags=["--max-states=10000"])["reason"]


def test_at_real_sizes_a_few_laps_are_hunted_before_every_shorter_length():
    result = check(ROOT / "bench/outsider/01-lazy-head.ring", "SLOTS=128", "DEPTH=256", "BUG=true", status=1)
    assert result["params"]["MESSAGES"] == "any"
    assert (result["length"]["searched"], result["length"]["skipped"]) == (512, True)


def test_a_clean_hunt_of_a_few_laps_proves_nothing(tmp_path):
    ring = counting(tmp_path, "assert(MESSAGES != 2);", "host wide { mem pad[128]: bool; }")
    assert check(ring, status=1)["length"]["searched"] == 2
