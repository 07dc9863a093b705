"""A hang in which an endless default bound makes a step wait ships only if no room could end it."""
import pytest
from cli_support import run_json


def check(folder, text, *arguments, status):
    (folder / "a.ring").write_text(text)
    [result] = run_json("check", folder / "a.ring", *arguments, status=status)
    return result


BESIDE_BEATS = """fabric { } host tx { mem got: 0..3; }
    host rx { mem beat: mod 2; mem word: 0..3; mem up: bool; }
    receives pool on rx: 1 = 0; qp small: tx <-> rx { depth = 1; notices = 1; when_full = wait; }
    qp link: tx <-> rx { reliable = true; } qp side: tx <-> rx; qp pooled: tx <-> rx { receives = pool; }
    service heart on tx {
      var n: mod 2; loop { n += 1; write(link, rx.beat, n); if (poll(link) != OK) { abort; } }
    }
    service peer on tx { %s }
    process listener on rx { %s }"""


@pytest.mark.parametrize("peer, listener, option", [
    ("write(side, rx.word, 1);", "await (beat == 1 && word == 2);", "--exhaustive"),
    ("write(side, rx.word, 1);", "await (beat == 1 && word == 2);", "--reference"),
    ("write(side, rx.word, 1);", "await (beat == 1 && word == 2);", "-Dfabric.cpu=arm"),
    ("write(side, rx.up, true);", "up = false; await (beat == 1 && up);", "--exhaustive"),
    ("write(side, rx.up, true);", "await (beat == 1 && up);", "-Dfabric.loss=1"),
    ("loop { write(side, rx.up, true); if (poll(side) == OK) { break; } }", "await (beat == 1 && up);",
     "-Dfabric.link_failures=1"),
    ("send(pooled, 0); poll(pooled); write(side, rx.up, true);", "await (beat == 1 && up);", "--exhaustive"),
    ("", "await (beat == 1); flush(small); flush(small);", "--exhaustive"),
    ("", "await (beat == 1); for (n in 1..2) { send(small, 0); poll(small); }", "--exhaustive"),
    ("", "await (beat == 1 && (has_notice(link) || failed(link)));", "--exhaustive"),
    ("", "await (beat == 1); write(link, tx.got, 1, signaled = false); poll(link);", "--exhaustive")])
def test_a_deadlock_beside_a_heartbeat_is_stuck(tmp_path, peer, listener, option):
    assert check(tmp_path, BESIDE_BEATS % (peer, listener), option, status=1)["violation"]["kind"] == "stuck"


# The writer gets out of its loop only if a write stays unplaced behind 50 others, and it can add any number.
# It then frees the only thread that has work.
LONG_WAY = """fabric { cpu = sc; }
    host tx { mem seen: 0..2; mem mine: 0..1; mem one: 0..1 = 1; }
    host rx { mem flag: bool; mem pad: bool; mem ask: bool; mem free: 0..1; mem unit: 0..1 = 1; }
    receives pool on tx: 1 = 0; qp pooled: tx <-> rx { receives = pool; }
    qp data: tx <-> rx; qp bell: tx <-> rx; qp out: tx <-> rx;
    qp strict: tx <-> rx { rnr = fail; notices = 1; }
    qp small: tx <-> rx { depth = 1; when_full = wait; }
    service writer on tx {
      loop {
        write(data, rx.flag, true); poll(data);
        for (i in 1..50) { write(data, rx.pad, true); poll(data); }
        loop { choose { when (true) { break; } when (true) { write(data, rx.pad, true); poll(data); } } }
        write(bell, rx.ask, true); poll(bell); await (seen != 0);
        if (seen == 1) {
          var luck: 0..24;
          while (luck < 24) { var coin: 0..1 = any(0, 1); if (coin != luck %% 2) { break; } luck += 1; }
          if (luck == 24) { break; }
        }
        seen = 0; write(data, rx.flag, false); flush(data); poll(data); poll(data);
      }
      %s
    }
    service reader on rx {
      loop { await (ask); ask = false; write(bell, tx.seen, flag ? 2 : 1); poll(bell); }
    }
    %s"""
ON_TX, ON_RX = "process waiter on tx { %s }", "process waiter on rx { %s }"


@pytest.mark.parametrize("frees, waiter", [
    ("mine = 1;", ON_TX % "await (mine == 1);"),
    ("cpu_fetch_add(mine, 1);", ON_TX % "while (cpu_compare_swap(mine, 1, 0) == 0) { }"),
    ("write_from(out, rx.free, one);", ON_RX % "await (free == 1);"),
    ("fetch_add(out, rx.free, 1, mine);", ON_RX % "await (free == 1);"),
    ("read(out, rx.unit, mine);", ON_TX % "await (mine == 1);"),
    ("send(out, 3);", ON_RX % "while (recv(out) != 3) { }"),
    ("flush(out);", ON_TX % "await (has_completion(out));"),
    ("close(out);", ON_TX % "await (failed(out));"),
    ("send(strict, 0); send(strict, 0);", ON_TX % "while (poll(strict) == OK) { }"),
    ("poll(small);", ON_TX % "flush(small); flush(small);"),
    ("recv(small);", ON_RX % "for (n in 1..2) { send(small, 0); poll(small); }"),
    ("post_recv(pool);", ON_RX % "send(pooled, 0); poll(pooled);"),
    ("write(out, rx.free, 1);", "service waiter on rx { loop { await (free == 1); progress; } }")])
def test_a_way_out_that_needs_a_long_queue_and_luck_is_no_hang(tmp_path, frees, waiter):
    result = check(tmp_path, LONG_WAY % (frees, waiter), "--max-states=20000", status=3)
    assert "`unplaced = 5;`" in result["reason"]
