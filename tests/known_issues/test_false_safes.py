"""Variants that are `safe`, though the code that they stand for is not."""
from known_bugs import check, expect, known_bug


@known_bug("core-07-atomic-is-one-lock")
def test_two_threads_race_under_two_locks(tmp_path):
    """The second thread takes another lock than the first, and `atomic` cannot say so."""
    text = """fabric { } host h { mem count: 0..2; mem other_lock: 0..1; }
        process first on h { atomic { var n: 0..2 = count; count = n + 1; } }
        process second on h { %s { var n: 0..2 = count; count = n + 1; } }
        final h.count == 2;"""
    spelled_out = check(tmp_path, text % "if (cpu_compare_swap(other_lock, 0, 1) == 0)")
    assert spelled_out["violation"]["kind"] == "final"
    expect(check(tmp_path, text % "atomic")["verdict"], right="violation", known="safe")


@known_bug("verdicts-new-what-the-model-assumes")
def test_a_duplicate_atomic_gets_the_result_of_another_word(tmp_path):
    text = """fabric { cpu = sc; } host tx { mem ready: bool; mem got: 0..1; mem sure: bool; }
        host rx { mem asked: bool; mem x: 0..1; mem y: 0..1; } qp q: tx <-> rx; qp side: tx <-> rx;
        process sender on tx {
          compare_swap(q, rx.%s, 1, 1, got); reset(q); write(side, rx.asked, true); await (ready);
          fetch_add(q, rx.x, 1, got); sure = poll(q) == OK && got == 0;
        }
        process receiver on rx { await (asked); reset(q); write(side, tx.ready, true); }
        final !tx.sure || rx.x == 1;"""
    assert check(tmp_path, text % "x")["verdict"] == "violation"
    expect(check(tmp_path, text % "y")["verdict"], right="violation", known="safe")


@known_bug("verdicts-new-test-passes-no-load")
def test_a_test_in_a_guard_passes_a_load_on_arm(tmp_path):
    text = """fabric { cpu = arm; } host tx { } host rx { mem over: bool; }
        qp q: tx <-> rx { landing = ordered; } process sender on tx { send(q, 0); write(q, rx.over, true); }
        service receiver on rx { %s (over && !has_notice(q)) %s } process idle on rx { }"""
    assert check(tmp_path, text % ("loop { if", "{ assert(false); } }"))["verdict"] == "violation"
    expect(check(tmp_path, text % ("await", "; assert(false);"))["verdict"], right="violation", known="safe")


@known_bug("verdicts-new-test-passes-no-load")
def test_a_test_passes_the_load_of_a_guard_that_tested_first_on_arm(tmp_path):
    text = """fabric { cpu = arm; } host tx { } host rx { mem over: bool; }
        qp q: tx <-> rx { landing = ordered; } process sender on tx { send(q, 0); write(q, rx.over, true); }
        process receiver on rx { await (%s); assert(has_notice(q)); }"""
    assert check(tmp_path, text % "over || has_notice(q)")["verdict"] == "violation"
    expect(check(tmp_path, text % "has_notice(q) || over")["verdict"], right="violation", known="safe")
