"""False alarms, missing verdicts, and input that is misread."""
from known_bugs import check, expect, known_bug, ringcheck


@known_bug("verdicts-new-dependent-load-is-old")
def test_a_load_that_depends_on_another_gives_no_older_value(tmp_path):
    text = """fabric { cpu = arm; } host h { mem slot[2]: 0..1; mem index: 0..1; }
        process producer on h { slot[1] = 1; store_fence; index = 1; }
        process consumer on h { var i: 0..1 = index; %s assert(slot[i] == i); }"""
    assert check(tmp_path, text % "load_fence;")["verdict"] == "safe"
    expect(check(tmp_path, text % "")["verdict"], right="safe", known="violation")


@known_bug("verdicts-31-deadlock-beside-heartbeats")
def test_a_hang_is_found_beside_a_clock_that_shares_its_words(tmp_path):
    """The states are wide, so that few fill the search for a way. The very first is stuck."""
    text = """fabric { cpu = sc; } host h { mem ticks[2]: mod %d; mem wide[400]: 0..0x100000000; }
        invariant h.wide[h.ticks[0]] == 0;
        process p on h { await (ticks[0] + ticks[1] == 800); }
        service clock[i in 2] on h { loop { ticks[i] += 1; } }"""
    options = "--exhaustive", "--max-states=100"
    assert check(tmp_path, text % 20, *options)["verdict"] == "violation"
    expect(check(tmp_path, text % 400, *options)["verdict"], right="violation", known="incomplete")


@known_bug("reports-18-wrap-by-remainder-not-seen")
def test_a_wrap_in_an_if_statement_counts_as_one(tmp_path):
    result = check(tmp_path, """fabric { cpu = sc; } host h { mem n: mod 4; } invariant h.n < 4;
        process p on h { for (i in 1..6) { if (n == 3) { n = 0; } else { n += 1; } } }""")
    expect(result["caveats"], right=[], known=["No `mod` value wrapped."])


@known_bug("verdicts-03-known-violation-passes")
def test_a_renamed_queue_pair_does_not_pass_for_a_fix(tmp_path):
    text = """fabric { } host tx { } host rx { mem first: bool; mem pad: mod 2; mem told: bool; }
        qp DATA: tx <-> rx; qp bell: tx <-> rx;
        process writer on tx {
          write(DATA, rx.first, true); poll(DATA);
          for (n in 1..6) { write(DATA, rx.pad, n); poll(DATA); }
          write(bell, rx.told, true); poll(bell);
        }
        process reader on rx { await (told); assert(first); }
        final rx.pad < 2;"""
    trace = tmp_path / "a.trace"
    assert check(tmp_path, text, "--trace-out", trace)["verdict"] == "violation"
    assert check(tmp_path, text.replace("DATA", "renamed"))["verdict"] == "violation"
    expect(ringcheck("replay", trace, "--on", tmp_path / "a.ring").returncode, right=1, known=0)


@known_bug("verdicts-12-import-through-link-reads-other-file")
def test_a_second_import_through_a_link_does_nothing(tmp_path):
    (tmp_path / "lib").mkdir()
    (tmp_path / "lib/all.ring").write_text('import "../lib/one.ring"; import "../lib/two.ring";')
    (tmp_path / "lib/one.ring").write_text('import "../lib/all.ring"; const ONE = 1;')
    (tmp_path / "lib/two.ring").write_text("const TWO = ONE + 1;")
    text = 'import "lib/all.ring"; fabric { } host h { } process p on h { assert(TWO == 2); }'
    assert check(tmp_path, text)["verdict"] == "safe"
    (tmp_path / "lib").rename(tmp_path / "real")
    (tmp_path / "lib").symlink_to("real")
    refused = "unknown name 'ONE'" in ringcheck("check", tmp_path / "a.ring").stderr
    expect(refused, right=False, known=True)
