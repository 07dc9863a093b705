"""What a result says of its runs is true of them."""
import pytest
from cli_support import BLIND_RETRY, LANES, one_line, run, run_json


@pytest.fixture
def variant(tmp_path):
    def write(fabric, code, others="", pair=""):
        (tmp_path / "a.ring").write_text(f"""
            fabric {{ {fabric} }} host a {{ }} host b {{ mem x: mod 4; }} qp q: a <-> b {{ {pair} }}
            {others} process p on a {{ {code} }}""")
        return tmp_path / "a.ring"
    return write


def test_a_post_on_a_silent_adapter_is_not_flushed(variant):
    file = variant("nic_failures = 1;", "if (failed(q)) { write(q, b.x, 1); poll(q); }")
    text = one_line(run("check", file, status=1).stdout)
    assert "gets no completion" in text and "FLUSHED" not in text


def test_a_loss_before_the_peer_closes_counts(variant):
    file = variant("loss = 1;", "write(q, b.x, 1);", "process r on b { close(q); }")
    assert run_json("check", file, status=0)[0]["coverage"]["unfired_faults"] == []


def test_a_request_that_failed_was_not_acknowledged(variant):
    file = variant("", "close(q);" + "write(q, b.x, 1);" * 3, pair="depth = 2;")
    assert "0 had been acknowledged, 2 had failed" in one_line(run("check", file, status=1).stdout)


def test_a_retried_add_is_not_said_to_lower_its_word(variant):
    others = """host c { mem y: mod 4; } qp r: c <-> b { path = 1; reliable = true; } qp s: c <-> b;
        service store on b { await (x == 1); x = 3; mfence; await (x != 3); assert(x != 2); }
        process add on c { fetch_add(s, b.x, 1, y); if (poll(s) != OK) { fetch_add(r, b.x, 1, y); } }"""
    file = variant("loss = 1;", "", others)
    assert "ran it again, setting b.x to 2" in one_line(run("check", file, status=1).stdout)


def test_no_fence_is_advised_beside_a_lock(variant):
    others = "process w on b { atomic { } x = 1; } process r on b { await (x == 1); assert(false); }"
    assert "(lock)" not in run("check", variant("cpu = arm;", "", others), status=1).stdout


@pytest.mark.parametrize("step", [
    "n = (n + 1) % 4;", "n = (n + 1) & 3;", "write(q, b.x, i % 4); poll(q);",
    "var t: 0..4 = (n + 1) % 4; n = t;", "n = following(n);",
    "if (n == 3) { n = 0; } else { n += 1; }", "if (n + 1 < 4) { n += 1; } else { n = 0; }"])
def test_a_value_that_is_reduced_by_hand_is_not_said_never_to_wrap(variant, step):
    declaration = "var n: mod 4;" if "n = " in step else ""
    routine = "fn following(v: 0..3) -> 0..3 { return (v + 1) % 4; }"
    result, = run_json("check", variant("", f"{declaration} for (i in 1..6) {{ {step} }}", routine), status=0)
    assert not any("wrapped" in caveat for caveat in result["caveats"])


@pytest.mark.parametrize("body", [
    "if (v < 3) { return v + 1; } return 0;",
    "var next: 0..4 = v + 1; if (next >= 4) { next -= 4; } return next;",
    "if (v == 0) { return 1; } if (v == 1) { return 2; } if (v == 2) { return 3; } return 0;",
    "var at_end: bool; if (v > 2) { at_end = true; } if (at_end) { return 0; } return v + 1;"])
@pytest.mark.parametrize("rounds", [2, 6])
def test_a_routine_is_said_not_to_wrap_only_if_it_does_not(variant, body, rounds):
    code = f"var n: mod 4; for (i in 1..{rounds}) {{ n = following(n); }}"
    result, = run_json("check", variant("", code, f"fn following(v: 0..3) -> 0..3 {{ {body} }}"), status=0)
    assert any("wrapped" in caveat for caveat in result["caveats"]) == (rounds == 2)


@pytest.mark.parametrize("step", [
    "plain = i % 4; n = plain;", "n = i - i / 4 * 4;",
    "plain = n + 1; if (plain == 4) { plain = 0; } n = plain;",
    "if (i % 4 == 0) { n = 0; } else { n += 1; }", "if (n == 0) { n = 3; } else { n -= 1; }",
    "for (slot in 0..3) { n = slot; }", "var first: 0..3; if (n == 3) { n = first; } else { n += 1; }",
    "cpu_fetch_add(plain, 1); cpu_compare_swap(plain, 4, 0); n = plain;",
    "plain = any(i % 4, i % 4); n = plain;",
    "var id: 0..3; flush(q, id = i % 4); poll(q, id); n = id;",
    "n = (n + 1) * (n < 3);", "if (n == 3) { n -= n; } else { n += 1; }"])
def test_a_wrap_by_hand_is_followed_through_words_and_arithmetic(tmp_path, step):
    (tmp_path / "a.ring").write_text(f"""fabric {{ }} host h {{ mem plain: 0..4; }}
        host far {{ }} qp q: h <-> far;
        process p on h {{ var n: mod 4; for (i in 1..6) {{ {step} assert(n < 4); }} }}""")
    result, = run_json("check", tmp_path / "a.ring", status=0)
    assert not any("wrapped" in caveat for caveat in result["caveats"])


@pytest.mark.parametrize("test", ["n == 2", "i == 3"])
def test_a_reset_is_no_wrap(variant, test):
    code = f"var n: mod 4; for (i in 1..6) {{ if ({test}) {{ n = 0; }} else {{ n += 1; }} }}"
    result, = run_json("check", variant("", code), status=0)
    assert any("wrapped" in caveat for caveat in result["caveats"])


def test_every_verdict_gives_its_chance_of_a_collision():
    for arguments, status in ([BLIND_RETRY], 1), ([LANES, "--max-states=5"], 3), ([LANES, "--reference"], 0):
        assert "Chance of a fingerprint collision" in one_line(run("check", *arguments, status=status).stdout)


def test_a_job_for_any_length_counts_the_collisions_of_each_length(variant):
    file = variant("", "for (i in 1..N) { deliver(s, i); assert(i < 5); }", "param N = 1; stream s: N;")
    any_length, fixed = (run_json("check", file, f"-DN={length}", status=1)[0] for length in ("any", 5))
    assert any_length["collision_probability"] > fixed["collision_probability"]


def replayed(variant, tmp_path, old, new, status):
    run("check", variant("", *old), "--trace-out", tmp_path / "t", status=1)
    return run_json("replay", tmp_path / "t", "--on", variant("", *new), status=status)[0]


def test_a_fix_is_not_harmless_if_another_violation_follows(variant, tmp_path):
    old, new = (f"write(q, b.x, 1); poll(q); {end}" for end in ("recv(q);", "send(q, 0); assert(false);"))
    assert replayed(variant, tmp_path, [old], [new], status=1)["violation"]["kind"] == "assertion"


def test_a_hang_beside_heartbeats_is_found_again_on_a_variant(tmp_path):
    file, trace = tmp_path / "a.ring", tmp_path / "a.trace"
    file.write_text("""fabric { } host h { mem never: bool; mem beat[3]: mod 12; }
        process waiter on h { await (never); }
        service pulse[i in 3] on h { loop { var step: 0..1 = any(0, 1); beat[i] += step; } }""")
    run("check", file, "--trace-out", trace, status=1)
    assert run_json("replay", trace, "--on", file, status=1)[0]["violation"]["kind"] == "stuck"


def test_a_default_bound_does_not_pass_an_edit_that_mends_nothing(tmp_path):
    text = """fabric { } host tx { } host rx { mem first: bool; mem pad: mod 2; mem told: bool; }
        qp data: tx <-> rx; qp bell: tx <-> rx;
        process writer on tx {
          write(data, rx.first, true); poll(data);
          for (n in 1..6) { write(data, rx.pad, n); poll(data); }
          write(bell, rx.told, true); poll(bell);
        }
        process reader on rx { await (told); assert(first); }
        final rx.pad < 2;"""
    file, trace = tmp_path / "a.ring", tmp_path / "a.trace"
    file.write_text(text)
    run("check", file, "--trace-out", trace, status=1)
    file.write_text(text.replace("data", "renamed"))
    assert run_json("replay", trace, "--on", file, status=1)[0]["violation"]["kind"] == "assertion"


@pytest.mark.parametrize("last, status", [(0, 0), (1, 1)])
def test_a_sample_does_not_pass_a_fix(variant, tmp_path, last, status):
    code = f"for (i in 1..40000) {{ y = i % 2; mfence; }} await (y == {last});"
    new = ["", f"host c {{ mem y: 0..1; }} process r on c {{ {code} }}"]
    answer = replayed(variant, tmp_path, ["write(q, b.x, 1); assert(false);"], new, status=status)
    assert answer["outcome"] == ("violates" if status else "blocked")


def test_a_replay_inherits_parameters_before_it_compiles(variant, tmp_path):
    file = variant("", "write(q, b.x, 1); assert(A > 4);", 'param A = 1; param B = 1; require A <= B, "no";')
    run("check", file, "-DA=4", "-DB=8", "--trace-out", tmp_path / "t", status=1)
    answer, = run_json("replay", tmp_path / "t", "--on", file, "-DA=6", status=0)
    assert answer["params"] == {"A": 6, "B": 8}
