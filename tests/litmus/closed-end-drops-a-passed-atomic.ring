// A write can pass an atomic that then never runs, because its responder closes.
// expect: violation final

fabric { cpu = sc; }

host tx { mem old: 0..1; }
host rx { mem x: 0..1; mem y: 0..1; }

qp q: tx <-> rx;

process adder on tx {
  fetch_add(q, rx.x, 1, old);
  write(q, rx.y, 1);
}

process closer on rx { close(q); }

final rx.x == 1 || rx.y == 0;
