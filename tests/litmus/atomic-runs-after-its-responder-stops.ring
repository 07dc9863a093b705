// An accepted atomic can run after its responder has closed or reset, and so add to a later store.
// expect: violation invariant
// expect with RESET=1: violation invariant
// expect with SETTLE=1: safe
// expect with RESET=1 SETTLE=1: safe
param RESET = 0;
param SETTLE = 0;

fabric { cpu = sc; }

host tx { mem old: 0..3; }
host rx { mem x: 0..3; }

qp q: tx <-> rx { reuse = fresh; }

process adder on tx {
  fetch_add(q, rx.x, 1, old);
  poll(q);
}

process closer on rx {
  if (RESET) { reset(q); } else { close(q); }
  if (SETTLE) { settle(q); }
  x = 2;
}

invariant rx.x != 3;
