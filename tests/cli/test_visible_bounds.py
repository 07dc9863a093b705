"""A default size that a thread can see hides no violation at any larger size."""
import pytest
from cli_support import run_json


def check(folder, text, *arguments, status):
    (folder / "a.ring").write_text(text)
    [result] = run_json("check", folder / "a.ring", *arguments, status=status)
    return result


REUSES_ITS_SOURCE = """fabric { frees = ack; signaled = false; cpu = sc; }
    host tx { mem source[5]: 0..6; mem back: bool; } host rx { mem got[6]: 0..6; } qp link: tx <-> rx;
    process p on tx {
      for (n in 1..6) { %s source[n %% 5] = n; write_from(link, rx.got[n - 1], source[n %% 5]); }
    }
    process c on rx { if (%s) { write(link, tx.back, true); } }
    invariant rx.got[0] < 2;"""


@pytest.mark.parametrize("asks", [("", "has_room(link)"), ("await (has_room(link));", "true")])
def test_has_room_lets_the_default_depth_protect_no_source(tmp_path, asks):
    assert check(tmp_path, REUSES_ITS_SOURCE % asks, status=1)["violation"]["kind"] == "invariant"
    check(tmp_path, REUSES_ITS_SOURCE % asks, "-Dfabric.depth=4", status=0)


BATCH = """param BAD = 6; fabric { } host tx { } host rx { mem x: bool; } qp link[2]: tx <-> rx;
    process p on tx {
      var posted: 0..10;
      while (posted < 10 && has_room(link[0])) { write(link[0], rx.x, true); posted += 1; }
      %s
    }"""


@pytest.mark.parametrize("option", ["--exhaustive", "--reference", "-Dfabric.when_full=wait"])
@pytest.mark.parametrize("bad", [4, 5, 7, 9])
def test_each_depth_is_tried(tmp_path, bad, option):
    result = check(tmp_path, BATCH % "assert(posted != BAD);", f"-DBAD={bad}", option, status=1)
    assert result.get("raised", {}).get("posts.link[0]", 4) == bad


def test_it_is_safe_once_has_room_never_says_no(tmp_path):
    result = check(tmp_path, BATCH % "assert(posted >= 4);", status=0)
    assert (result["raised"], result["bounds"]["waited"]) == ({"posts.link[0]": 10}, [])


def test_the_queue_pairs_keep_in_step(tmp_path):
    second = """if (posted == 7) {
        for (n in 1..7) { if (has_room(link[1])) { write(link[1], rx.x, true); posted -= 1; } }
        assert(posted != 0); }"""
    assert check(tmp_path, BATCH % second, status=1)["raised"]["posts.link[1]"] == 7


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


def test_each_number_of_receives_is_tried_where_a_notice_is_refused(tmp_path):
    text = """fabric { rnr = fail; } host tx { } host rx { } qp link: tx <-> rx;
        process p on tx {
          for (n in 0..8) { send(link, 0); if (poll(link) != OK) { assert(n != 6); break; } }
        }"""
    assert check(tmp_path, text, status=1)["raised"]["notices.link"] == 6


def test_the_other_ends_of_an_adapter_make_no_receives_endless(tmp_path):
    text = """fabric { } host tx { } host rx { }
        qp link[5]: tx <-> rx { transport = srd; } qp other: tx <-> rx { path = 1; }
        process p on tx {
          for (i in 1..4) { send(link[i], 0); poll(link[i]); }
          for (n in 1..8) { send(link[0], 0); poll(link[0]); }
          send(other, 0);
        }
        process c on rx { recv(other); for (i in 0..4) { recv(link[i]); } }"""
    assert check(tmp_path, text, status=0)["raised"]["notices.link[0]"] == 8


TWO_BATCHES = """fabric { } host tx { mem short: bool; } host rx { mem x: bool; } qp link[2]: tx <-> rx;
    cover "a short batch": tx.short;
    process p on tx {
      var posted[2]: 0..6;
      for (i in 0..1) {
        while (posted[i] < 6 && has_room(link[i])) { write(link[i], rx.x, true); posted[i] += 1; }
      }
      %s
    }"""


@pytest.mark.parametrize("sizes", [(4, 5), (6, 4), (5, 6), (6, 5)])
def test_each_mix_of_depths_is_tried(tmp_path, sizes):
    result = check(tmp_path, TWO_BATCHES % "assert(posted[0] != %d || posted[1] != %d);" % sizes, status=1)
    assert tuple(result["raised"].get(f"posts.link[{i}]", 4) for i in (0, 1)) == sizes


def test_a_queue_that_fills_only_beside_a_larger_one_is_tried_from_4(tmp_path):
    second = """if (posted == 7) {
        for (n in 1..5) { assert(has_room(link[1])); write(link[1], rx.x, true); } }"""
    assert check(tmp_path, BATCH % second, status=1)["raised"] == {"posts.link[0]": 7}


@pytest.mark.parametrize("fails_at, status", [(2, 0), (1, 1)])
def test_a_queue_that_fills_only_beside_a_full_one_is_decided(tmp_path, fails_at, status):
    """The last mix finds only the first queue full, which an earlier mix has given more room."""
    text = """fabric { } host tx { } host rx { mem x: bool; } qp link[2]: tx <-> rx;
        process p on tx {
          for (i in 0..1) {
            for (n in 1..4) { write(link[i], rx.x, true); }
            if (has_room(link[i])) { assert(i != %d); break; }
          }
        }"""
    assert check(tmp_path, text % fails_at, status=status)["raised"] == {"posts.link[1]": 5}


def test_what_only_a_smaller_mix_reaches_is_covered(tmp_path):
    text = TWO_BATCHES % "if (posted[0] == 5 && posted[1] == 4) { short = true; }"
    result = check(tmp_path, text, status=0)
    assert result["coverage"]["covers"][0]["reached"]
    assert result["coverage"]["unreached_statements"] == []
    assert result["bounds"]["waited"] == []


def test_a_larger_size_makes_up_for_no_undecided_one(tmp_path):
    """Only a queue of four leads to the heartbeat, and so no search sees all of that size."""
    text = """fabric { cpu = sc; } host tx { } host rx { mem x: bool; mem beat: bool; }
        qp link: tx <-> rx; qp side: tx <-> rx;
        service p on tx {
          for (n in 1..4) { write(link, rx.x, true); }
          if (!has_room(link)) { loop { write(side, rx.beat, true); poll(side); } }
        }
        process c on rx { var seen: bool = beat; x = seen; }"""
    assert "`unplaced = " in check(tmp_path, text, "--max-states=5000", status=3)["reason"]
