// The sender can still poll its completions, and count them, but it never ends. A proof defers those polls, so
// they are no headway that would let it leave the hang to a later state.
// expect: violation stuck

fabric { }

host tx { }
host rx { mem slot: 0..1; }

qp q: tx <-> rx { }

process sender on tx {
  var sent: 0..2;
  var acked: 0..3;
  while (acked < 3) {
    choose {
      when (sent < 2 && sent - acked < 3) {
        write(q, rx.slot, 1);
        sent += 1;
      }
      when (has_completion(q)) {
        poll(q);
        acked += 1;
      }
    }
  }
}

service receiver on rx { await (slot != 0); }
