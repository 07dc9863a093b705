"""A default size that a thread can see decides no `safe`: if that queue fills, the job asks for its size."""
import pytest
from cli_support import run_json


def check(folder, text, *arguments, status):
    (folder / "a.ring").write_text(text)
    [result] = run_json("check", folder / "a.ring", *arguments, status=status)
    return result


def asks_for(result, line):
    return result["cause"] == "default_bound" and f"state it, as with `{line}`" in result["reason"]


REUSES_ITS_SOURCE = """fabric { frees = ack; signaled = false; cpu = sc; }
    host tx { mem source[5]: 0..6; mem back: bool; } host rx { mem got[6]: 0..6; } qp link: tx <-> rx;
    process p on tx {
      for (n in 1..6) { %s source[n %% 5] = n; write_from(link, rx.got[n - 1], source[n %% 5]); }
    }
    process c on rx { if (%s) { write(link, tx.back, true); } }
    invariant rx.got[0] < 2;"""


@pytest.mark.parametrize("asks", [("", "has_room(link)"), ("await (has_room(link));", "true")])
def test_has_room_lets_the_default_depth_protect_no_source(tmp_path, asks):
    assert asks_for(check(tmp_path, REUSES_ITS_SOURCE % asks, status=3), "depth = 4;")
    deeper = check(tmp_path, REUSES_ITS_SOURCE % asks, "-Dfabric.depth=6", status=1)
    assert deeper["violation"]["kind"] == "invariant"
    check(tmp_path, REUSES_ITS_SOURCE % asks, "-Dfabric.depth=4", status=0)


BATCH = """param BAD = 6; fabric { } host tx { } host rx { mem x: bool; } qp link[2]: tx <-> rx;
    process p on tx {
      var posted: 0..10;
      while (posted < 10 && has_room(link[0])) { write(link[0], rx.x, true); posted += 1; }
      %s
    }"""


@pytest.mark.parametrize("option", ["--exhaustive", "--reference", "--small-steps", "--all-kinds",
                                    "-Dfabric.when_full=wait"])
@pytest.mark.parametrize("bad", [5, 9])
def test_a_bug_at_another_depth_is_not_called_safe(tmp_path, bad, option):
    text = BATCH % "assert(posted != BAD);"
    result = check(tmp_path, text, f"-DBAD={bad}", option, status=3)
    assert asks_for(result, "depth = 4;") and "link[0]" in result["reason"] and "raised" not in result
    check(tmp_path, text, f"-DBAD={bad}", f"-Dfabric.depth={bad}", option, status=1)


def test_a_violation_at_the_default_stands_but_another_size_may_have_a_shorter_one(tmp_path):
    violation = check(tmp_path, BATCH % "assert(posted != 4);", status=1)["violation"]
    assert (violation["minimal"], violation["doubt"]) == (False, "default_bound")


def test_it_is_safe_if_has_room_never_says_no(tmp_path):
    result = check(tmp_path, BATCH.replace("< 10", "< 4") % "assert(posted == 4);", status=0)
    assert "raised" not in result and result["bounds"]["waited"] == []


def test_a_large_job_asks_before_it_has_seen_all(tmp_path):
    text = BATCH % "for (n in 1..40) { var bit: 0..1 = any(0, 1); sum = 2 * sum + bit; }"
    text += "final tx.sum != 1 || tx.sum != 2;"
    text = text.replace("tx { }", "tx { mem sum: mod 30000000; }")
    result = check(tmp_path, text, "-Dfabric.cpu=sc", status=3)
    assert asks_for(result, "depth = 4;") and result["states"] < 20_000_000


def test_a_queue_that_only_a_short_length_fills_is_asked_for(tmp_path):
    text = """param MESSAGES = 2; fabric { cpu = sc; } host tx { } host rx { mem x: bool; }
        qp link: tx <-> rx; stream s: MESSAGES;
        process p on tx {
          if (MESSAGES == 1) { for (n in 1..5) { if (has_room(link)) { write(link, rx.x, true); } } }
        }
        process c on rx { for (n in 1..MESSAGES) { deliver(s, n); } }"""
    assert asks_for(check(tmp_path, text, "-DMESSAGES=any", status=3), "depth = 4;")
    check(tmp_path, text, "-DMESSAGES=any", "-Dfabric.depth=4", status=0)


def test_a_sender_that_fills_any_queue_must_state_its_depth(tmp_path):
    text = """fabric { } host tx { } host rx { mem x: bool; } qp link: tx <-> rx;
        service p on tx {
          loop { if (!has_room(link)) { poll(link); } write(link, rx.x, true); progress; }
        }"""
    assert "state it, as with `depth = 4;`" in check(tmp_path, text, status=3)["reason"]
    check(tmp_path, text, "-Dfabric.depth=4", status=0)


def test_a_hang_at_has_room_stands_but_none_at_a_waiting_post(tmp_path):
    text = """fabric { when_full = wait; } host tx { } host rx { mem x: bool; } qp link: tx <-> rx;
        process p on tx {
          for (n in 1..5) { if (n == %d) { await (has_room(link)); } write(link, rx.x, true); }
        }"""
    assert check(tmp_path, text % 5, status=1)["violation"]["kind"] == "stuck"
    assert "`depth = 4;`" in check(tmp_path, text % 1, status=3)["reason"]


def test_the_number_of_receives_is_asked_for_where_a_notice_is_refused(tmp_path):
    text = """fabric { rnr = fail; } host tx { } host rx { } qp link: tx <-> rx;
        process p on tx {
          for (n in 0..8) { send(link, 0); if (poll(link) != OK) { assert(n != 6); break; } }
        }"""
    assert asks_for(check(tmp_path, text, status=3), "notices = 4;")
    check(tmp_path, text, "-Dfabric.notices=6", status=1)
