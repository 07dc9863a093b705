"""No find is dropped: it gets its trace, or the `incomplete` names it."""
from cli_support import run, run_json

# The receiver waits for an event that nothing raises. What follows has every order of the datagrams.
DATAGRAMS = """param WINDOW = 6; fabric { transport = ud; loss = 1; notices = WINDOW + 1; }
    host tx { } host rx { mem done: bool; } qp link: tx <-> rx; qp bell: tx <-> rx;
    service sender on tx {
      var sent: 0..WINDOW;
      loop {
        choose {
          when (sent < WINDOW) { sent += 1; send(link, sent); poll(link); }
          when (sent > 0 && quiet()) { send(link, 0); poll(link); }
        }
      }
    }
    service receiver on rx {
      loop {
        arm(bell, notices);
        while (has_notice(link)) { if (recv(link) == 1) { progress; } }
        get_event(bell, notices);
      }
    }"""

WRAP = """param WRAP = 20000; fabric { cpu = sc; } host h { mem tail: mod WRAP; mem taken: mod WRAP; }
    service producer on h { loop { await (tail == taken); tail += 1; } }
    service consumer on h { loop { await (tail > taken); taken += 1; progress; } }"""


def check(folder, text, *options, status):
    (folder / "a.ring").write_text(text)
    return run_json("check", folder / "a.ring", "--workers=1", *options, status=status)[0]


def test_a_hang_among_many_datagrams_replays(tmp_path):
    trace = tmp_path / "a.trace"
    result = check(tmp_path, DATAGRAMS, "--trace-out", trace, status=1)
    assert result["violation"]["kind"] == "stuck"
    run("replay", trace, status=1)


def test_a_wrap_past_100_000_steps_gets_its_trace(tmp_path):
    violation = check(tmp_path, WRAP, status=1)["violation"]
    assert violation["kind"] == "stuck" and violation["depth"] > 100_000


def test_a_wrap_of_16_bits_gets_a_trace_at_its_real_width(tmp_path):
    result = check(tmp_path, WRAP, "-DWRAP=65536", "--trace-out", tmp_path / "a.trace", status=1)
    assert result["violation"]["kind"] == "stuck" and result["violation"]["depth"] > 4 * 65535
    assert "h.taken = 65535" in " ".join(result["violation"]["summary"])


def test_the_default_depth_names_its_option(tmp_path):
    result = check(tmp_path, WRAP, "--exhaustive", status=3)
    assert result["cause"] == "max_depth" and "`--max-depth`" in result["reason"]
