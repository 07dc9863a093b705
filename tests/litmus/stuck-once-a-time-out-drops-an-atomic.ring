// The flag passes the add. The receiver's own write then times out, and its end drops the add, so the receiver hangs.
// No thread looks for that error, and only it makes the queue pair explicit, since its end can be reset.
// expect: violation stuck
// expect with fabric.loss=0: safe
fabric { loss = 1; }
host tx { mem hello: bool; mem old: mod 1; }
host rx { mem count: 0..1; mem flag: bool; }
qp q: tx <-> rx { reuse = fresh; }

process sender on tx { fetch_add(q, rx.count, 1, old); write(q, rx.flag, true); }

process receiver on rx {
  write(q, tx.hello, true);
  if (flag) { await (count == 1); reset(q); }
}
