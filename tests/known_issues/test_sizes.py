"""Variants that are refused, or searched at far greater cost, once they pass some size."""
import os
from known_bugs import ROOT, check, expect, known_bug, ringcheck


def processor_s(folder, text, verdict):
    """Other programs do not use that up."""
    before = os.times().children_user
    assert check(folder, text, "--exhaustive")["verdict"] == verdict
    return os.times().children_user - before


@known_bug("core-16-searches-that-do-not-end")
def test_values_that_no_load_tells_apart_count_as_one_however_many_loads_there_are(tmp_path):
    text = """fabric { cpu = sc; } host h { mem level: 0..1000; }
        process setter on h { level = any(1, 1000); }
        process watcher on h { %s }"""
    few, many = (check(tmp_path, text % ("await (level > 0);" * loads)) for loads in (35, 45))
    assert few["verdict"] == many["verdict"] == "safe" and few["states"] < 2000
    expect(many["states"] > 10 * few["states"], right=False, known=True)


@known_bug("core-15-compiling-has-no-limit")
def test_a_long_thread_within_the_limits_of_the_language_is_not_refused(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { cpu = sc; } host h { mem x: bool; mem y: bool; }
        process p on h { %s }""" % ("x = y;" * 12_600))
    done = ringcheck("check", tmp_path / "a.ring", "--max-states=1")
    expect((done.returncode, "too long to compile" in done.stderr), right=(3, False), known=(2, True))


@known_bug("verdicts-new-late-loads-compile-slowly")
def test_a_short_loop_that_loads_and_stores_needs_no_fence_to_compile_quickly_on_arm(tmp_path):
    """The ratio is about 70."""
    text = """fabric { cpu = arm; } host h { mem slot[3]: bool; mem out[3]: bool; }
        process copier on h { for (n in 1..2) { out[n] = slot[n]; %s } }
        process other on h { slot[1] = true; await (out[1] || !out[2]); }"""
    plain, fenced = (processor_s(tmp_path, text % fence, "safe") for fence in ("", "load_fence;"))
    expect(plain > 5 * fenced, right=False, known=True)


@known_bug("verdicts-new-strays-multiply-the-states")
def test_a_reset_that_waits_for_drained_does_not_multiply_the_states(tmp_path):
    text = """fabric { loss = 1; } host tx { } host rx { mem word[8]: bool; }
        qp link: tx <-> rx { depth = 8; } qp side: tx <-> rx { path = 1; reliable = true; }
        process sender on tx {
          for (i in 0..7) { write(link, rx.word[i], true, signaled = i == 7); }
          if (poll(link) != OK) { await (drained(link)); send(side, 0); }
        }
        service manager on rx { recv(side); close(link); await (drained(link)); reset(link); }"""
    fresh, same = (check(tmp_path, text, f"-Dfabric.reuse={reuse}") for reuse in ("fresh", "same"))
    assert fresh["verdict"] == same["verdict"] == "safe"
    expect(same["states"] > 5 * fresh["states"], right=False, known=True)


@known_bug("verdicts-new-payloads-remember-a-dead-rail")
def test_a_payload_behind_a_passed_flag_does_not_square_the_states(tmp_path):
    text = """param N = 1; fabric { link_failures = 1; } host tx { }
        host rx { mem data[2]: 0..N; mem flag[2]: 0..N; }
        qp rail[i in 2]: tx <-> rx { path = i; } qp side: tx <-> rx { path = 2; reliable = true; }
        process producer on tx {
          var up: 0..1;
          for (n in 1..N) {
            loop {
              write(rail[up], rx.data[up], n, signaled = false); write(rail[up], rx.flag[up], n);
              if (poll(rail[up]) == OK) { break; }
              up = 1;
            }
            assert(recv(side) == n);
          }
        }
        service consumer on rx {
          var taken: 0..N;
          loop {
            choose { when (r in 0..1: flag[r] > taken) { taken += 1; send(side, data[r]); poll(side); } }
          }
        }"""
    short, long = (check(tmp_path, text, f"-DN={length}") for length in (16, 32))
    assert short["verdict"] == long["verdict"] == "safe"
    expect(long["states"] > 3 * short["states"], right=False, known=True)


@known_bug("050-new-abort-beside-a-spin-is-slow")
def test_a_timer_that_puts_no_abort_off_keeps_the_eager_steps(tmp_path):
    def takes_every_step(text):
        result = check(tmp_path, text, "-DSPINS=true")
        assert result["verdict"] == "safe"
        return "eager-steps" in [off["name"] for off in result["reductions_off"]]

    text = (ROOT / "tests/litmus/abort-beside-a-busy-consumer.ring").read_text()
    assert not takes_every_step(text)
    timed = text.replace("write(link,", "start(t); stop(t); write(link,")
    timed = timed.replace("\nstream", "timer t on tx; stream")
    expect(takes_every_step(timed), right=False, known=True)


@known_bug("050-new-abort-under-arm-is-slow")
def test_an_abort_beside_heartbeats_is_quick_on_arm(tmp_path):
    """The ratio is about 18."""
    text = """fabric { link_failures = 1; cpu = arm; when_full = wait; } may_abort link_failures > 0;
        host a { mem x: bool; } host b { mem flag: bool; mem y: bool; } qp data: a <-> b { depth = 2; }
        qp u: a <-> b { path = 1; reliable = true; depth = 1; }
        qp v: a <-> b { path = 1; reliable = true; depth = 2; }
        process sender on a {
          write(data, b.flag, true); await (failed(data) || has_completion(data));
          if (failed(data)) { await (x); write(v, b.y, true); poll(v); %s abort; }
        }
        process receiver on b { while (!flag) { } }
        service beat on a { loop { write(u, b.y, true); poll(u); write(u, b.y, true); poll(u); } }
        service lamp on b { loop { write(v, a.x, true); poll(v); write(v, a.x, false); poll(v); } }"""
    plain, fair = (processor_s(tmp_path, text % word, "violation") for word in ("", "fair"))
    expect(plain > 3 * fair, right=False, known=True)
