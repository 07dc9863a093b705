"""Variants near the limits of the language are taken, and at a fitting cost."""
import os

import pytest
from cli_support import run


@pytest.fixture
def check(tmp_path):
    def processor_s(text, status=0):
        """Other programs do not use that up."""
        (tmp_path / "a.ring").write_text(text)
        before = os.times().children_user
        run("check", tmp_path / "a.ring", "--workers=1", status=status)
        return os.times().children_user - before

    return processor_s


def test_a_long_chain_of_variables_fits_the_stack(check):
    chain = "".join(f"var v{n + 1}: 0..1 = 1-(1-(1-(1-(1-v{n}))));" for n in range(20_000))
    check("""fabric { } host a { } host b { mem x: bool; } qp q[2]: a <-> b;
        process p on a { var v0: 0..1 = any(0, 1); %s write(q[v20000], b.x, true); }""" % chain)


def test_an_invariant_on_an_array_compiles_about_as_fast_as_one_on_single_words(check):
    def cost(words, declarations):
        rows = [" && ".join(f"(h.{a} == 0 || h.{a} != h.{b})" for b in words if b != a) for a in words]
        return check(f"""fabric {{ }} host h {{ {declarations} }}
            process p on h {{ {words[0]} = 1; }} invariant ({") && (".join(rows)});""")

    single = cost([f"w{i}" for i in range(48)], "".join(f"mem w{i}: 0..3;" for i in range(48)))
    assert cost([f"w[{i}]" for i in range(48)], "mem w[48]: 0..3;") < 4 * single


def test_a_computed_index_does_not_square_that_time(check):
    text = """fabric { } host h { mem w[56]: 0..3; mem first: 0..55; } process p on h { w[0] = 1; first = 1; }
        invariant forall (i in 0..55) forall (j in 0..55) h.w[i] < 2 || h.w[%s] != 3;"""
    assert check(text % "(h.first + j) % 56") < 20 * check(text % "j")


@pytest.mark.parametrize("last", ["0", "x"])
def test_a_chain_of_conditions_counts_each_term_once(check, last):
    table = "".join(f"n == {n} ? {n + 1} : " for n in range(127))
    check("""fabric { } host h { mem x: 0..127; } fn next(n: 0..127) -> 0..127 { return %s %s; }
        process p on h { var n: 0..127; %s x = n; }""" % (table, last, "n = next(n);" * 36))


def test_only_declared_words_count_against_their_limit(check):
    check("""fabric { } host a crashes { mem x[8192]: bool; } lock mutex on a; host b { mem x[8192]: bool; }
        process p on a { x[0] = true; }""")


def test_steps_beside_an_abort_cost_about_what_they_do_without_it(check):
    text = """fabric { loss = 1; } host a { mem x: bool; } host b { mem x: bool; }
        qp q: a <-> b { depth = 4; }
        process p on a { for (i in 1..8000) { x = i %% 2; } write(q, b.x, true); poll(q); }
        service watchdog on a { loop { choose { when (true) { } when (failed(q)) { %s } } } }
        process r on b { await (x); } may_abort loss > 0;"""
    assert check(text % "abort;", status=1) < 5 * check(text % "", status=1)
