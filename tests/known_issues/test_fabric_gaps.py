"""Broken variants that the rules for resets, ownership and receives let pass."""
from known_bugs import check, expect, known_bug


@known_bug("050-new-half-reset-way-out")
def test_a_recovery_that_resets_only_its_own_end_is_stuck(tmp_path):
    text = """fabric { } host a { mem head: 0..2; } host b { mem slot: 0..2; }
        qp data: a <-> b; qp credits: a <-> b; stream s: 2;
        process p on a {
          write(data, b.slot, 1); poll(data); await (head == 1);
          while (head < 2) { reset(data); write(data, b.slot, 2); poll(data); await (quiet()); }
        }
        process c on b {
          for (n in 1..2) { await (slot == n); deliver(s, n); write(credits, a.head, n); poll(credits); }
        }"""
    assert check(tmp_path, text, "-Dfabric.reuse=fresh")["violation"]["kind"] == "stuck"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("050-new-buffered-store-to-a-lent-word")
def test_a_store_that_reaches_a_lent_word_breaks_ownership(tmp_path):
    text = """param WATCH = 0; fabric { cpu = arm; ownership = true; }
        host a { mem source: bool; mem ready: bool; } host b { mem x: bool; } qp q: a <-> b;
        process filler on a { source = true; ready = true; }
        process poster on a {
          await (ready); mfence;
          write_from(q, b.x, source); mfence;
          if (WATCH) { var before: bool = source; mfence; assert(source == before); }
          poll(q);
        }"""
    assert check(tmp_path, text, "-DWATCH=1")["verdict"] == "violation"
    expect(check(tmp_path, text)["verdict"], right="violation", known="safe")


@known_bug("050-new-silent-lack-of-receives")
def test_a_safe_says_that_it_needs_enough_receives_though_nobody_takes_one(tmp_path):
    text = """fabric { } host a { } host b { mem slot: 0..6; } qp q: a <-> b { depth = 2; }
        process p on a { for (n in 1..6) { write(q, b.slot, n, imm = n); poll(q); } }
        process c on b { await (slot == 6); %s }"""
    taken, left = (check(tmp_path, text % last) for last in ("recv(q);", ""))
    phrase = "no notice has to wait for a receive"
    assert taken["verdict"] == left["verdict"] == "safe" and phrase in str(taken)
    expect(phrase in str(left), right=True, known=False)
