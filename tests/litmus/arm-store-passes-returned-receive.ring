// On Arm a later store passes the receive that a `recv` gives back. So another thread can send the credit too soon.
// expect with fabric.cpu=arm: violation assertion
// expect with fabric.cpu=arm FENCE=true: safe
// expect with fabric.cpu=tso fabric.late_receives.q=1: safe
param FENCE = false;

fabric { }

host a { mem taken: bool; }
host b { mem credit: bool; }

qp q: a <-> b { depth = 1; notices = 1; rnr = fail; }

process taker on a {
  recv(q);
  if (FENCE) { store_fence; }
  taken = true;
}

process granter on a {
  await (taken);
  mfence;
  write(q, b.credit, true);
}

process peer on b {
  send(q, 0);
  poll(q);
  await (credit);
  send(q, 0);
  assert(poll(q) == OK);
}
