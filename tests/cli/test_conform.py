"""`conform`: a program's logs against a variant."""
import json
import subprocess

import pytest
from cli_support import ROOT, one_line, run, run_json

FOLDER = ROOT / "examples/conform"
RING = FOLDER / "ring.ring"
PAIR = """param N = 3; fabric { link_failures = 1; } host tx { } host rx { }
    qp q: tx <-> rx; qp side: tx <-> rx;
    process sender on tx {
      send(side, 0); for (i in 1..N) { send(q, i, id = i); } for (i in 1..N) { poll(q); }
    }
    service receiver on rx { loop { recv(q); } }"""


def conform(*arguments, status):
    [answer] = run_json("conform", *arguments, status=status)
    return answer


def logs_of_ring(folder, *flags):
    strict = ["-std=c99", "-Wall", "-Wextra", "-pedantic", "-Werror"]
    subprocess.run(["cc", *strict, *flags, FOLDER / "ring.c", "-o", folder / "ring"], check=True)
    subprocess.run([folder / "ring"], cwd=folder, check=not flags)
    return folder / "tx.jsonl", folder / "rx.jsonl"


def files(folder, *events, text=PAIR):
    (folder / "a.ring").write_text(text)
    (folder / "a.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    return folder / "a.ring", folder / "a.jsonl"


def post(**keys):
    return {"host": "tx", "event": "post", "qp": "q", **keys}


def completion(**keys):
    return {"host": "tx", "event": "completion", "qp": "q", **keys}


def notice(**keys):
    return {"host": "rx", "event": "notice", "qp": "q", **keys}


def test_the_ring_in_c_conforms_to_a_safe_model(tmp_path):
    run("test", RING, status=0)
    answer = conform(RING, *logs_of_ring(tmp_path), status=0)
    assert (answer["answer"], answer["explained"], answer["not_checked"]) == ("conforms", 900, [])


def test_its_planted_bug_is_named_with_what_the_model_would_do(tmp_path):
    text = run("conform", RING, *logs_of_ring(tmp_path, "-DBUG"), status=1).stdout
    assert text.startswith(f"differs at {tmp_path}/rx.jsonl:8:")
    assert "deliver(messages, slot[index])" in text and "safe" not in text


@pytest.mark.parametrize("example", ["standby-replay", "rendezvous", "shared-inbox"])
def test_the_events_of_a_witness_conform(tmp_path, example):
    ring = ROOT / f"examples/{example}.ring"
    run("witness", ring, "--events", tmp_path / "run.jsonl", status=0)
    assert conform(ring, tmp_path / "run.jsonl", status=0)["events"] > 0


def test_logs_share_no_clock_and_may_end_early_or_leave_keys_out(tmp_path):
    text = run("conform", *files(tmp_path, notice(value=1), notice(), post(time=5)), status=0).stdout
    assert "with no fault has all 3 events" in text
    assert "all of sender on side; the completions of sender on q; the unknown key 'time'." in text


def test_a_fault_needs_its_budget(tmp_path):
    both = files(tmp_path, notice(value=1), completion(status="RETRY_EXC", id=1))
    assert "with 1 link failure" in run("conform", *both, status=0).stdout
    [stop] = conform(*both, "-Dfabric.link_failures=0", status=1)["stops"]
    assert stop["at"].endswith("a.jsonl:2") and [each["event"]["status"] for each in stop["model"]] == ["OK"]


def test_each_log_can_fit_by_itself_and_not_beside_the_other(tmp_path):
    text = PAIR.replace("send(q, i, id = i)", "var v: 0..1 = any(0, 1); send(q, v)")
    conform(*files(tmp_path, post(notice=1), notice(value=1), text=text), status=0)
    assert conform(*files(tmp_path, post(notice=0), notice(value=1), text=text), status=1)["explained"] == 1


def test_default_bounds_are_raised_and_stated_ones_kept(tmp_path):
    both = files(tmp_path, *[post(id=i) for i in range(1, 41)], completion(id=1),
                 text=PAIR.replace("qp q: tx <-> rx;", "qp q: tx <-> rx { when_full = wait; }"))
    conform(*both, "-DN=40", status=0)
    assert conform(*both, "-DN=40", "-Dfabric.depth=8", status=1)["stops"][0]["at"].endswith(":9")


def test_a_receive_can_come_late(tmp_path):
    text = """fabric { } host tx { } host rx { mem y: bool; } receives pool on rx: 1 = 0;
        qp q: tx <-> rx { receives = pool; rnr = fail; } qp side: tx <-> rx;
        process sender on tx { write(q, rx.y, 1, signaled = false); flush(q); poll(q); send(q, 1); poll(q); }
        process owner on rx { post_recv(pool); if (!y) { send(side, 0); } }"""
    both = files(tmp_path, completion(status="OK"), completion(status="RNR_EXC"),
                 {"host": "rx", "event": "post"}, text=text)
    conform(*both, status=0)
    conform(*both, "-Dfabric.cpu=sc", status=1)


def test_a_limit_gives_no_answer_but_the_best_run(tmp_path):
    text = one_line(run("conform", RING, *logs_of_ring(tmp_path), "--max-states=100", status=3).stdout)
    assert text.startswith("incomplete: the search passed 100 states") and "The best run so far" in text


@pytest.mark.parametrize("line, words", [
    ('{"host":"tx","event":"po', "may have been cut off"),
    ("[1]\n", "not one JSON object"),
    ('{"event":"post"}', 'no "host"'),
    ('{"host":"tx","event":"poll"}', "must be one of post, completion"),
    ('{"host":"tx","event":"post","id":"1"}', '"id" must be an integer'),
    ('{"host":"tx","event":"post","id":18446744073709551615}', '"id" must be an integer'),
    ('{"host":"tx","event":"post","qp":"r"}', "no queue pair 'r', only q, side"),
    ('{"host":"tx","event":"completion","status":"ok"}', "no status 'ok', only OK"),
    ('{"host":"tx","event":"post","thread":"receiver"}', "tx has no thread receiver"),
    ('{"host":"tx","event":"post","x":' + "[" * 100000, "nested")])
def test_a_bad_line_is_named(tmp_path, line, words):
    ring, log = files(tmp_path)
    log.write_text("\ufeff" + json.dumps(post()) + "\r\n\r\n" + line)
    error = run("conform", ring, log, status=2).stderr
    assert "a.jsonl:3: error:" in error and words in one_line(error)


def test_an_event_that_two_threads_could_have_must_name_one(tmp_path):
    text = PAIR + " process other on tx { send(q, 0); }"
    error = run("conform", *files(tmp_path, post(), text=text), status=2).stderr
    assert 'needs a "thread"' in one_line(error)
    conform(*files(tmp_path, post(thread="other", notice=0), text=text), status=0)


def test_logs_with_no_event_are_refused(tmp_path):
    assert "no event" in run("conform", *files(tmp_path), status=2).stderr


def test_no_run_counts_that_sequence_numbers_rule_out(tmp_path):
    text = """param PADS = false; fabric { } host tx { } host rx { mem v: 0..2; mem pad: bool; }
        qp q: tx <-> rx; qp back: tx <-> rx;
        process p on tx {
          if (PADS) { write(q, rx.pad, true); } write(q, rx.v, 1); reset(q); write(q, rx.v, 2);
        }
        process watcher on rx { await (v == 2); if (v == 1) { flush(back); } }"""
    both = files(tmp_path, {"host": "rx", "event": "post"}, text=text)
    conform(*both, "-DPADS=true", status=0)
    conform(*both, status=1)


def test_no_run_counts_that_only_a_default_bound_makes(tmp_path):
    text = """fabric { } host tx { } host rx { } qp q: tx <-> rx;
        process p on tx { for (n in 1..4) { send(q, n); poll(q); }
          send(q, 5); await (quiet()); if (!has_completion(q)) { flush(q); } }"""
    both = files(tmp_path, *[post(verb="send")] * 5, post(verb="flush"), text=text)
    conform(*both, "-Dfabric.notices=4", status=0)
    conform(*both, status=1)


def test_a_nul_hides_no_event(tmp_path):
    ring, log = files(tmp_path)
    log.write_text("".join(json.dumps(post(notice=value)) + "\0" for value in (1, 9)))
    assert "a.jsonl:1: error: this line holds a NUL" in run("conform", ring, log, status=2).stderr


@pytest.mark.parametrize("end", ["assert(false);", "abort;", "assume(false);", "deliver(s, 2);"])
def test_a_long_log_may_stop_just_before_its_run_ends(tmp_path, end):
    text = """fabric { link_failures = 1; } may_abort link_failures > 0; stream s: 2;
        host tx { } host rx { } qp q: tx <-> rx;
        process p on tx { for (n in 1..300) { flush(q); if (poll(q) != OK) { flush(q); %s } } }""" % end
    events = [post(), completion(status="OK")] * 250 + [post(), completion(status="RETRY_EXC")]
    assert conform(*files(tmp_path, *events, post(), text=text), status=0)["states"] < 20_000
    conform(*files(tmp_path, *events[-4:], post(), post(), text=text), status=1)


def test_a_thread_with_no_log_need_not_run_into_its_violation(tmp_path):
    text = """fabric { } host tx { } host rx { } qp q: tx <-> rx; process p on tx { send(q, 1); poll(q); }
        process other on rx { send(q, 1); assert(false); }"""
    conform(*files(tmp_path, post(), completion(), text=text), status=0)


def test_a_recovery_can_be_cut_short_by_another_crash(tmp_path):
    text = """fabric { crashes = 2; } host tx crashes { } host rx { } qp q: tx <-> rx { reuse = fresh; }
        process idle on rx { } recover again on tx { reset(q); send(q, 1); poll(q); send(q, 2); }"""
    first, second = post(notice=1), post(notice=2)
    conform(*files(tmp_path, first, first, completion(), second, text=text), status=0)
    conform(*files(tmp_path, first, completion(), first, completion(), second, text=text), status=0)
    conform(*files(tmp_path, first, first, first, text=text), status=1)


def test_an_id_has_all_of_its_bits(tmp_path):
    text = """fabric { } host tx { } host rx { } qp q: tx <-> rx;
        process p on tx { flush(q, id = (1 << 62) + 3); poll(q); }"""
    conform(*files(tmp_path, post(id=2**62 + 3), completion(id=2**62 + 3), text=text), status=0)


def test_an_unknown_word_is_an_error_and_a_wrong_index_a_departure(tmp_path):
    text = """fabric { } host tx { } host rx { mem cell[2]: bool; } qp q: tx <-> rx;
        process p on tx { write(q, rx.cell[1], true); }"""
    conform(*files(tmp_path, post(remote="cell[0]"), text=text), status=1)
    said = run("conform", *files(tmp_path, post(remote="cells[1]"), text=text), status=2).stderr
    assert "there is no word 'cells'" in said


def test_one_threads_departure_is_not_laid_on_another(tmp_path):
    text = """fabric { } host tx { } host rx { } qp q: tx <-> rx;
        process p on tx { send(q, 1); poll(q); } process r on rx { flush(q); poll(q); flush(q); }"""
    sound = [{"host": "rx", "event": kind} for kind in ("post", "completion", "post")]
    wrong = {"host": "tx", "event": "post", "notice": 2}
    answer = conform(*files(tmp_path, wrong, *sound, text=text), status=1)
    assert (answer["explained"], [stop["thread"] for stop in answer["stops"]]) == (3, ["p"])
    assert answer["not_checked"] == ["the completions of p on q"]


def test_an_exemption_costs_no_states(tmp_path):
    text = """fabric { loss = 1; depth = 32; } host tx { mem stop: bool; mem copy: bool; }
        host rx { mem x: bool; } qp q: tx <-> rx; service admin on tx { stop = true; }
        service p on tx { var open: 0..32; loop { choose {
          when (open < 32) { read(q, rx.x, copy); open += 1; }
          when (has_completion(q)) { poll(q); open -= 1; progress; } } } }"""
    events = [post()] * 8 + [completion(status="OK")] * 8 + [post(id=1)]
    plain, exempt = (conform(*files(tmp_path, *events, text=text + more), status=1)["states"]
                     for more in ("", "exempt p when tx.stop;"))
    assert exempt == plain


@pytest.mark.parametrize("transport", ["rc", "srd", "ud"])
def test_an_orderly_log_costs_about_its_length_on_every_transport(tmp_path, transport):
    text = """fabric { } host tx { } host rx { } receives pool on rx: 4;
        qp q: tx <-> rx { transport = %s; depth = 4; receives = pool; }
        process p on tx {
          for (n in 1..120) { if (n > 4) { poll(q); } send(q, n, id = n); }
        }
        service r on rx { loop { recv(q); post_recv(pool); } }""" % transport
    sent = [event for n in range(1, 121)
            for event in [completion(status="OK", id=n - 4)] * (n > 4) + [post()]]
    both = files(tmp_path, *sent, *(notice(value=n) for n in range(1, 121)), text=text)
    conform(*both, "--max-states", 50_000, status=0)
