// The receive that a `recv` gives back reaches the adapter only behind all its thread's earlier stores, though a
// load follows.
// expect with fabric.late_receives.q=1 fabric.cpu=tso,arm fabric.rnr=wait,fail: safe
// expect with fabric.late_receives.q=1 fabric.cpu=tso,arm STORES_FIRST=false: violation assertion
param STORES_FIRST = true;

fabric { }

host a { mem data[2]: bool; mem stop: bool; }
host b { mem copy[2]: bool; }

qp q: a <-> b { depth = 1; notices = 1; }
qp p: a <-> b;

process taker on a {
  data[0] = true;
  if (STORES_FIRST) { data[1] = true; }
  recv(q);
  if (!STORES_FIRST) { data[1] = true; }
  await (stop);
}

process peer on b {
  send(q, 0);
  poll(q);
  send(q, 0);
  if (poll(q) == OK) {
    for (i in 0..1) {
      read(p, a.data[i], copy[i]);
      poll(p);
      assert(copy[i]);
    }
  }
  write(p, a.stop, true);
}
