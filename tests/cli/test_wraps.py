"""Counters of real width, and very long lengths."""
import pytest
from cli_support import ROOT, one_line, run, run_json

RING = """param MESSAGES = 5; const WRAP = 1 << 32; param SLOTS = 2; fabric { }
    host tx { mem head: mod WRAP; } host rx { mem slot[SLOTS]: 0..MESSAGES; mem tail: mod WRAP; }
    qp link: tx <-> rx; stream messages: MESSAGES;
    process producer on tx {
      var sent: mod WRAP; var count: 0..MESSAGES;
      for (n in 0..MESSAGES - 1) {
        %(room)s
        write(link, rx.slot[n %% SLOTS], n + 1, signaled = false);
        sent += 1;
        write(link, rx.tail, %(tail)s);
        poll(link);
      }
    }
    service consumer on rx {
      var taken: mod WRAP;
      loop {
        await (%(ready)s);
        deliver(messages, slot[taken %% SLOTS]);
        taken += 1;
        write(link, tx.head, taken);
        poll(link);
      }
    }"""
SOUND = {"room": "await ((sent - head) % WRAP < SLOTS);", "tail": "sent", "ready": "tail != taken"}


def ring(tmp_path, **changes):
    (tmp_path / "a.ring").write_text(RING % (SOUND | changes))
    return tmp_path / "a.ring"


@pytest.mark.parametrize("changes, flags", [
    ({"ready": "tail > taken"}, []),
    ({"ready": "tail > taken", "tail": "n + 1"}, []),
    ({"ready": "taken + 1 <= tail"}, ["-DMESSAGES=400", "-DSLOTS=128", "--max-states=100"]),
    ({"room": "await (sent - head < SLOTS);"}, []),
    ({"room": "await (n < head + SLOTS);"}, []),
    ({"room": "while (count < n) { count += n - count; } await (count - head < SLOTS);"}, []),
    ({}, ["-DSLOTS=3"]),
])
def test_a_job_whose_counters_fail_at_their_wrap_is_not_safe(tmp_path, changes, flags):
    file = ring(tmp_path, **changes)
    [result] = run_json("check", file, *flags, status=3)
    found = result["smaller_sizes"]["near_wrap"]
    [(name, wrap)] = found["sizes"].items()
    [copy] = run_json("check", file, *flags[:2], f"-D{name}={wrap}", "--trace=first", status=1)
    assert copy["violation"]["kind"] == found["kind"]


def test_counters_of_31_bits_that_are_subtracted_as_wider_ones(tmp_path):
    text = (ROOT / "tests/field-bugs/narrow-counters-wide-subtraction.ring").read_text()
    (tmp_path / "a.ring").write_text(text.replace("0x3;", "0x7fffffff;").replace("0xffff;", "0xffffffff;"))
    [result] = run_json("check", tmp_path / "a.ring", status=3)
    assert result["smaller_sizes"]["near_wrap"]["kind"] == "stuck"
    run("check", tmp_path / "a.ring", "-DFIXED=1", status=0)


def test_it_is_told_at_once_and_in_the_result(tmp_path):
    done = run("check", ring(tmp_path, ready="tail > taken"), status=3)
    told = "If its wide counters start near their wrap, it has a violation (stuck)"
    assert told in one_line(done.stderr) and told in one_line(done.stdout)
    assert "none is long enough for its counters to wrap" in one_line(done.stdout)


@pytest.mark.parametrize("changes", [
    {},
    {"room": "await (((n - head) & (WRAP - 1)) < SLOTS);", "tail": "n + 1"},
    {"ready": "(tail - taken + WRAP / 2) % WRAP - WRAP / 2 > 0"},
    {"ready": "(tail + 1) % WRAP != (taken + 1) % WRAP"},
    {"room": "var used: mod WRAP; var room: mod WRAP = SLOTS;"
             "loop { used = sent - head; if (used < room) { break; } }"},
    {"room": SOUND["room"] + " assert(sent < MESSAGES && sent == n);"},
    {"room": SOUND["room"] + " assert(n <= sent && head <= sent && head < n + 1);"},
])
def test_code_that_survives_a_wrap_is_safe_wherever_it_comes(tmp_path, changes):
    for flags in [], ["-Dfabric.wrap=1"], ["-Dfabric.wrap=3"]:
        run("check", ring(tmp_path, **changes), *flags, status=0)


def test_a_counter_of_62_bits_never_wraps(tmp_path):
    file = ring(tmp_path, ready="tail > taken")
    file.write_text(file.read_text().replace("1 << 32", "1 << 62"))
    run("check", file, status=0)


def test_the_wrap_is_a_small_number(tmp_path):
    assert "from 1 to 65535" in run("check", ring(tmp_path), "-Dfabric.wrap=0", status=2).stderr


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
    run("check", tmp_path / "b.ring", "--require-covers", status=3)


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
