"""Caveats that are missing or untrue."""
from known_bugs import check, expect, known_bug


def has_caveat(result, words):
    assert result["verdict"] == "safe"
    return any(words in caveat for caveat in result["caveats"])


@known_bug("050-29-cover-in-uncalled-routine")
def test_a_lost_call_in_an_imported_protocol_is_noticed(tmp_path):
    (tmp_path / "protocol.ring").write_text('host h { } fn audit() { cover("audited"); } process p on h { }')
    result = check(tmp_path, 'import "protocol.ring"; fabric { }')
    expect(has_caveat(result, "audited"), right=True, known=False)


@known_bug("050-30-pulled-ring-has-no-reuse-caveat")
def test_a_slot_that_is_filled_in_two_stores_is_not_reused(tmp_path):
    text = """struct Entry { a: bool; b: bool; } fabric { }
        host tx { mem slot[2]: Entry; } host rx { mem copy: Entry; } qp q: tx <-> rx;
        process p on tx { slot[0].a = true; slot[0].b = true; send(q, 0); }
        process c on rx { recv(q); read(q, tx.slot[0], copy); poll(q); assert(copy.b); }"""
    expect(has_caveat(check(tmp_path, text), "was reused"), right=True, known=False)


@known_bug("050-32-any-length-says-no-reuse")
def test_a_proof_for_every_length_has_reused_slots_that_hold_batches(tmp_path):
    text = """param N = 40; fabric { } host tx { } host rx { mem slot[4]: 0..N; } qp q: tx <-> rx;
        stream messages: N;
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
        }"""
    assert not has_caveat(check(tmp_path, text), "was reused")
    expect(has_caveat(check(tmp_path, text, "-DN=any"), "was reused"), right=False, known=True)
