// A small `stale` holds back neither the atomics of one connection, nor the packets that its one reset leaves.
// expect with RESETS=0,1: violation invariant
param RESETS = 0;

fabric { stale = 1; }
host tx { mem sink: mod 1; mem is_done: bool; }
host rx { mem a: 0..1; mem b: 0..1; mem flag: bool; }
qp q: tx <-> rx;

process sender on tx {
  compare_swap(q, rx.a, 0, 1, sink);
  compare_swap(q, rx.b, 0, 1, sink);
  write(q, rx.flag, true);
  if (RESETS) { reset(q); }
  is_done = true;
}
invariant !(tx.is_done && rx.flag && rx.a + rx.b == 0);
