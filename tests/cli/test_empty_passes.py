"""A `safe` that has checked less than it seems to says so, or does not pass."""
import pytest
from cli_support import run_json


@pytest.fixture
def check(tmp_path):
    def caveats(text, *options, status=0):
        (tmp_path / "a.ring").write_text(text)
        [result] = run_json("check", tmp_path / "a.ring", "--workers=2", *options, status=status)
        assert result["verdict"] == "safe"
        return " ".join(result["caveats"])

    return caveats


@pytest.mark.parametrize("engine", [[], ["--reference"]])
@pytest.mark.parametrize("work", ["process p on h { assume(x); }",
                                  "stream s: 1; service p on h { assume(x); deliver(s, 1); }"
                                  "exempt s when crashed(h);"])
def test_a_run_that_a_crash_cut_short_has_not_finished(check, work, engine):
    text = "fabric { crashes = 1; } host h crashes { mem x: bool = %s; }" + work
    assert "No run finished" not in check(text % "true", *engine)
    assert "No run finished" in check(text % "false", *engine, status=3)


@pytest.mark.parametrize("shape", ["%s process p on h { %s }", "process p on h { %s %s }"])
def test_a_routine_that_nothing_calls_is_not_covered(check, shape):
    routines = 'fn audit() { cover("audited"); } fn ready() -> bool { return true; }'
    text = "fabric { } host h { }" + shape
    assert check(text % (routines, "await (ready()); audit();"), "--require-covers") == ""
    said = check(text % (routines, "await (ready());"), "--require-covers", status=3)
    assert '"audited" was never reached' in said and "1 of 2 statements" in said


def test_a_call_in_an_empty_range_is_only_switched_off(check):
    assert check("""fabric { } host h { } fn inner() { cover("spare"); } fn outer() { inner(); }
        process p on h { choose { when (true) { } when (i in 1..0: true) { outer(); } } }""") == ""


@pytest.mark.parametrize("offer, take", [
    ("send(q, 0);", "read(q, tx.slot[n % 2], copy); poll(q);"),
    ("write_from(q, rx.copy, slot[n % 2], signaled = false); send(q, 0);", "")])
def test_slots_that_a_verb_reads_must_be_reused_too(check, offer, take):
    text = """param N = 2; fabric { } host tx { mem slot[2]: 0..N; } host rx { mem copy: 0..N; }
        qp q: tx <-> rx; stream messages: N;
        process p on tx { for (n in 1..N) { slot[n %% 2] = n; %s poll(q); recv(q); slot[n %% 2] = 0; } }
        process c on rx { for (n in 1..N) { recv(q); %s deliver(messages, copy); send(q, 0); poll(q); } }"""
    assert "was reused" in check(text % (offer, take))
    assert "was reused" not in check(text % (offer, take), "-DN=3")


def test_a_proof_for_every_length_has_reused_its_slots(check):
    assert "was reused" not in check("""param N = 1; fabric { } host tx { } host rx { mem slot[4]: 0..N; }
        qp q: tx <-> rx; stream messages: N;
        process p on tx {
          var at: mod 4;
          for (n in 1..N) { write(q, rx.slot[at], n); send(q, 0); poll(q); poll(q); recv(q); at += 1; }
        }
        service c on rx {
          var at: mod 4;
          loop { recv(q); deliver(messages, slot[at]); at += 1; send(q, 0); poll(q); }
        }""", "-DN=any")


def test_a_host_that_crashes_needs_a_budget(check):
    text = "fabric { } host h crashes { mem x: bool; } process p on h { x = true; }"
    assert "No host crashed" in check(text)
    assert "No host crashed" not in check(text, "-Dfabric.crashes=1")


@pytest.mark.parametrize("engine", [[], ["--reference"]])
def test_a_process_that_ends_only_by_its_peers_crash_has_not_finished(check, engine):
    text = """fabric { crashes = 1; } host a { mem x: bool = %s; } host b crashes { } service s on b { }
        process p on a { choose { when (true) { assume(x); } when (suspects(b)) { } } }"""
    assert "No run finished" not in check(text % "true", *engine)
    assert "No run finished" in check(text % "false", *engine, status=3)


def test_a_lost_call_counts_in_an_import(check, tmp_path):
    library = 'host h { } fn audit() { cover("audited"); } fn spare() { mfence; }'
    main, thread = 'import "other.ring"; fabric { }', "process p on h { %s }"
    (tmp_path / "other.ring").write_text(library + thread % "")
    assert all(words in check(main) for words in ("audited", "statements"))
    (tmp_path / "other.ring").write_text(library)
    said = check(main + thread % "", "--require-covers", status=3)
    assert "audited" in said and "statement" not in said
    assert check(main + thread % "audit();", "--require-covers") == ""


@pytest.mark.parametrize("fill, is_reused", [
    ("slot[0].a = 1; send(q, 0); slot[0].b = true;", False),
    ("slot[0].a = 1; slot[0].a = 2; send(q, 0);", False),
    ("slot[0].a = 1; send(q, 0); recv(q); slot[0].a = 2;", False),
    ("slot[0].a = 1; send(q, 0); recv(q); slot[0].a = 2; send(q, 0);", True)])
def test_a_slot_that_is_filled_in_two_stores_is_not_reused(check, fill, is_reused):
    text = """struct Entry { a: 0..2; b: bool; } fabric { }
        host tx { mem slot[2]: Entry; } host rx { mem copy: Entry; } qp q: tx <-> rx;
        process p on tx { %s }
        service c on rx {
          loop { recv(q); read(q, tx.slot[0], copy); poll(q); assert(copy.a != 0); send(q, 0); }
        }"""
    assert ("was reused" not in check(text % fill)) == is_reused


def test_a_proof_for_every_length_has_reused_slots_that_hold_batches(check):
    assert "was reused" not in check("""param N = 1; fabric { } host tx { } host rx { mem slot[4]: 0..N; }
        qp q: tx <-> rx; stream messages: N;
        process p on tx {
          var at: mod 16;
          for (n in 1..N) {
            if (at % 4 == 0) { write(q, rx.slot[at / 4], n, signaled = false); }
            send(q, 0); poll(q); recv(q); at += 1;
          }
        }
        service c on rx {
          var at: mod 16;
          loop { recv(q); deliver(messages, slot[at / 4] + at % 4); at += 1; send(q, 0); poll(q); }
        }""", "-DN=any")


@pytest.mark.parametrize("fetch, value", [("read(q, tx.slot[n % 2], copy[0]);", "copy[0]"),
                                          ("read(q, tx.slot[0], copy[0], words = 2);", "copy[n % 2]")])
def test_a_polled_slot_that_is_marked_as_free_is_not_reused(check, fetch, value):
    text = f"""param N = 2; const FREE = N + 1; fabric {{ }}
        host tx {{ mem slot[2]: 0..FREE; mem head: 0..N; }} host rx {{ mem copy[2]: 0..FREE; }}
        qp q: tx <-> rx; stream s: N;
        process p on tx {{
          slot[0] = FREE; slot[1] = FREE;
          for (n in 1..N) {{ slot[n % 2] = n; await (head == n); slot[n % 2] = FREE; }}
        }}
        process c on rx {{
          for (n in 1..N) {{
            loop {{ {fetch} poll(q); if ({value} == n) {{ break; }} }}
            deliver(s, {value}); write(q, tx.head, n); poll(q);
          }}
        }}"""
    assert "was reused" in check(text)
    assert "was reused" not in check(text, "-DN=3")


@pytest.mark.parametrize("engine", [[], ["--reference"]])
@pytest.mark.parametrize("after", ["recover service on h { work(); }",
                                   "service heir on g { await (suspects(h)); work(); }"])
def test_progress_that_takes_a_crash_does_not_pass(check, after, engine):
    text = """fabric { crashes = 1; } host h crashes { mem x: bool = %s; } host g { }
        fn work() { loop { mfence; progress(served); } } service s on h { assume(x); work(); } """ + after
    assert "No run reached" not in check(text % "true", *engine)
    said = check(text % "false", *engine, status=3)
    assert "No run reached" in said and "cut every run without a crash" in said


@pytest.mark.parametrize("sum_, status", [(398, 0), (399, 3)])
def test_progress_that_takes_a_crash_does_not_pass_in_a_large_variant(check, sum_, status):
    said = check("""fabric { crashes = 1; } host h crashes { } host g { mem y[2]: 0..199; }
        fn work() { loop { mfence; progress(served); } } recover service on h { work(); }
        service wide on g { y[0] = any(0, 199); y[1] = any(0, 199); assume(y[0] + y[1] == %d); work(); }
        invariant g.y[0] + g.y[1] != 399;""" % sum_, status=status)
    assert ("No run reached" in said) == (status == 3)


@pytest.mark.parametrize("slot, fill, free, value", [
    ("0..4", "= n", "= 4", "copy[%d]"),
    ("Entry", "= Entry(n = n, state = 1)", ".state = 2", "copy[%d].n")])
def test_a_slot_whose_mark_a_reader_scans_is_not_reused(check, slot, fill, free, value):
    first, second = value % 0, value % 1
    text = f"""param N = 2; struct Entry {{ n: 0..3; state: 0..2; }} fabric {{ }}
        host tx {{ mem slot[2]: {slot}; }} host rx {{ mem copy[2]: {slot}; }} qp q: tx <-> rx; stream s: N;
        process p on tx {{
          for (n in 1..N) {{ slot[n % 2] {fill}; send(q, 0); poll(q); recv(q); slot[n % 2] {free}; }}
        }}
        process c on rx {{
          for (n in 1..N) {{
            recv(q); read(q, tx.slot[0], copy[0], words = 2); poll(q);
            deliver(s, {second} == n ? {second} : {first}); send(q, 0); poll(q);
          }}
        }}"""
    assert "was reused" in check(text)
    assert "was reused" not in check(text, "-DN=3")


def test_a_scanned_mark_is_no_reuse_though_a_slot_holds_two_messages(check):
    text = """fabric { } host tx { mem slot[2]: 0..4; } host rx { mem copy[2]: 0..4; }
        qp q: tx <-> rx; stream s: 4;
        process p on tx { for (n in 1..2) { slot[n - 1] = n; send(q, 0); recv(q); slot[n - 1] = %s; } }
        process c on rx {
          for (n in 1..2) {
            recv(q); read(q, tx.slot[0], copy[0], words = 2); poll(q);
            var got: 0..4 = copy[0] == n ? copy[0] : copy[1];
            deliver(s, 2 * got - 1); deliver(s, 2 * got); send(q, 0); poll(q);
          }
        }"""
    for free in ("0", "3", "n + 2"):
        assert "was reused" in check(text % free)


def test_the_look_for_progress_without_a_crash_seeks_no_hang_from_each_state(check):
    assert "No run reached" in check("""fabric { crashes = 1; }
        host h crashes { mem n: 0..3000; mem x: bool; }
        fn work() { loop { mfence; progress(served); } } recover service on h { work(); }
        service s on h {
          while (n < 3000) { choose { when (true) { n = n + 1; mfence; } when (true) { break; } } }
          assume(x); work();
        }""", status=3)
