"""Counters of real width, and very long lengths."""
import pytest
from cli_support import ROOT, one_line, run, run_json

RING = """%(kind)s MESSAGES = 5; const WRAP = %(wrap)s; %(kind)s SLOTS = 2; fabric { %(fabric)s }
    struct Header { urgent: bool; seq: mod min(WRAP, 0x100000000); }
    host tx { mem head: %(type)s; }
    host rx { mem slot[SLOTS]: 0..MESSAGES; mem tail: %(type)s; mem header: Header; }
    qp link: tx <-> rx; stream messages: MESSAGES;
    fn later(a: 0..WRAP - 1, b: 0..WRAP - 1) -> bool { return a > b; }
    process producer on tx {
      var sent: %(type)s; var count: 0..MESSAGES;
      %(loop)s {
        %(room)s
        write(link, rx.slot[%(n)s %% SLOTS], %(n)s + 1, signaled = false);
        %(raise_sent)s
        write(link, rx.%(word)s, %(tail)s);
        poll(link);
      }
    }
    service consumer on rx {
      var taken: %(type)s;
      loop {
        %(wait)s
        deliver(messages, slot[taken %% SLOTS]);
        %(raise_taken)s
        write(link, tx.head, taken);
        poll(link);
      }
    }"""
SOUND = {"kind": "param", "wrap": "1 << 32", "type": "mod WRAP", "step": "X += 1;", "fabric": "",
         "loop": "for (n in 0..MESSAGES - 1)", "n": "n", "room": "await ((sent - head) % WRAP < SLOTS);",
         "word": "tail", "tail": "sent", "wait": "await (tail != taken);"}
ORDERED = {"wait": "await (tail > taken);"}
BY_REMAINDER = {"type": "0..WRAP - 1", "step": "X = (X + 1) % WRAP;"}
BY_CHOICE = {"type": "0..WRAP - 1", "step": "X = X == WRAP - 1 ? 0 : X + 1;"}
BY_RESET = {"type": "0..WRAP", "step": "X += 1; if (X >= WRAP) { X = 0; }"}
NUMBERING = {"loop": "while (sent < MESSAGES)", "n": "sent"}  # The counter is the message's number too.
IN_HEADER = {"word": "header", "tail": "Header(seq = sent)"}
IN_ROUTINE = {"wait": "await (later(tail, taken));"}
UNWRAPPED = {"wait": """loop {
    var seen: mod WRAP = tail; var end: 0..2 * WRAP = seen < taken ? seen + WRAP : seen;
    if (end - taken > 0 && end - taken <= SLOTS) { break; } }"""}


def ring(tmp_path, **changes):
    parts = SOUND | changes
    parts |= {f"raise_{name}": parts["step"].replace("X", name) for name in ("sent", "taken")}
    (tmp_path / "a.ring").write_text(RING % parts)
    return tmp_path / "a.ring"


def options_of(found):
    return [f"-D{name}={value}" for name, value in found["sizes"].items()]


@pytest.mark.parametrize("changes, flags", [
    (ORDERED, []),
    (ORDERED, ["--exhaustive"]),
    (ORDERED, ["--small-steps"]),
    (ORDERED, ["--reference"]),
    (ORDERED | {"tail": "n + 1"}, []),
    (ORDERED | {"kind": "const", "wrap": "100000"}, []),
    ({"fabric": "cpu = arm;", "wait": "await (tail > taken); load_fence;"}, []),
    (ORDERED | BY_REMAINDER, []),
    (ORDERED | BY_CHOICE, []),
    (ORDERED | BY_RESET, []),
    ({"wait": "await (taken + 1 <= tail);"}, ["-DMESSAGES=400", "-DSLOTS=128", "--max-states=100"]),
    ({"room": "await (sent - head < SLOTS);"}, []),
    ({"room": "await (n < head + SLOTS);"}, []),
    ({"room": "while (count < n) { count += n - count; } await (count - head < SLOTS);"}, []),
    ({}, ["-DSLOTS=3"]),
    (IN_ROUTINE, []),
    (IN_ROUTINE | NUMBERING, []),
    ({"wait": "loop { var seen: 0..WRAP - 1 = tail; if (seen > taken) { break; } }"}, []),
    ({"wait": "await (max(tail, taken) != taken);"}, []),
    (IN_HEADER | {"wait": "await (header.seq > taken);"}, []),
    (ORDERED | {"room": "sent += 1; sent -= 1;" + SOUND["room"]}, []),
    ({"wait": "await (tail != 0 && tail != taken);"}, []),
    ({"wait": "await ((tail ^ 0x80000000) > (taken ^ 0x80000000));"}, []),  # As signed numbers.
    (NUMBERING | {"wait": "await ((tail ^ 0x80000000) > (taken ^ 0x80000000));"}, []),
    ({"wait": "await (tail >= taken ? tail > taken : WRAP - 1 - taken + tail > 0);"}, []),
    ({"wait": "assert(taken <= MESSAGES); await (tail > taken);"}, []),
    ({"wait": "var back: mod WRAP = taken - 1; await (tail > (back + 1) % WRAP);"}, []),  # It wraps at once.
])
def test_a_job_whose_counters_fail_at_their_wrap_is_not_safe(tmp_path, changes, flags):
    file = ring(tmp_path, **changes)
    [result] = run_json("check", file, *flags, status=3)
    found = result["smaller_sizes"]["near_wrap"]
    own = [flag for flag in flags if flag.startswith("-D") and flag[2:].split("=")[0] not in found["sizes"]]
    [copy] = run_json("check", file, *own, *options_of(found), status=1)
    assert copy["violation"]["kind"] == found["kind"]


def test_the_copy_gets_the_room_that_its_bug_needs(tmp_path):
    (tmp_path / "a.ring").write_text("""param COUNT = 12; fabric { }
        host tx { mem freed: mod 65536; } host rx { mem cell[16]: 0..COUNT; }
        qp q: tx <-> rx; stream m: COUNT;
        process sender on tx {
          var used: mod 65536;
          for (n in 1..COUNT) {
            await (used - freed < 16); write(q, rx.cell[used % 16], n, imm = 0); used += 1; poll(q);
          }
        }
        service receiver on rx {
          var next: mod 65536;
          loop { recv(q); deliver(m, cell[next % 16]); next += 1; write(q, tx.freed, next); poll(q); }
        }""")
    [result] = run_json("check", tmp_path / "a.ring", status=3)
    assert "where they fail" in result["reason"]


EPOCH = """param COUNT = 2; fabric { } host tx { } host rx { mem epoch: mod 65536; }
    qp q: tx <-> rx; stream m: COUNT;
    fn newer(a: 0..65535, b: 0..65535) -> bool { return %s; }
    process sender on tx {
      var own: mod 65536;
      own += 1; write(q, rx.epoch, own); poll(q);
      for (n in 1..COUNT) { send(q, n); poll(q); }
    }
    service receiver on rx {
      var known: mod 65536; await (newer(epoch, known)); known = epoch; loop { deliver(m, recv(q)); }
    }"""


@pytest.mark.parametrize("length", ["2", "any"])
@pytest.mark.parametrize("newer, status", [("a > b", 3), ("a > b ? a - b < 32768 : b - a > 32768", 0)])
def test_a_counter_that_no_length_wraps_starts_near_its_wrap(tmp_path, length, newer, status):
    (tmp_path / "a.ring").write_text((EPOCH % newer).replace("fabric { }", "fabric { notices = 2; }"))
    [result] = run_json("check", tmp_path / "a.ring", f"-DCOUNT={length}", status=status)
    assert status == 0 or result["smaller_sizes"]["near_wrap"]["sizes"]["fabric.wrap"] == 1


@pytest.mark.parametrize("slots", [2, 4])  # Its own sizes are tried last, if it has smaller ones.
def test_a_wrap_that_no_copy_can_decide_gives_no_safe(tmp_path, slots):
    file = ring(tmp_path, room=SOUND["room"] + " assert(n < 5);", **UNWRAPPED)
    [result] = run_json("check", file, f"-DSLOTS={slots}", status=3)
    assert "no copy could show that they survive it" in result["reason"]


def test_counters_of_31_bits_that_are_subtracted_as_wider_ones(tmp_path):
    text = (ROOT / "tests/field-bugs/narrow-counters-wide-subtraction.ring").read_text()
    (tmp_path / "a.ring").write_text(text.replace("0x3;", "0x7fffffff;").replace("0xffff;", "0xffffffff;"))
    [result] = run_json("check", tmp_path / "a.ring", status=3)
    assert result["smaller_sizes"]["near_wrap"]["kind"] == "stuck"
    run("check", tmp_path / "a.ring", "-DFIXED=1", status=0)


def test_it_is_told_at_once_and_in_the_result(tmp_path):
    done = run("check", ring(tmp_path, **ORDERED), status=3)
    told = "If its wide counters have a small modulus, so that they wrap, it has a violation (stuck)"
    assert told in one_line(done.stderr) and told in one_line(done.stdout)
    assert "none is long enough for its counters to wrap" in one_line(done.stdout)


@pytest.mark.parametrize("changes", [
    {},
    {"room": "await (((n - head) & (WRAP - 1)) < SLOTS);", "tail": "n + 1"},
    {"wait": "await ((tail - taken + WRAP / 2) % WRAP - WRAP / 2 > 0);"},
    {"wait": "await ((tail + 1) % WRAP != (taken + 1) % WRAP);"},
    {"room": "var used: mod WRAP; var room: mod WRAP = SLOTS;"
             "loop { used = sent - head; if (used < room) { break; } }"},
    {"room": SOUND["room"] + " assert(sent < MESSAGES && sent == n);"},
    {"room": SOUND["room"] + " assert(n <= sent && head <= sent && head < n + 1);"},
    {"wait": "await (tail != taken); assert(tail >= taken &&\n tail - taken <= SLOTS);"},
    {"wait": "await (((tail - taken) << 32) >> 32 > 0);"},
    IN_HEADER | {"wait": "await (header.seq != taken);"},
    BY_REMAINDER,
    BY_CHOICE,
    BY_RESET,
    NUMBERING,
    UNWRAPPED,
    UNWRAPPED | {"room": SOUND["room"] + " assume(n < 6);"},
    UNWRAPPED | NUMBERING,
    NUMBERING | {"wait": "await (tail - taken != 0);"},
    UNWRAPPED | {"wrap": "100000", "room": SOUND["room"] + " assert(head <= sent);"},
])
def test_code_that_survives_a_wrap_is_safe_wherever_it_comes(tmp_path, changes):
    for flags in [], ["-Dfabric.wrap=1"], ["-Dfabric.wrap=3"]:
        run("check", ring(tmp_path, **changes), *flags, status=0)


def test_a_tail_that_atomics_raise_shrinks_with_the_other_counters(tmp_path):
    text = (ROOT / "bench/deep-bugs/faa-revoke.ring").read_text()
    assert "const M = 2 * SLOTS;" in text
    (tmp_path / "a.ring").write_text(text.replace("const M = 2 * SLOTS;", "const M = 1 << 32;"))
    run("check", tmp_path / "a.ring", status=0)
    [result] = run_json("check", tmp_path / "a.ring", "-DBUG=2", status=3)
    assert "where they fail" in result["reason"]


def test_a_word_that_is_wrapped_by_hand_is_tried_though_its_length_is_no_parameter(tmp_path):
    (tmp_path / "a.ring").write_text("""const LAST = 65535; fabric { cpu = sc; }
        host h { mem posted: 0..LAST; } stream jobs: 6;
        process giver on h { for (n in 1..6) { posted = posted == LAST ? 0 : posted + 1; } }
        process taker on h {
          var taken: 0..LAST;
          for (n in 1..6) { await (posted > taken); taken = taken == LAST ? 0 : taken + 1; deliver(jobs, n); }
        }""")
    [result] = run_json("check", tmp_path / "a.ring", status=3)
    assert "where they fail" in result["reason"]


BYTES = {"step": "X += 4096;", "room": "await ((sent - head) % WRAP < SLOTS * 4096);"}


@pytest.mark.parametrize("changes, slot, slots", [
    ({}, "taken - taken / SLOTS * SLOTS", 8),
    (BYTES, "taken / 4096 % SLOTS", 2),
    (UNWRAPPED, "taken % SLOTS", 256),  # Its five messages leave a rest of that.
    ({"wait": "await ((tail - taken) << 32 > 0);"}, "taken % SLOTS", 2),
    ({"wrap": "65536", "wait": "await (tail > taken || taken - tail > 60000);"}, "taken % SLOTS", 2),
])
def test_no_artefact_of_a_copy_accuses_a_sound_ring(tmp_path, changes, slot, slots):
    file = ring(tmp_path, **changes)
    file.write_text(file.read_text().replace("slot[taken % SLOTS]", f"slot[{slot}]"))
    run("check", file, f"-DSLOTS={slots}", status=0)


@pytest.mark.parametrize("changes", [
    {"wait": "await (tail != 0xDEADBEEF && tail != taken);"},
    {"wait": "await (tail != 0 && tail != taken);", "loop": "assert(MESSAGES < 9); " + SOUND["loop"]},
    ORDERED | {"type": "-WRAP / 2..WRAP / 2 - 1 = 0", "step": "X = (X + 1 << 32) >> 32;"},
    ORDERED | {"wrap": "65536", "type": "-32768..32767 = 0", "step": "X = (X + 32769) % 65536 - 32768;"},
    ORDERED | {"type": "mod WRAP = 5000"},
    {"wait": "await (tail != 0 && tail != taken);", "room": SOUND["room"] + " assume(n < 6);"},
    {"wait": "await (tail != 0 && tail != taken);", "room": SOUND["room"] + " assume(n < 14);"},
    ORDERED | BY_CHOICE | {"room": SOUND["room"] + " assume(n < 6);"},
    {"wait": "await (tail > 0 && tail != taken);", "loop": "assert(MESSAGES < 9); " + SOUND["loop"]},
    {"wait": "await (tail < 60000 && tail != taken);", "wrap": "65536"},
    {"wrap": "0xFFFF"},  # Two slots do not divide it.
    BY_REMAINDER | {"wrap": "0xFFFF"},
])
def test_no_sentinel_sign_or_start_lets_a_wrap_pass(tmp_path, changes):
    [result] = run_json("check", ring(tmp_path, **changes), status=3)
    assert "counters to wrap" in result["reason"]


@pytest.mark.parametrize("changes", [
    ORDERED | BY_CHOICE,
    {"wait": "var back: mod WRAP = taken - 1; await (tail > (back + 1) % WRAP);"},
    ORDERED | {"type": "-WRAP / 2..WRAP / 2 - 1 = 0", "step": "X = (X + 1 << 48) >> 48;"},
])
def test_many_slots_do_not_make_a_short_job_pass_for_one_that_wraps(tmp_path, changes):
    file = ring(tmp_path, wrap="65536", **changes)
    [result] = run_json("check", file, "-DSLOTS=256", "-DMESSAGES=256", status=3)
    assert "where they fail" in result["reason"]


def test_a_level_or_a_number_may_have_a_bound_though_the_length_is_fixed(tmp_path):
    (tmp_path / "a.ring").write_text("""fabric { cpu = sc; } host h { } stream jobs: 6;
        process p on h {
          var level: mod 65536;
          for (n in 1..6) { if (level > 0) { level -= 1; } else { level += 1; } deliver(jobs, n); }
        }""")
    run("check", tmp_path / "a.ring", status=0)
    file = ring(tmp_path, **UNWRAPPED | NUMBERING)
    file.write_text(file.read_text().replace("sent < MESSAGES", "sent <= 4").replace(": MESSAGES;", ": 5;"))
    run("check", file, status=0)


def test_a_modulus_of_65535_is_safe_with_slots_that_divide_it(tmp_path):
    run("check", ring(tmp_path, wrap="0xFFFF"), "-DSLOTS=3", status=0)
    run("check", ring(tmp_path, wrap="0xFFFF", **UNWRAPPED), "-DSLOTS=3", status=0)


def test_a_counter_of_62_bits_never_wraps(tmp_path):
    file = ring(tmp_path, **ORDERED)
    file.write_text(file.read_text().replace("1 << 32", "1 << 62"))
    run("check", file, status=0)


def test_a_trace_of_fabric_7_keeps_its_own_meaning_of_the_wrap():
    done = run("replay", ROOT / "tests/cli/near-wrap-of-fabric-7.trace", status=1)
    assert "with tail = 1, taken = 0" in one_line(done.stdout).replace("w.", "")


def test_the_wrap_is_a_positive_number(tmp_path):
    assert "must be a number from 1 to" in run("check", ring(tmp_path), "-Dfabric.wrap=0", status=2).stderr


LONG = """param MESSAGES = 1048576; fabric { notices = 64; } host tx { } host rx { } qp link: tx <-> rx;
    stream messages: MESSAGES;
    process sender on tx { for (n in 0..MESSAGES - 1) { send(link, n + 1); poll(link); } %s }
    service receiver on rx { loop { deliver(messages, recv(link)); } }"""


def test_a_very_long_job_is_proved_for_every_length(tmp_path):
    (tmp_path / "a.ring").write_text(LONG % "")
    [result] = run_json("check", tmp_path / "a.ring", status=0)
    assert (result["method"], result["params"]) == ("forms", {"MESSAGES": 1048576})
    assert result["states"] < 100_000


def test_a_cover_that_only_another_length_reaches_is_not_reached(tmp_path):
    covers = 'if (MESSAGES == 1) { cover("short"); }'
    (tmp_path / "a.ring").write_text((LONG % covers).replace("poll(link);", 'poll(link); cover("sent");'))
    [result] = run_json("check", tmp_path / "a.ring", status=0)
    assert result["method"] == "forms"
    assert [cover["name"] for cover in result["coverage"]["covers"] if cover["reached"]] == ["sent"]
    (tmp_path / "b.ring").write_text((LONG % "").replace("poll(link);", 'poll(link); if (n + 2 > MESSAGES) '
                                                         '{ if (n == 0) { cover("alone"); } }'))
    run("check", tmp_path / "b.ring", "--require-covers", "--max-states=20000000", status=3)


def test_a_long_job_reaches_the_covers_of_its_last_message_and_of_raised_bounds(tmp_path):
    (tmp_path / "a.ring").write_text("""param N = 2000000; fabric { }
        host tx { mem acked: 0..N; } host rx { } qp q: tx <-> rx; stream m: N;
        process sender on tx {
          for (n in 0..N - 1) {
            if (n - acked == 14) { cover("window"); }
            await (n - acked < 14); send(q, n + 1); poll(q);
          }
          cover("end");
        }
        service receiver on rx {
          loop { var n: 0..N = recv(q); deliver(m, n); write(q, tx.acked, n); poll(q); }
        }""")
    [result] = run_json("check", tmp_path / "a.ring", "--require-covers", "--max-states=20000000", status=0)
    assert result["method"] == "forms"


@pytest.mark.parametrize("length", ["5000000", "any"])
def test_a_proof_for_every_length_says_that_a_bound_hides_a_violation(tmp_path, length):
    (tmp_path / "a.ring").write_text("""param N = 1; fabric { } host tx { } host rx { mem cell[3]: 0..N; }
        qp q: tx <-> rx { notices = 1; } stream m: N;
        process sender on tx {
          for (n in 1..N) { write(q, rx.cell[n % 3], n, signaled = false); send(q, 0); poll(q); }
        }
        process receiver on rx { for (n in 1..N) { recv(q); deliver(m, cell[n % 3]); } }""")
    [result] = run_json("check", tmp_path / "a.ring", f"-DN={length}", status=0)
    assert result["method"] == "forms" and "A bound hides a violation" in result["caveats"][0]


def test_a_proof_for_every_length_names_what_only_short_ones_are_exempt_from(tmp_path):
    (tmp_path / "a.ring").write_text(LONG % "" + " const FEW = MESSAGES < 3; exempt messages when FEW;")
    [result] = run_json("check", tmp_path / "a.ring", "-DMESSAGES=any", status=0)
    assert result["claims"] == ["For some MESSAGES below 3: Never owes stream messages."]


def test_a_violation_of_another_length_is_not_the_jobs(tmp_path):
    (tmp_path / "a.ring").write_text(LONG % "assert(MESSAGES != 1);")
    done = run("check", tmp_path / "a.ring", "--max-time=4s", "--workers=1", status=3)
    assert done.stdout.startswith("incomplete: ") and "Random runs found" not in done.stderr


def test_a_proof_for_every_length_that_outgrows_its_share_leaves_the_job_its_own_limit(tmp_path):
    (tmp_path / "a.ring").write_text("""param MESSAGES = 30000000; fabric { unplaced = 8; }
        host tx { mem head: 0..MESSAGES; } host rx { } qp link: tx <-> rx; stream messages: MESSAGES;
        process sender on tx {
          var dice: mod 50021;
          for (n in 0..MESSAGES - 1) {
            await (n - head < 5); dice += 1; assert(dice * dice != 2); send(link, n + 1); poll(link);
          }
        }
        service receiver on rx {
          loop { var n: 0..MESSAGES = recv(link); deliver(messages, n); write(link, tx.head, n); poll(link); }
        }""")
    [result] = run_json("check", tmp_path / "a.ring", "--max-states=2000000", "--workers=1", status=3)
    assert result["states"] > 2_000_000
