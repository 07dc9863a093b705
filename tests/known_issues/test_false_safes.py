"""Variants that can fail on hardware, and are called `safe`.

A cover or a control shows that none is safe merely by never coming near its bug.
"""
import pytest
from known_bugs import check, expect, known_bug

HARDWARE = {
    "stale-packet-displaces-a-new-one": """fabric { cpu = sc; }
        host tx { mem ready: bool; mem sure: bool; } host rx { mem stale: bool; mem fresh: bool; }
        qp q: tx <-> rx { reuse = same; } qp side: tx <-> rx;
        process sender on tx {
          write(q, rx.stale, true); reset(q); await (ready);
          write(q, rx.fresh, true); flush(q);
          if (poll(q) == OK && poll(q) == OK) { sure = true; }
        }
        process receiver on rx { reset(q); write(side, tx.ready, true); }
        invariant !tx.sure || rx.fresh;
        cover "both were accepted": tx.sure && rx.stale;""",
    "srd-goes-on-after-a-time-out": """fabric { loss = 1; } host tx { } host rx { mem x: bool; }
        qp q: tx <-> rx { transport = srd; }
        process sender on tx {
          write(q, rx.x, true);
          if (poll(q) != OK) { cover("timed out"); write(q, rx.x, true); assert(poll(q) != OK); }
        }""",
    "dead-adapter-falls-silent-later": """fabric { nic_failures = 1; } host tx { } host rx { mem x: bool; }
        qp q: tx <-> rx;
        process sender on tx {
          if (!failed(q)) { return; }
          write(q, rx.x, true);
          if (has_completion(q)) {
            cover("flushed a later post");
            poll(q); write(q, rx.x, true); assert(has_completion(q));
          }
        }""",
    "revoke-returns-before-words-with-the-new-key": """fabric { cpu = sc; } host tx { }
        host rx { mem before: bool; mem after: bool; mem told: bool; mem overlapped: bool; }
        region window on rx { before, after }
        qp q: tx <-> rx; qp side: tx <-> rx;
        process sender on tx {
          write(q, rx.before, true, key = 0); write(q, rx.after, true, key = 1);
          if (poll(q) == OK && poll(q) == OK) { write(side, rx.told, true); }
        }
        service watcher on rx { await (told); if (!before) { overlapped = true; } }
        process owner on rx { revoke(window); if (overlapped) { cover("overlapped"); assert(after); } }""",
    "srd-notice-passes-an-older-write": """fabric { } host tx { } host rx { mem x: 0..2; }
        qp q: tx <-> rx { transport = srd; }
        process sender on tx { write(q, rx.x, 1); poll(q); write(q, rx.x, 2, imm = 0); poll(q); }
        process receiver on rx {
          recv(q);
          if (x == 2) { cover("saw the newer word"); assert(x == 2); }
        }""",
    "post-recv-takes-effect-late": """fabric { }
        host tx { mem refused: bool; } host rx { mem sending: bool; mem in_time: bool; }
        receives pool on rx: 1 = 0; qp q: tx <-> rx { receives = pool; rnr = fail; }
        process sender on tx {
          write(q, rx.sending, true); poll(q); flush(q); poll(q);
          send(q, 0); refused = poll(q) != OK;
        }
        process receiver on rx { post_recv(pool); in_time = !sending; }
        invariant !(rx.in_time && tx.refused);
        cover "in time": rx.in_time; cover "refused": tx.refused;""",
    "atomic-runs-after-an-error": """fabric { cpu = sc; } host tx { mem old: 0..3; } host rx { mem x: 0..3; }
        qp q: tx <-> rx;
        process adder on tx { fetch_add(q, rx.x, 1, old); poll(q); }
        process closer on rx { close(q); x = 2; }
        invariant rx.x != 3;
        cover "added": rx.x == 1;""",
}


def expect_violation(folder, text):
    result = check(folder, text)
    assert result["verdict"] != "safe" or all(cover["reached"] for cover in result["coverage"]["covers"])
    expect(result["verdict"], right="violation", known="safe")


@known_bug("core-06-executions-that-the-fabric-lacks")
@pytest.mark.parametrize("name", HARDWARE)
def test_the_fabric_does_all_that_an_adapter_can(tmp_path, name):
    expect_violation(tmp_path, HARDWARE[name])
